"""A step of `rotate-authorities` that is interrupted is repeated, not skipped."""

import itertools
import shutil

import pytest
from cryptography import x509
from cryptography.exceptions import InvalidSignature

from rokstad.admin import directory as directory_module
from rokstad.admin.creation import create_cluster
from rokstad.admin.directory import ClusterDirectory, RotationStep
from rokstad.protocol.inventory import SensorInfo
from rokstad.storage.private_files import write_private_file


def is_trusted(identity_path, authority_path):
    identity = x509.load_pem_x509_certificate(identity_path.read_bytes())
    for authority in x509.load_pem_x509_certificates(authority_path.read_bytes()):
        try:
            identity.verify_directly_issued_by(authority)
        except (ValueError, InvalidSignature):
            continue
        return True
    return False


def rotate_until_write(directory, write_count):
    """Return whether the step was interrupted, after `write_count` files."""
    counter = itertools.count(1)

    def write_and_interrupt(path, content):
        write_private_file(path, content)
        if next(counter) == write_count:
            raise InterruptedError

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(directory_module, "write_private_file", write_and_interrupt)
        try:
            directory.rotate_authorities(directory.read_nodes())
        except InterruptedError:
            return True
    return False


def test_each_step_can_be_interrupted_after_any_file(tmp_path):
    sensors, base = (
        [SensorInfo("sensor", "dam", "link", "strain")],
        ClusterDirectory(tmp_path / "0"),
    )
    create_cluster(base.path, sensors, base_port=8400, node_count=1)
    for step in RotationStep:
        for write_count in itertools.count(1):
            path = shutil.copytree(base.path, tmp_path / f"{step.name}-{write_count}")
            if not rotate_until_write(directory := ClusterDirectory(path), write_count):
                break
            assert directory.rotate_authorities(directory.read_nodes()) is step
            assert is_trusted(path / "node-00/identity.pem", path / "admin/ca.pem")
            assert is_trusted(path / "admin/identity.pem", path / "node-00/client-ca.pem")
        assert write_count > 3 and base.rotate_authorities(base.read_nodes()) is step
