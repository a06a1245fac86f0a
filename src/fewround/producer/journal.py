"""The durable plan of a `DeliveryWriter`, whose renames any later writer can complete."""

import fcntl
import os
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import islice
from pathlib import Path
from typing import IO

import msgspec
from msgspec import Struct

from fewround.blocks.path_encoding import join_path
from fewround.files import stream_atomically, sync_directory, write_atomically
from fewround.producer.listing import is_hidden, raise_problems
from fewround.producer.renames import check_renames, find_directory_link
from fewround.protocol.deliveries import RETAINED_DIRECTORY, Delivery
from fewround.protocol.delivery_files import encode_delivery
from fewround.protocol.night_names import has_same_form, split_night_name

JOURNAL_DIRECTORY = "_deliveries"
_PENDING_NAME = "pending.json"
_FINISHED_NAME = "finished.json"
_DELIVERY_NAME = "delivery.jsonl"
_ADDED_NAME = "added.jsonl"  # the paths of the files that a part has added in place
# No delivery's name begins with a dot.
_LOCK_NAME, _OUTPUT_NAME = ".lock", ".outputs"


class Plan(Struct, frozen=True):
    """All that a writer has been told, and the renames that follow from it."""

    header: Delivery  # the writer's arguments
    delivery: Delivery
    token: str  # the random part of the names and footers of its new files
    globs: tuple[str, ...]  # of `remove_files`
    removed_files: dict[str, str]  # each path with its block id
    staged_files: dict[str, str]  # each path with the file's name in the staging directory
    removed_links: tuple[str, ...] = ()  # to the directories whose files are all removed
    # Of the additions that a later delivery removes, which was closed first. They are retained.
    superseded_paths: tuple[str, ...] = ()


class Journal:
    """The directory `_deliveries/NAME/PART_INDEX`, which workers skip.

    A plan is saved before its first rename, so a crash either changes nothing or can be completed.
    """

    def __init__(self, root: Path, name: str, part_index: int | str) -> None:
        self._root, self._name = root, name
        self.retained_directory = join_path(root / RETAINED_DIRECTORY, name)
        self.directory = join_path(root / JOURNAL_DIRECTORY, name) / str(part_index)
        self._pending_path = self.directory / _PENDING_NAME
        self._finished_path = self.directory / _FINISHED_NAME
        self.staging_directory = self.directory / "staging"
        self.delivery_path = self.directory / _DELIVERY_NAME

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
        return _load_plans(set(self.directory.parent.glob("*/")) - {self.directory})

    def list_later_plans(self) -> list[Plan]:
        """Return the plans of the finished deliveries that follow this one through `previous`."""
        successors: defaultdict[str | None, list[str]] = defaultdict(list)
        for name, previous in self._read_predecessors().items():
            successors[previous].append(name)
        later = successors.pop(self._name, [])
        for name in later:
            later += successors.pop(name, [])
        return self._load_delivery_plans(later)

    def list_detached_plans(self, previous: str | None) -> list[Plan]:
        """Return the plans that may follow this delivery, although their `previous` omits it.

        Either their names sort later, or those do not show that they are earlier, and their chain
        of `previous` ends at a name without a journal or continues from `previous`.
        """
        predecessors = self._read_predecessors()

        def list_chain(name: str | None) -> list[str | None]:
            names, remaining = [name], dict(predecessors)
            while (name := names[-1]) and name in remaining:
                names.append(remaining.pop(name))
            return names

        linked = {None, self._name, *list_chain(previous)}
        ordered = (name for name in linked if name and has_same_form(name, self._name))
        latest = max(map(split_night_name, ordered))

        def is_detached(name: str) -> bool:
            if not has_same_form(name, self._name):
                chain = list_chain(name)
                is_fork = previous is not None and previous in chain and self._name not in chain
                return is_fork or linked.isdisjoint(chain)
            return split_night_name(name) > latest and self._name not in list_chain(name)

        return self._load_delivery_plans(filter(is_detached, predecessors.keys() - linked))

    def _read_predecessors(self) -> dict[str, str | None]:
        """Return the `previous` of each other finished delivery, by its name."""
        predecessors = {}
        for path in self.list_delivery_paths():
            with suppress(FileNotFoundError), path.open("rb") as file:
                header = msgspec.json.decode(file.readline())
                predecessors[header["name"]] = header.get("previous")
        return predecessors

    def _load_delivery_plans(self, names: Iterable[str]) -> list[Plan]:
        directories = (join_path(self._root / JOURNAL_DIRECTORY, name) for name in names)
        return _load_plans(part for directory in directories for part in directory.glob("*/"))

    def list_added_paths(self) -> set[str]:
        """Return the paths that any delivery of this directory has added."""
        plans = _load_plans((self._root / JOURNAL_DIRECTORY).glob("*/*/"))
        return {addition.path for plan in plans for addition in plan.delivery.additions}

    def list_delivery_paths(self) -> set[Path]:
        """Return the file of one finished part of each other delivery."""
        directories = set((self._root / JOURNAL_DIRECTORY).glob("*/")) - {self.directory.parent}
        return {
            path for item in directories for path in islice(item.glob(f"*/{_DELIVERY_NAME}"), 1)
        }

    def reserve_file(self, path: str) -> None:
        """Keep the other parts from removing `path`, and undo a removal that came first."""
        with self.exclude_other_writers():
            with (self.directory / _ADDED_NAME).open("ab") as file:
                file.write(msgspec.json.encode(path) + b"\n")
            target, retained = join_path(self._root, path), join_path(self.retained_directory, path)
            if not os.path.lexists(target) and os.path.lexists(retained):
                self._rename_files({retained: target})

    def list_reserved_paths(self) -> set[str]:
        """Return the paths that the other parts have passed to `reserve_file`."""
        files = set(self.directory.parent.glob(f"*/{_ADDED_NAME}")) - {self.directory / _ADDED_NAME}
        lines = (line for file in files for line in file.read_bytes().split(b"\n")[:-1])
        return set(map(msgspec.json.decode, lines))

    def clear_reservations(self) -> None:
        (self.directory / _ADDED_NAME).write_bytes(b"")

    @contextmanager
    def exclude_other_writers(self) -> Iterator[None]:
        """Wait until no other writer of the directory is making or executing its plan."""
        with (self._root / JOURNAL_DIRECTORY / _LOCK_NAME).open("ab") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield

    def execute_plan(self, plan: Plan) -> None:
        """Save `plan`, whose staged files are synced already, and make its renames.

        A plan that could never be completed is not saved, because every later writer repeats it.
        """
        removals, additions = self._list_renames(plan)
        links = {join_path(self._root, path) for path in plan.removed_links}
        sources = [join_path(self._root, path) for path in removals]
        check_renames(self._root, sources, [*removals.values(), *additions.values()], links)
        self._sync_directories([self.staging_directory])
        write_atomically(self._pending_path, msgspec.json.encode(plan))
        self._apply_plan(plan)

    def _list_renames(self, plan: Plan) -> tuple[dict[str, Path], dict[Path, Path]]:
        """Return the target of each path that is left to retain, and that of each staged file."""
        superseded = set(plan.superseded_paths)
        paths = (*plan.removed_files, *superseded.difference(plan.staged_files))
        removals = {path: join_path(self.retained_directory, path) for path in paths}
        return {path: new for path, new in removals.items() if not os.path.lexists(new)}, {
            self.staging_directory / name: join_path(
                self.retained_directory if path in superseded else self._root, path
            )
            for path, name in plan.staged_files.items()
        }

    def _apply_plan(self, plan: Plan) -> None:
        """Make the renames that are left. A staged file may take the path of a removed one."""
        removals, additions = self._list_renames(plan)
        linked = [path for path in removals if find_directory_link(self._root, path)]
        for path in linked:  # the file stays in the link's target, which may have other owners
            removals[path].parent.mkdir(parents=True, exist_ok=True)
            removals[path].symlink_to(join_path(self._root, path).resolve())
        self._sync_directories(removals.pop(path).parent for path in linked)
        links = [join_path(self._root, path) for path in plan.removed_links]
        for link in filter(Path.is_symlink, links):
            link.unlink()
        self._sync_directories(link.parent for link in links)
        self._rename_files({join_path(self._root, path): new for path, new in removals.items()})
        self._rename_files(additions)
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


def check_journals(root: Path) -> None:
    """Raise `RefusalError` if a writer has changed the files of `root`, and has not finished."""
    parts = set((root / JOURNAL_DIRECTORY).glob("[!.]*/*/"))
    finished = {part for part in parts if (part / _FINISHED_NAME).exists()}
    begun = {part.parent for part in finished}
    message = "Its `DeliveryWriter` has not finished. Let it finish, or run that producer again."
    problems = {
        str(part.relative_to(root)): message
        for part in parts - finished
        if part.parent in begun or (part / _PENDING_NAME).exists()
    }
    raise_problems(root, problems)


def check_delivery_path(root: Path, output: Path) -> None:
    """Raise `ValueError` if the delivery file `output` would be, or replace, another file."""
    if not output.resolve().is_relative_to(root.resolve()):
        return
    names = output.resolve().relative_to(root.resolve()).parts
    if not any(map(is_hidden, names)):
        raise ValueError(
            f"the output {output} would count as a data file of {root}. Write it elsewhere, "
            "or begin its name with '_'."
        )
    if names[0] == RETAINED_DIRECTORY or (names[0] == JOURNAL_DIRECTORY and len(names) > 3):
        raise ValueError(
            f"the output {output} is among the retained files or the plans of {root}. Write it "
            "elsewhere."
        )


def write_delivery_file(root: Path, output: Path, lines: Iterable[bytes]) -> None:
    """Replace `output`. A crash leaves no temporary file where a listing of `root` finds it."""
    target = staged = output.resolve()
    if target.is_relative_to(root.resolve()):
        staged = root / JOURNAL_DIRECTORY / _OUTPUT_NAME / os.urandom(8).hex()
        staged.parent.mkdir(parents=True, exist_ok=True)
    stream_atomically(staged, lambda file: file.writelines(lines))
    if staged != target:
        staged.replace(target)
        sync_directory(target.parent)


def _load_plans(directories: Iterable[Path]) -> list[Plan]:
    plans = []
    for directory in directories:
        for name in (_PENDING_NAME, _FINISHED_NAME):  # in the order of their rename
            with suppress(FileNotFoundError):
                plans.append(msgspec.json.decode((directory / name).read_bytes(), type=Plan))
    return plans
