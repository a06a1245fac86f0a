"""A dataset's hash index on the coordinator's disk: cache files for each run, and their list.

Runs are read whole, verified and copied, so nothing that later happens to a file can affect
a commit.
"""

from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fewround.cache_files import (
    PRIVATE_DIRECTORY_MODE,
    load_cached_value,
    read_cache_file,
    save_cached_value,
    write_cache_file,
)
from fewround.hash_index.index import HashIndex
from fewround.hash_index.runs import ARRAY_TYPES, HashRun
from fewround.protocol.hash_samples import HASH_FORMAT, HashSettings

_LIST_NAME = "runs"
_FORMAT = f"hash index 3, {HASH_FORMAT}"


class RunList(Struct, frozen=True):
    settings: HashSettings
    maximum_hash: int
    run_names: list[str]
    snapshot_digest: str | None  # if the runs have exactly the blocks of a snapshot


def save_index(directory: Path, index: HashIndex, run_list: RunList) -> None:
    """Write the runs that `directory` lacks, and then delete all other files."""
    with suppress(OSError):
        directory.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
        unused = {path.name for path in directory.iterdir()} - {_LIST_NAME}
        for run in index.runs:
            for number, array in enumerate(run.list_arrays()):
                name = f"{run.name}.{number}"
                if name not in unused:
                    write_cache_file(directory / name, _FORMAT + name, array.view(np.uint8).data)
                unused.discard(name)
            run.storage.verify_checksum()  # the list must name nothing derived from damage
        save_cached_value(directory / _LIST_NAME, _FORMAT, run_list)
        for name in unused:
            (directory / name).unlink()


def load_run_list(directory: Path) -> RunList | None:
    return load_cached_value(directory / _LIST_NAME, _FORMAT, RunList)


def load_index(directory: Path, run_list: RunList) -> HashIndex:
    """Return the runs that are intact."""
    runs = (_load_run(directory, name, run_list.maximum_hash) for name in run_list.run_names)
    return HashIndex(run_list.maximum_hash, tuple(filter(None, runs)))


def _load_run(directory: Path, run_name: str, maximum_hash: int) -> HashRun | None:
    arrays: list[NDArray[Any]] = []
    for number, array_type in enumerate(ARRAY_TYPES):
        name = f"{run_name}.{number}"
        if (payload := read_cache_file(directory / name, _FORMAT + name)) is None:
            return None
        arrays.append(np.frombuffer(payload, array_type))
    return HashRun.from_arrays(maximum_hash, arrays, run_name)
