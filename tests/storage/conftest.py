from contextlib import closing

import pytest

from rokstad.admin.creation import create_cluster
from rokstad.storage.store import Store
from tests.support.stopped_node import StoppedNode, create_sensor


@pytest.fixture
def store(tmp_path):
    with closing(Store(tmp_path / "store?#%")) as opened_store:
        yield opened_store


@pytest.fixture(params=["current", "released"])
def node(request, tmp_path):
    create_cluster(tmp_path / "cluster", [create_sensor("base")], base_port=8400, node_count=1)
    return StoppedNode(tmp_path / "cluster/node-00", has_identities=request.param == "current")
