"""Writes `firmware-COMMIT.nor.xz`. Run it in a checkout of that release, with the path to write.

The C sensor of the release runs its documented exchange. Ten more samples follow from second
1,058, and five have only a local clock.
"""

import lzma
import sys
import tempfile
from pathlib import Path

from tests.support.firmware import CSensor, load_library
from tests.support.protocol_vectors import OWN, START, format_exchange

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        format_exchange(sensor := CSensor(load_library(Path(directory)), OWN))
        sensor.append_symbols(START + 1058, range(10))
        sensor.append_symbols(5000, range(5), 0xABCDEF)
        Path(sys.argv[1]).write_bytes(lzma.compress(sensor.chip.raw))
