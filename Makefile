# A distribution's interpreter is built with profile-guided optimization. One from pyenv usually is not, and is slower.
PYTHON ?= $(shell /usr/bin/python3 -c "import ensurepip, tomllib" 2>/dev/null && echo /usr/bin/python3 || echo python3)
BIN := .venv/bin
PIP_INSTALL := $(BIN)/pip install --quiet --no-compile --constraint requirements.lock
COMPILE_KERNELS := from qlease.devices.kernel.compilation import compile_kernels; compile_kernels()
# pip compiles no bytecode, so the first import must cache it. Otherwise imports take three times as long in every process.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: run test kernel bytecode test-lowest lint docs install lock

run: .venv/product
	$(BIN)/qlease run examples/grover.qasm

# Tests that start clusters run apart from the CPU-bound ones, which would otherwise delay their timers.
# Each has four cores, which is twice what it must pass with. A worker of the others needs up to 2 GiB.
test: .venv/libraries
	$(MAKE) --jobs 3 --output-sync --no-print-directory lint kernel bytecode
	$(BIN)/pytest -m "not cluster" --numprocesses $$(nproc) --maxprocesses 32 --dist worksteal $(PYTEST_OPTIONS)
	$(BIN)/pytest -m cluster --numprocesses $$(( $$(nproc) < 8 ? 1 : $$(nproc) / 4 )) --dist loadgroup $(PYTEST_OPTIONS)

# These two fill caches that every worker of pytest would otherwise fill at the same time. The tests report any error of collection.
kernel: install
	$(BIN)/python -c "$(COMPILE_KERNELS)"

bytecode: .venv/libraries
	$(BIN)/pytest --collect-only -qq --disable-warnings >/dev/null || true

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# Regenerates the pages of docs/reference that come from the code.
docs: install
	$(BIN)/python docs/generate_reference.py

install: .venv/installed

$(BIN)/pip:
	$(PYTHON) -m venv .venv

# Without the development tools, which take a third of the installation's time.
# The kernel compiles while pip installs the other dependencies. If that fails, the first cluster compiles it.
.venv/product: pyproject.toml requirements.lock | $(BIN)/pip
	$(PIP_INSTALL) msgspec numba platformdirs zstandard
	PYTHONPATH="$(CURDIR)/src" $(BIN)/python -c "$(COMPILE_KERNELS)" & \
	$(PIP_INSTALL) --editable . && wait
	touch $@

.venv/installed: pyproject.toml requirements.lock | $(BIN)/pip
	$(PIP_INSTALL) --editable ".[dev]"
	touch .venv/product $@

# The optional libraries that only their own tests need.
.venv/libraries: .venv/installed
	$(PIP_INSTALL) --editable ".[cirq,pennylane,pytket]"
	touch $@

# Tests every interface with the lowest version that pyproject.toml allows of each dependency. Needs uv.
test-lowest:
	uv venv --clear --python $(PYTHON) .venv/lowest
	uv pip install --python .venv/lowest --resolution lowest-direct --editable .
	uv pip freeze --python .venv/lowest --exclude-editable > .venv/lowest/constraints.txt
	uv pip install --python .venv/lowest --constraint .venv/lowest/constraints.txt --editable ".[dev]"
	.venv/lowest/bin/pytest --numprocesses 4 tests/client tests/analysis tests/gateway tests/compiler tests/sampler tests/benchmark

# Needs uv.
lock:
	uv pip compile pyproject.toml --all-extras --universal --python-version 3.11 --no-header --no-annotate \
		--output-file requirements.lock
