"""`rokstad field --start-now --workers=1`, with its first reading at a given Unix time."""

import os
import runpy
from unittest.mock import patch

from rokstad.simulation.live import workers

START_VARIABLE = "FLEET_START_SECOND"

if __name__ == "__main__":
    with patch.object(workers, "_get_next_second", lambda: int(os.environ[START_VARIABLE])):
        runpy.run_module("rokstad", run_name="__main__")
