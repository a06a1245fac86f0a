"""The entry point of the `fewround` command and of `python -m fewround`."""

import gc
import importlib
import io
import os
import sys
from types import ModuleType

# These commands only send requests, so imports and interpreter shutdown are most of their run time.
# They must register no exit handler. journal/command-start-up.md has the gain of each setting.
_REQUEST_COMMANDS = ("fit", "refit", "dataset", "run", "model")
_ALLOCATIONS_PER_COLLECTION = 100_000  # more than all their imports allocate
# They are imported for functions that a successful command does not call.
_UNUSED_MODULES = (
    *("array", "base64", "calendar", "ipaddress", "random", "selectors", "ssl"),
    *("textwrap", "unicodedata"),
    *("msgspec.inspect", "msgspec.msgpack", "msgspec.toml", "msgspec.yaml"),
)


def run_process() -> None:
    is_request_command = len(sys.argv) > 1 and sys.argv[1] in _REQUEST_COMMANDS
    if is_request_command:
        _reduce_import_time()
    from fewround.cli.main import main

    _buffer_standard_output()
    exit_code = main()
    # Finalization would crash a worker's daemon thread that is inside Arrow or deltalake.
    is_worker = sys.argv[1:2] == ["worker"] and sys.argv[2:3] != ["drain"]
    if is_worker or (is_request_command and exit_code == 0):  # `main` has flushed the output
        os._exit(exit_code)
    sys.exit(exit_code)


def _buffer_standard_output() -> None:
    """Under PYTHONUNBUFFERED, a write may be partial. A buffered writer completes it or raises."""
    if sys.stdout and isinstance(sys.stdout.buffer, io.RawIOBase):
        encoding, errors = sys.stdout.encoding, sys.stdout.errors
        sys.stdout = os.fdopen(sys.stdout.fileno(), "w", 1, encoding, errors, closefd=False)


def _reduce_import_time() -> None:
    gc.set_threshold(_ALLOCATIONS_PER_COLLECTION)
    for name in _UNUSED_MODULES:
        _defer_import(name)
    # `uuid` and `zstandard` call only these. Numba runs on no other implementation.
    _defer_import(
        "platform", system=lambda: os.uname().sysname, python_implementation=lambda: "CPython"
    )
    # argparse would search for translations of its messages, which Python does not ship.
    _defer_import("gettext", gettext=str, ngettext=lambda one, other, n: one if n == 1 else other)
    if sys.version_info < (3, 12):  # `datetime` defines its classes, and replaces them by these
        sys.modules.setdefault("datetime", importlib.import_module("_datetime"))
    # msgspec would import it, and with it `inspect`, for names that `typing` also has.
    sys.modules.setdefault("typing_extensions", None)  # type: ignore[arg-type]


def _defer_import(name: str, **attributes: object) -> None:
    """Import the module `name` at the first use of an attribute that is not in `attributes`."""

    def load_attribute(attribute: str) -> object:
        if sys.modules.get(name) is proxy:
            del sys.modules[name]
        return getattr(importlib.import_module(name), attribute)

    proxy = ModuleType(name)
    # Without `__path__`, `from name import x` would look for it and so import the module.
    vars(proxy).update(attributes, __getattr__=load_attribute, __path__=[])
    sys.modules.setdefault(name, proxy)


if __name__ == "__main__":
    run_process()
