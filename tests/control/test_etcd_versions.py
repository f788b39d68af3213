import pytest

from rokstad.errors import RokstadError
from rokstad.node.etcd.binary import find_etcd


def find_fake_etcd(directory, monkeypatch, version):
    path = directory / "etcd"
    path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    path.chmod(0o755)
    monkeypatch.setenv("PATH", str(directory))
    return find_etcd.__wrapped__()


@pytest.mark.parametrize("version", ["3.5.0", "3.5.2", "3.5.19"])
def test_unsafe_version_is_refused(tmp_path, monkeypatch, version):
    with pytest.raises(RokstadError, match=rf"is etcd {version}.*3\.5\.20 or later"):
        find_fake_etcd(tmp_path, monkeypatch, version)


@pytest.mark.parametrize(("version", "minor"), [("3.4.23", 4), ("3.5.20", 5), ("3.6.0", 6)])
def test_safe_version_is_accepted(tmp_path, monkeypatch, version, minor):
    assert find_fake_etcd(tmp_path, monkeypatch, version).version == (3, minor)
