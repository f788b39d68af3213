PYTHON ?= python3
BIN := .venv/bin
# pip compiles every module on one core, and most are never imported.
PIP_INSTALL := $(BIN)/pip install --quiet --no-compile --constraint constraints.txt --editable
DENO := DENO_NO_UPDATE_CHECK=1 $(BIN)/deno
# Without cached bytecode, every node and command would compile its modules again.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: install demo lint kernels test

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
	$(DENO) check src/rokstad/server/dashboard/static/main.js

kernels: .venv/installed
	$(BIN)/python -c 'from rokstad.simulation.live.kernels import compile_kernels; compile_kernels()'

test: .venv/installed-test
	$(MAKE) --no-print-directory --jobs 2 lint kernels
	$(BIN)/pytest --numprocesses 2 --dist loadfile --no-loadscope-reorder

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
