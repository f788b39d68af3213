"""How a node commits the sign-outs of the dashboard."""

import asyncio
import random
from types import SimpleNamespace

from rokstad.configuration.encoding import encode_configuration
from rokstad.errors import UnavailableError
from rokstad.web.auth.session_cookies import SessionId
from rokstad.web.auth.sign_outs import SignOuts
from tests.support.configurations import build_configuration


class FakeContext:
    def __init__(self, directory, *, has_majority):
        self.settings = SimpleNamespace(data_directory=directory)
        self.configuration = build_configuration(1, 1)
        self.has_majority = has_majority

    async def update_configuration(self, edit):
        if not self.has_majority:
            raise UnavailableError("no majority")
        self.configuration = edit(self.configuration)


async def record_sign_outs(context, session_ids):
    sign_outs = SignOuts(context)
    sign_outs.resume_commit()
    await asyncio.gather(*map(sign_outs.record_sign_out, session_ids), asyncio.sleep(0))


def test_sign_out_without_a_majority_survives_a_restart(tmp_path):
    context, session_id = FakeContext(tmp_path, has_majority=False), SessionId("browser", 0)
    asyncio.run(record_sign_outs(context, [session_id]))
    assert not SignOuts(context).is_signed_out(session_id)
    context.has_majority = True
    asyncio.run(record_sign_outs(context, []))
    assert SignOuts(context).is_signed_out(session_id)


def test_sign_outs_cannot_fill_the_configuration(tmp_path):
    context, rng = FakeContext(tmp_path, has_majority=True), random.Random(0)
    session_ids = [SessionId(rng.randbytes(8).hex(), 0) for _ in range(12_000)]
    asyncio.run(record_sign_outs(context, session_ids))
    assert SignOuts(context).is_signed_out(session_ids[-1])
    assert len(encode_configuration(context.configuration)) < 64 << 10
