"""The durable plan of a `DeliveryWriter`, whose renames any later writer can complete."""

import fcntl
import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO

import msgspec
from msgspec import Struct

from fewround.blocks.path_encoding import join_path
from fewround.files import stream_atomically, sync_directory, write_atomically
from fewround.protocol.deliveries import RETAINED_DIRECTORY, Delivery
from fewround.protocol.delivery_files import encode_delivery

JOURNAL_DIRECTORY = "_deliveries"
_PENDING_NAME = "pending.json"
_FINISHED_NAME = "finished.json"


class Plan(Struct, frozen=True):
    """All that a writer has been told, and the renames that follow from it."""

    header: Delivery  # the writer's arguments
    delivery: Delivery
    token: str  # the random part of the names and footers of its new files
    globs: tuple[str, ...]  # of `remove_files`
    removed_files: dict[str, str]  # each path with its block id
    staged_files: dict[str, str]  # each path with the file's name in the staging directory


class Journal:
    """The directory `_deliveries/NAME/PART_INDEX`, which workers skip.

    A plan is saved before its first rename, so a crash either changes nothing or can be completed.
    """

    def __init__(self, root: Path, name: str, part_index: int | str) -> None:
        self._root = root
        self.retained_directory = join_path(root / RETAINED_DIRECTORY, name)
        self.directory = join_path(root / JOURNAL_DIRECTORY, name) / str(part_index)
        self._pending_path = self.directory / _PENDING_NAME
        self._finished_path = self.directory / _FINISHED_NAME
        self.staging_directory = self.directory / "staging"
        self.delivery_path = self.directory / "delivery.jsonl"

    def has_pending_plan(self) -> bool:
        return self._pending_path.exists()

    def recover_plan(self) -> Plan | None:
        """Complete the renames of a saved plan and return it. Return None if there is none."""
        if self.has_pending_plan():
            self._apply_plan(msgspec.json.decode(self._pending_path.read_bytes(), type=Plan))
        if not self._finished_path.exists():
            return None
        return msgspec.json.decode(self._finished_path.read_bytes(), type=Plan)

    def list_other_plans(self) -> list[Plan]:
        """Return the saved plans of the delivery's other parts that share this directory."""
        plans = []
        for directory in set(self.directory.parent.glob("*/")) - {self.directory}:
            for name in (_PENDING_NAME, _FINISHED_NAME):  # in the order of their rename
                with suppress(FileNotFoundError):
                    plans.append(msgspec.json.decode((directory / name).read_bytes(), type=Plan))
        return plans

    @contextmanager
    def exclude_other_parts(self) -> Iterator[None]:
        """Wait until no other part of the delivery is making or executing its plan."""
        with (self.directory.parent / "lock").open("ab") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield

    def execute_plan(self, plan: Plan) -> None:
        """Save `plan`, whose staged files are synced already, and make its renames."""
        self._sync_directories([self.staging_directory])
        write_atomically(self._pending_path, msgspec.json.encode(plan))
        self._apply_plan(plan)

    def _apply_plan(self, plan: Plan) -> None:
        """Make the renames that are left. A staged file may take the path of a removed one."""
        removals = {
            join_path(self._root, path): join_path(self.retained_directory, path)
            for path in plan.removed_files
        }
        self._rename_files({old: new for old, new in removals.items() if not os.path.lexists(new)})
        self._rename_files(
            {
                self.staging_directory / name: join_path(self._root, path)
                for path, name in plan.staged_files.items()
            }
        )
        labels = {block_id: path for path, block_id in plan.removed_files.items()}
        lines = encode_delivery(plan.delivery, labels)
        stream_atomically(self.delivery_path, lambda file: file.writelines(lines))
        self._pending_path.replace(self._finished_path)
        sync_directory(self.directory)

    def _rename_files(self, targets: dict[Path, Path]) -> None:
        renames = {source: target for source, target in targets.items() if source.exists()}
        for source, target in renames.items():
            target.parent.mkdir(parents=True, exist_ok=True)
            if source.is_symlink():  # a relative link would break in another directory
                link = self.staging_directory / "link"
                link.unlink(missing_ok=True)
                link.symlink_to(source.resolve())
                link.replace(source)
            source.rename(target)
        self._sync_directories(path.parent for path in (*renames.values(), *renames))

    def _sync_directories(self, directories: Iterable[Path]) -> None:
        """Make `directories` durable, with their ancestors up to the root."""
        ancestors = {parent for path in set(directories) for parent in (path, *path.parents)}
        for directory in ancestors:
            if directory.is_relative_to(self._root):
                sync_directory(directory)


def acquire_lock(directory: Path) -> IO[bytes] | None:
    """Return a file that locks `directory` until it is closed, or None if another one does."""
    directory.mkdir(parents=True, exist_ok=True)
    file = (directory / "lock").open("ab")
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        file.close()
        return None
    return file


def recover_journals(root: Path) -> None:
    """Complete the renames of every writer in `root` that crashed after it had saved its plan."""
    for path in sorted((root / JOURNAL_DIRECTORY).glob(f"*/*/{_PENDING_NAME}")):
        journal = Journal(root, path.parent.parent.name, path.parent.name)
        if lock := acquire_lock(journal.directory):
            with lock:
                journal.recover_plan()
