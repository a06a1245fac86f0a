PYTHON ?= python3
BIN := .venv/bin
export PATH := $(CURDIR)/.tools/bin:$(PATH)

.PHONY: demo test lint install

demo: install
	mkdir -p build
	$(BIN)/fewround demo --report build/demo-report.html

test: install
	tools/install-programs
	$(BIN)/python -c "from fewround.worker.precompilation import compile_kernels; compile_kernels()"
	$(BIN)/pytest --numprocesses "$$(nproc)" --maxprocesses 12 --dist worksteal

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

install: .venv/installed
	$(BIN)/python -m compileall -q src

.venv/installed: pyproject.toml requirements.lock
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --requirement requirements.lock
	$(BIN)/pip install --quiet --no-deps --editable .
	touch $@
