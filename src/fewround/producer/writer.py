"""`DeliveryWriter`: a producer's new and removed files, and the delivery that states them."""

import itertools
import operator
import os
import shutil
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, BinaryIO, Self

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from fewround.blocks.path_encoding import join_path
from fewround.client.submissions import list_strings
from fewround.datasets.globs import match_globs
from fewround.files import write_atomically
from fewround.producer.journal import Journal, Plan, acquire_lock, recover_journals
from fewround.producer.listing import (
    HashedFile,
    check_delivery_path,
    find_files,
    hash_file_as,
    hash_files,
    list_additions,
    resolve_path,
)
from fewround.properties import cached_property
from fewround.protocol.delivery_files import create_header

FILE_ID_KEY = "fewround.file_id"

PathArgument = str | os.PathLike[str]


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
        self._finished_plan = self._journal.recover_plan()
        recover_journals(self._directory)
        self._clear_staging_directory()
        # With the same token, a repetition writes the same bytes, which `close` can compare.
        self._token = self._finished_plan.token if self._finished_plan else os.urandom(12).hex()
        self._file_numbers = itertools.count()
        self._added_files: dict[str, HashedFile] = {}
        self._staged_files: dict[str, str] = {}
        self._matched_paths: set[str] = set()
        self._globs: list[str] = []
        self._stated_globs = list(self._header.remove_globs)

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
        candidates = self._earlier_paths
        paths = [p for p in candidates if match_globs([glob], [p]) and not self._is_kept(p)]
        if not (paths or missing_ok):
            raise FileNotFoundError(f"No earlier file in {self._directory} matches {glob!r}.")
        self._globs.append(glob)
        self._matched_paths.update(paths)
        if not by_id and (self._header.previous or self._header.parent):
            self._stated_globs.append(glob)
        return paths

    def close(self) -> Path:
        """Move the files to their paths, save the delivery, and return the path of its file."""
        if self._lock.closed:
            if not self.is_finished:
                raise ValueError("This writer has failed, and its delivery was discarded.")
            return self._output or self.path
        try:
            if self._finished_plan is None:
                with self._journal.exclude_other_parts():
                    plan = self._create_plan()
                    self._journal.execute_plan(plan)
                self._finished_plan = plan
            elif self._added_files or self._globs:
                self._check_repetition(self._finished_plan)
            else:
                self._check_header(self._finished_plan)
            if self._output:
                write_atomically(self._output, self.path.read_bytes())
        finally:
            self._release_journal()
        return self._output or self.path

    @cached_property
    def _earlier_paths(self) -> list[str]:
        """The files that preceded the delivery, whatever its other parts have done since."""
        plan = self._finished_plan
        paths = set(plan.removed_files if plan else find_files(self._directory))
        others = self._journal.list_other_plans()
        paths -= {addition.path for other in others for addition in other.delivery.additions}
        return sorted(paths.union(*(other.removed_files for other in others)))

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
        is_whole = self._header.is_full_list and self._header.part_count == 1
        matched_paths = self._earlier_paths if is_whole else self._matched_paths
        removed_paths = {path for path in matched_paths if not self._is_kept(path)}
        for other in self._journal.list_other_plans():
            removed_paths -= {
                *other.removed_files,
                *(item.path for item in other.delivery.additions),
            }
        for path in self._staged_files.keys() - removed_paths:
            if os.path.lexists(join_path(self._directory, path)):
                raise FileExistsError(
                    f"{path} exists in {self._directory}. To replace it, call `remove_files` too."
                )
            parents = join_path(self._directory, path).parents
            if not (parent := next(filter(os.path.lexists, parents))).is_dir():
                raise NotADirectoryError(f"Cannot write {path}: {parent} is not a directory.")
        for path in removed_paths:
            if os.path.lexists(retained := join_path(self._journal.retained_directory, path)):
                raise FileExistsError(f"{retained} exists already. Give the delivery another name.")
        removed = hash_files(self._directory, sorted(removed_paths))
        additions = list_additions(self._directory, self._added_files.values())
        delivery = replace(self._header, additions=additions)
        if not delivery.is_full_list:
            globs = tuple(dict.fromkeys(self._stated_globs))
            unmatched = (file for file in removed if not match_globs(globs, [file.path]))
            # Copies and pieces are one block, but each file without rows is its own.
            ids = {f.block_id if f.row_count else f.path: f.block_id for f in unmatched}.values()
            delivery = replace(delivery, removals=tuple(ids), remove_globs=globs)
        removed_files = {file.path: file.block_id for file in removed}
        return Plan(
            self._header,
            delivery,
            self._token,
            tuple(self._globs),
            removed_files,
            self._staged_files,
        )

    def _check_repetition(self, plan: Plan) -> None:
        self._check_header(plan)
        additions = list_additions(self._directory, self._added_files.values())
        if additions != plan.delivery.additions or set(self._globs) != set(plan.globs):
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
