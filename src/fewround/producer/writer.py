"""`DeliveryWriter`: a producer's new and removed files, and the delivery that states them."""

import itertools
import operator
import os
import shutil
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple, Self

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from fewround.blocks.path_encoding import join_path
from fewround.client.submissions import list_strings
from fewround.datasets.globs import get_literal_prefix, match_globs, normalize_name
from fewround.datasets.scan_checks import TEMPORARY_PATH
from fewround.producer.journal import (
    JOURNAL_DIRECTORY,
    Journal,
    Plan,
    acquire_lock,
    check_delivery_path,
    recover_journals,
    write_delivery_file,
)
from fewround.producer.listing import (
    HashedFile,
    check_visible_names,
    find_copied_ids,
    find_files,
    hash_file_as,
    hash_files,
    list_additions,
    resolve_path,
)
from fewround.producer.renames import list_removed_links
from fewround.protocol.deliveries import Addition, Delivery
from fewround.protocol.delivery_files import create_header

FILE_ID_KEY = "fewround.file_id"

PathArgument = str | os.PathLike[str]


class _Removal(NamedTuple):
    glob: str
    missing_ok: bool
    by_id: bool


class _Listing(NamedTuple):
    """The directory, as it was after the deliveries of `delivery_paths`."""

    delivery_paths: set[Path]
    paths: list[str]
    later_plans: list[Plan]


class DeliveryWriter:
    """Changes the files in the dataset's `directory`, and writes the delivery that states it.

    No file appears or moves before `close`, which a `with` block calls unless it raises.
    A writer that repeats a finished delivery's name must repeat its content, and changes nothing.

    The delivery is saved at `path`, and also at `output` if that is set. `remove` has globs for
    committed files that `directory` lacks. The other arguments are those of `delivery create`.
    """

    def __init__(
        self,
        directory: PathArgument,
        dataset: str,
        name: str,
        *,
        previous: str | None = None,
        output: PathArgument | None = None,
        expect_rows: int | None = None,
        full: bool = False,
        remove: str | Iterable[str] = (),
        reinstate: str | Iterable[str] = (),
        allow_repeats: str | Iterable[str] = (),
        column_types: Mapping[str, str] | None = None,
        parent: str | None = None,
        part_index: int = 0,
        part_count: int = 1,
    ) -> None:
        self._header = create_header(
            {
                "dataset": dataset,
                "name": name,
                "previous": previous,
                "parent": parent,
                "row_count": None if expect_rows is None else operator.index(expect_rows),
                "is_full_list": full,
                "remove_globs": list_strings(remove),
                "reinstate": list_strings(reinstate),
                "allow_repeats": list_strings(allow_repeats),
                "column_types": dict(column_types or {}),
                "part_index": part_index,
                "part_count": part_count,
            }
        )
        self._directory = Path(directory).absolute()
        self._output = None if output is None else Path(output).absolute()
        if self._output:
            check_delivery_path(self._directory, self._output)
        self._journal = Journal(self._directory, name, part_index)
        self.path = self._journal.delivery_path
        if (lock := acquire_lock(self._journal.directory)) is None:
            raise BlockingIOError(f"Another writer of delivery {name!r} is open in {directory}.")
        self._lock = lock
        with self._journal.exclude_other_writers():
            self._finished_plan = self._journal.recover_plan()
            recover_journals(self._directory)
        self._clear_staging_directory()
        # With the same token, a repetition writes the same bytes, which `close` can compare.
        self._token = self._finished_plan.token if self._finished_plan else os.urandom(12).hex()
        self._file_numbers = itertools.count()
        self._added_files: dict[str, HashedFile] = {}
        self._staged_files: dict[str, str] = {}
        self._removals: list[_Removal] = []
        self._listing: _Listing | None = None
        if part_count > 1 and not self._finished_plan:
            self._journal.clear_reservations()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        if error_type is None:
            self.close()
        elif not self._lock.closed:
            self._release_journal()

    @property
    def is_finished(self) -> bool:
        """Whether this delivery has been closed before. A repeated producer can skip its work."""
        return self._finished_plan is not None

    def write_table(self, table: Any, subdirectory: PathArgument = "", **options: Any) -> str:
        """Write an Arrow table or a data frame as a new file, and return its relative path.

        `subdirectory` has the partition values, as in "month=2030-01". `options` are those of
        `pyarrow.parquet.ParquetWriter`. An id in the footer makes equal rows distinct blocks.
        """
        table = pa.table(table)
        number = next(self._file_numbers)
        file_id = f"{self._token}-{number:05d}"
        path = resolve_path(self._directory, Path(subdirectory, f"part-{file_id}.parquet"))
        row_group_size = options.pop("row_group_size", None)

        def write_content(file: BinaryIO) -> None:
            with pq.ParquetWriter(file, table.schema, **options) as writer:
                writer.write_table(table, row_group_size)
                writer.add_key_value_metadata({FILE_ID_KEY: file_id})

        self._stage_file(path, number, write_content)
        return path

    def add_file(self, path: PathArgument, source: PathArgument | None = None) -> str:
        """Add the Parquet file at `path` in the dataset's directory, and return its relative path.

        With `source`, that file is copied to `path`, which `remove_files` must free if it exists.
        """
        self._check_open()
        relative_path = resolve_path(self._directory, path)
        if relative_path in self._added_files:
            raise ValueError(f"{relative_path} is in the delivery already.")
        if source is None:
            if self._header.part_count > 1 and not self._finished_plan:
                self._journal.reserve_file(relative_path)
            self._added_files[relative_path] = hash_files(self._directory, [relative_path])[0]
        else:
            with Path(source).open("rb") as original:
                number = next(self._file_numbers)
                self._stage_file(relative_path, number, lambda f: shutil.copyfileobj(original, f))
        return relative_path

    def remove_files(
        self, glob: str, *, missing_ok: bool = False, by_id: bool = False
    ) -> list[str]:
        """Remove the earlier files that match `glob`, and return their relative paths.

        `close` renames them to `_retained/NAME/`, where they serve the earlier snapshots.
        The delivery states `glob` if it has `previous` or `parent`. Otherwise, or with `by_id`, it
        states the files' ids, so that other producers' deliveries may precede it.
        Raise `FileNotFoundError` if no file matches, unless `missing_ok` is set.
        """
        self._check_open()
        glob = normalize_name(glob)
        paths = [path for path in self._list_earlier_paths() if match_globs([glob], [path])]
        if not (paths or missing_ok):
            raise FileNotFoundError(f"No earlier file in {self._directory} matches {glob!r}.")
        by_id = by_id or not (self._header.previous or self._header.parent)
        self._removals.append(_Removal(glob, missing_ok, by_id))
        return paths

    def close(self) -> Path:
        """Move the files to their paths, save the delivery, and return the path of its file."""
        if self._lock.closed:
            if not self.is_finished:
                raise ValueError("This writer has failed, and its delivery was discarded.")
            return self._output or self.path
        try:
            if self._finished_plan is None:
                with self._journal.exclude_other_writers():
                    recover_journals(self._directory)
                    plan = self._create_plan()
                    self._journal.execute_plan(plan)
                self._finished_plan = plan
            elif self._added_files or self._removals:
                self._check_repetition(self._finished_plan)
            else:
                self._check_header(self._finished_plan)
            if self._output:
                write_delivery_file(self._directory, self._output, [self.path.read_bytes()])
        finally:
            self._release_journal()
        return self._output or self.path

    def _list_directory(self) -> _Listing:
        if self._listing is None:
            journal, plan = self._journal, self._finished_plan
            self._listing = _Listing(
                journal.list_delivery_paths(),
                list(plan.removed_files) if plan else find_files(self._directory),
                journal.list_later_plans(),
            )
        return self._listing

    def _list_earlier_paths(self) -> list[str]:
        """Return the files that preceded the delivery, whatever other writers have done since."""
        listing = self._list_directory()
        paths = set(listing.paths)
        for other in (*reversed(listing.later_plans), *self._journal.list_other_plans()):
            paths.difference_update(addition.path for addition in other.delivery.additions)
            paths.update(other.removed_files)
        paths -= self._journal.list_reserved_paths()
        return sorted(path for path in paths if not self._is_kept(path))

    def _is_kept(self, path: str) -> bool:
        """Return whether the file that is now at `path` is one of the additions."""
        return path in self._added_files and path not in self._staged_files

    def _stage_file(
        self, path: str, number: int, write_content: Callable[[BinaryIO], object]
    ) -> None:
        self._check_open()
        staged = self._journal.staging_directory / str(number)
        with staged.open("xb") as file:
            write_content(file)
            file.flush()
            os.fsync(file.fileno())
        try:
            self._added_files[path] = hash_file_as(staged, path)
        except ValueError as error:
            raise ValueError(f"The file for {path} cannot be used: {error}.") from None
        self._staged_files[path] = staged.name

    def _create_plan(self) -> Plan:
        directory, journal = self._directory, self._journal
        globs = tuple(removal.glob for removal in self._removals)
        if self._listing and self._listing.delivery_paths != journal.list_delivery_paths():
            self._listing = None  # another delivery has changed the directory since
        later_plans = journal.list_later_plans()
        self._check_detached_plans(globs)
        matched = set(self._select_removed_paths(globs))
        for other in journal.list_other_plans():
            matched.difference_update(other.removed_files)
        # A later delivery that was closed first has retained some, and may have reused their paths.
        moved = {
            path: HashedFile(path, block_id, 1, is_piece=False)
            for plan in reversed(later_plans)
            for path, block_id in plan.removed_files.items()
            if path in matched
        }
        superseded = self._list_superseded_paths(later_plans, moved)
        removed = hash_files(directory, sorted(matched - moved.keys()))
        removed_files = {file.path: file.block_id for file in removed}
        new_paths = self._staged_files.keys() - superseded
        for path in new_paths - removed_files.keys():
            if os.path.lexists(join_path(directory, path)):
                raise FileExistsError(
                    f"{path} exists in {directory}. To replace it, call `remove_files` too."
                )
        for path in (*removed_files, *superseded):
            if os.path.lexists(retained := join_path(journal.retained_directory, path)):
                raise FileExistsError(f"{retained} exists already. Give the delivery another name.")
        return Plan(
            self._header,
            self._create_delivery(removed, list(moved.values())),
            self._token,
            globs,
            removed_files,
            self._staged_files,
            list_removed_links(directory, removed_files, new_paths),
            tuple(sorted(superseded)),
        )

    def _check_detached_plans(self, globs: tuple[str, ...]) -> None:
        """Raise `ValueError` if a delivery that may be a later one changes the same files."""
        globs = ("*",) if self._header.is_full_list else globs
        for plan in self._journal.list_detached_plans(self._header.previous):
            delivery = plan.delivery
            paths = *plan.removed_files, *(addition.path for addition in delivery.additions)
            other_globs = ("*",) if delivery.is_full_list else (*plan.globs, *delivery.remove_globs)
            if match_globs(globs, paths) or match_globs(other_globs, self._added_files):
                raise ValueError(
                    f"Delivery {delivery.name!r} changes the same files as {self._header.name!r}, "
                    "and may be the later one, but no chain of `previous` links them. If "
                    "deliveries between them have failed, write those first, the latest first. "
                    "If it was written in place of this one, discard this one. If it is an "
                    f"earlier, committed delivery, delete {JOURNAL_DIRECTORY}/{delivery.name}."
                )

    def _select_removed_paths(self, globs: tuple[str, ...]) -> list[str]:
        """Return the earlier files that leave. Another program's unfinished ones are refused."""
        is_whole = self._header.is_full_list and self._header.part_count == 1
        earlier = self._list_earlier_paths() if is_whole or globs else []
        paths = [path for path in earlier if is_whole or match_globs(globs, [path])]
        if temporary := set(filter(TEMPORARY_PATH.search, paths)):
            unknown = temporary - self._journal.list_added_paths()
            check_visible_names(self._directory, unknown, list(map(get_literal_prefix, globs)))
        return paths

    def _list_superseded_paths(self, later_plans: list[Plan], moved: Iterable[str]) -> set[str]:
        """Return the additions that `later_plans` remove, which could not know of them."""
        superseded: set[str] = set()
        for plan in later_plans:
            delivery = plan.delivery
            globs = ("*",) if delivery.is_full_list else delivery.remove_globs
            superseded.update(path for path in self._added_files if match_globs(globs, [path]))
            paths = (
                path for path in (*self._added_files, *moved) if not match_globs(globs, [path])
            )
            if conflict := next((x for x in paths if match_globs(plan.globs, [x])), None):
                raise ValueError(
                    f"The later delivery {delivery.name!r} was closed first, and removes files by "
                    f"id, so it does not state what becomes of {conflict}. Write delivery "
                    f"{self._header.name!r} without the changes that it replaces."
                )
        return superseded

    def _create_delivery(self, removed: list[HashedFile], moved: list[HashedFile]) -> Delivery:
        additions = list_additions(self._directory, self._added_files.values())
        delivery = replace(self._header, additions=additions)
        if delivery.is_full_list:
            return delivery
        # Only the coordinator knows which of two equal files is the committed one.
        changed = {*self._added_files, *(file.path for file in removed)}
        kept = set(self._list_directory().paths if removed else ()) - changed
        copied_ids = find_copied_ids(self._directory, removed, kept)
        copies = {file.path: file.block_id for file in removed if file.block_id in copied_ids}
        stated = [removal for removal in self._removals if not removal.by_id]
        globs = tuple(dict.fromkeys((*delivery.remove_globs, *(x.glob for x in stated))))
        optional = (x.glob for x in stated if x.missing_ok or match_globs([x.glob], copies))
        # Copies and pieces are one block, but each file without rows is its own.
        block_ids = {
            file.block_id if file.row_count else file.path: file.block_id
            for file in (*removed, *moved)
            if not (file.block_id in copied_ids or match_globs(globs, [file.path]))
        }
        return replace(
            delivery,
            removals=tuple(block_ids.values()),
            removed_copies=tuple(
                Addition(key, path)
                for path, key in copies.items()
                if not match_globs(globs, [path])
            ),
            remove_globs=globs,
            optional_globs=tuple(dict.fromkeys(optional)),
            replaced_globs=tuple(dict.fromkeys(x.glob for x in self._removals if x.by_id)),
        )

    def _check_repetition(self, plan: Plan) -> None:
        self._check_header(plan)
        additions = list_additions(self._directory, self._added_files.values())
        globs = {removal.glob for removal in self._removals}
        if additions != plan.delivery.additions or globs != set(plan.globs):
            raise self._create_conflict_error("other files or rows")

    def _check_header(self, plan: Plan) -> None:
        if plan.header != self._header:
            raise self._create_conflict_error("other settings")

    def _create_conflict_error(self, difference: str) -> FileExistsError:
        name = self._header.name
        return FileExistsError(
            f"Delivery {name!r} is finished with {difference}, and stays as it is in {self.path}. "
            f"To correct it, write a delivery with another name and previous={name!r}."
        )

    def _check_open(self) -> None:
        if self._lock.closed:
            raise ValueError(f"The writer of delivery {self._header.name!r} is closed.")

    def _clear_staging_directory(self) -> None:
        self._journal.staging_directory.mkdir(exist_ok=True)
        for file in self._journal.staging_directory.iterdir():
            file.unlink()

    def _release_journal(self) -> None:
        """Delete the staged files, unless a saved plan still has to rename them."""
        with self._lock:
            if not self._journal.has_pending_plan():
                self._clear_staging_directory()
