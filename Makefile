PYTHON ?= python3
BIN := .venv/bin
# pip compiles every module on one core, and most are never imported.
PIP_INSTALL := $(BIN)/pip install --quiet --no-compile --constraint constraints.txt --editable
DENO := DENO_NO_UPDATE_CHECK=1 $(BIN)/deno
# Without cached bytecode, every node and command would compile its modules again.
unexport PYTHONDONTWRITEBYTECODE
PYTEST := $(BIN)/pytest --numprocesses auto --dist loadfile --no-loadscope-reorder
# Keep their CPU time below three minutes, which is under two minutes on 2 cores.
FAST_TESTS := alarms codec delivery formats gateway importer prediction protocol release report \
	node sensor storage web $(addprefix collector/,test_devices.py test_rate_versions.py) \
	$(addprefix cluster/,test_failover.py test_history_validators.py test_quorums.py) \
	$(addprefix control/,test_election.py test_placement.py test_sensor_changes.py) \
	$(addprefix devices/,test_components.py test_file_flash.py)

.PHONY: install demo lint kernels test test-fast

install: .venv/compiled

demo: .venv/installed
	$(BIN)/rokstad demo

lint: .venv/installed-test
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
	$(DENO) lint
	$(DENO) fmt --check
	$(DENO) check src/rokstad/web/dashboard/static/main.js

kernels: .venv/installed
	$(BIN)/python -c 'from rokstad.kernel_loading import compile_kernels; compile_kernels()'

test: .venv/installed-test
	$(MAKE) --no-print-directory --jobs 2 lint kernels
	$(PYTEST)

test-fast: .venv/installed-test
	$(PYTEST) -m 'not processes' $(addprefix tests/,$(FAST_TESTS))

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/installed: pyproject.toml constraints.txt | $(BIN)/pip
	$(PIP_INSTALL) .
	touch $@

.venv/installed-test: pyproject.toml constraints.txt | $(BIN)/pip
	$(PIP_INSTALL) '.[test]'
	touch .venv/installed $@

# A service's user cannot write bytecode into the installation.
.venv/compiled: .venv/installed
	-$(BIN)/python -W ignore -m compileall -qq -j 0 src .venv/lib
	touch $@
