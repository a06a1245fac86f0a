"""The entry point of the `fewround` command and of `python -m fewround`."""

import gc
import os
import sys
from typing import NoReturn

# These commands only send requests, so imports and interpreter shutdown are most of their run time.
# They must register no exit handler. journal/command-start-up.md has the gain of each setting.
_REQUEST_COMMANDS = ("fit", "refit", "dataset")
_ALLOCATIONS_PER_COLLECTION = 100_000  # more than all their imports allocate


def run_process() -> NoReturn:
    is_request_command = len(sys.argv) > 1 and sys.argv[1] in _REQUEST_COMMANDS
    if is_request_command:
        _reduce_import_time()
    from fewround.cli.main import main

    exit_code = main()
    if is_request_command and exit_code == 0:  # `main` has flushed the output
        os._exit(0)
    sys.exit(exit_code)


def _reduce_import_time() -> None:
    """A None in `sys.modules` makes a library continue without that optional dependency."""
    gc.set_threshold(_ALLOCATIONS_PER_COLLECTION)
    # msgspec would import it, and with it `inspect`, for names that `typing` also has.
    sys.modules.setdefault("typing_extensions", None)  # type: ignore[arg-type]


if __name__ == "__main__":
    run_process()
