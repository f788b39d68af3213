"""The administrator's record of the nodes' certificates, which a removal must all revoke."""

from pathlib import Path

from rokstad.admin.certificates import extract_certificate, get_serial_number
from rokstad.storage.private_files import write_private_file


class IssuedCertificates:
    """A directory of the files NODE/SERIAL.pem."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def record_identity(self, name: str, identity: bytes) -> None:
        path = self._directory / name / f"{get_serial_number(identity)}.pem"
        write_private_file(path, extract_certificate(identity))

    def list_nodes(self) -> set[str]:
        return {path.parent.name for path in self._directory.glob("*/*.pem")}

    def list_serial_numbers(self, name: str) -> tuple[str, ...]:
        paths = sorted((self._directory / name).glob("*.pem"))
        return tuple(get_serial_number(path.read_bytes()) for path in paths)
