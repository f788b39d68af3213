"""Changes that must succeed although the configuration has reached its size limit."""

import asyncio

import pytest
from msgspec.structs import replace

from rokstad.configuration.model import SIGN_OUTS_KEY, Role, Token
from rokstad.configuration.node_changes import set_disk_abandoned
from rokstad.configuration.node_commands import ConfirmNodeStopped, DrainNode, RemoveNode
from rokstad.configuration.token_commands import RevokeToken
from rokstad.errors import InvalidInputError
from rokstad.node.control import configuration_writer
from tests.control.test_concurrent_edits import build_document_edit
from tests.support.configuration_nodes import start_configuration_nodes


def test_full_configuration_accepts_a_revocation_a_sign_out_and_a_removal(tmp_path, monkeypatch):
    def finish_drain(base):
        drained = replace(base.nodes["node-02"], has_etcd=False)
        return replace(
            base, nodes=base.nodes | {"node-02": drained}, placement_nodes=("node-00", "node-01")
        )

    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as (node, *_):
            commit_edit = node.writer.update_configuration
            tokens = {"hash": Token("leaked", Role.VIEWER)}
            await commit_edit(lambda base: replace(base, tokens=base.tokens | tokens))
            monkeypatch.setattr(configuration_writer, "MAX_CONFIGURATION_BYTES", 1)
            with pytest.raises(InvalidInputError, match="must be at most"):
                await commit_edit(build_document_edit("alarms", bytes(range(99))))
            for edit in (
                RevokeToken("leaked", "admin", 0).apply_to,
                build_document_edit(SIGN_OUTS_KEY, bytes(range(99))),
                DrainNode("node-02").apply_to,
                lambda base: set_disk_abandoned(base, "node-02", is_abandoned=True),
                finish_drain,
                RemoveNode("node-02", ("1f",)).apply_to,
                ConfirmNodeStopped("node-02").apply_to,
            ):
                result = await commit_edit(edit)
            assert (result.removed_nodes, len(result.tokens)) == ({"node-02"}, 1)

    asyncio.run(run_nodes())
