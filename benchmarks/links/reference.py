"""The scripts in `benchmarks/reference`, which import each other as top-level modules."""

import sys
from importlib import import_module
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "reference"))
generate_scenario = import_module("generate_scenario")
generate_stress = import_module("generate_stress")
check_delivery = import_module("check_delivery")
check_freshness = import_module("check_freshness")
generate_events = import_module("generate_events")
check_recovery = import_module("check_recovery")
