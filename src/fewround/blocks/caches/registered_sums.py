"""Which directories of stored sums belong to registered models, and so are never evicted.

Each model has a file that lists its directories, beside the directory of all sums.
"""

from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import Path

from fewround.cache_files import PRIVATE_DIRECTORY_MODE, load_cached_value, save_cached_value

_KEY = "registered sums 1"


def list_registered_directories(root: Path) -> set[str]:
    paths = _get_directory(root).glob("[!.]*")
    return {name for path in paths for name in load_cached_value(path, _KEY, list[str]) or ()}


def register_directories(root: Path, model: str, names: Iterable[str]) -> None:
    """Replace the directories of `model`."""
    path, listed = _get_directory(root) / model, sorted(set(names))
    if listed != (load_cached_value(path, _KEY, list[str]) or []):
        with suppress(OSError):
            path.parent.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
        save_cached_value(path, _KEY, listed)


def retain_models(root: Path, models: Collection[str]) -> None:
    """Leave the directories of all other models to the usual eviction."""
    for path in _get_directory(root).glob("[!.]*"):
        if path.name not in models:
            with suppress(OSError):
                path.unlink()


def _get_directory(root: Path) -> Path:
    return root.with_name(f"registered-{root.name}")
