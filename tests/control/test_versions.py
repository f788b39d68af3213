"""The cluster version that two processes use."""

import pytest

from rokstad.configuration.versions import Program, negotiate_version


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        pytest.param((1, 1, 1), (1, 2, 1), 1, id="adjacent nodes"),
        pytest.param((1, 2, 1), (1, 2, 2), 2, id="one node has not seen the finalization"),
        pytest.param((1, 2, 1), (2, 3, 2), 2, id="old disk during the next upgrade"),
        pytest.param((1, 1, 1), (1, 2, 2), None, id="old node after the finalization"),
        pytest.param((1, 2, 1), (2, 3, 1), None, id="next upgrade before the finalization"),
        pytest.param((3, 4, 1), (3, 4, 1), 3, id="all nodes have skipped a release"),
        pytest.param((1, 2, 1), (1, 1, 0), 1, id="old gateway"),
        pytest.param((1, 1, 1), (1, 2, 0), 1, id="new gateway"),
        pytest.param((1, 2, 2), (1, 1, 0), None, id="old gateway after the finalization"),
        pytest.param((1, 2, 1), (2, 3, 0), None, id="gateway that cannot read the nodes"),
        pytest.param((1, 2, 0), (2, 3, 0), 2, id="adjacent gateway and edge"),
        pytest.param((1, 1, 0), (2, 3, 0), None, id="gateway and edge two releases apart"),
    ],
)
def test_processes_use_a_version_that_both_read(first, second, expected):
    sides = [(Program("", low, high, ""), stored) for low, high, stored in (first, second)]
    assert negotiate_version(*sides) == negotiate_version(*reversed(sides)) == expected
