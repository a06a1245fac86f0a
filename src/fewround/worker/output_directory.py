"""A worker's `output_directory`: the staged files of jobs, and the published outputs.

    NAME/                      a published output, with its manifest
    .staging/worker            the name of the worker that owns the directory
    .staging/NAME.complete     the job and the attempt of NAME, once the job is complete
    .staging/JOB/part-*.tmp    the files of the job's tasks, also of those that do not count
    .staging/JOB/prepared/     the files that count, as they will be published
    .replaced/NAME/JOB/        the complete output that JOB has replaced, until JOB has ended

Each step is idempotent, and may be repeated after a crash. See journal/scoring-in-place.md.
"""

import os
import shutil
from collections.abc import Container, Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from fewround.errors import RefusalError, abbreviate_names
from fewround.files import sync_directory, write_atomically
from fewround.passes.scoring.part_writer import STAGED_SUFFIX
from fewround.protocol.messages import HeldOutput, OutputReply, OutputRequest
from fewround.protocol.outputs import STAGING_DIRECTORY, OutputManifest

MANIFEST_NAME = "_manifest.json"
_OWNER_NAME, _PREPARED_NAME, _DELETED_NAME = "worker", "prepared", "old"
_BACKUP_NAME = ".replaced"


class OutputDirectory:
    """`path` is None for a worker that has none."""

    def __init__(self, path: str | None, data_directory: str, worker: str) -> None:
        self._configured_path, self._data_directory, self._worker = path, data_directory, worker

    def create_staging_directory(self, job_id: str) -> Path:
        """Return the job's directory, or raise `RefusalError` if the configuration forbids it."""
        staging = self._resolve_path() / STAGING_DIRECTORY
        staging.mkdir(parents=True, exist_ok=True)
        if not (staging / _OWNER_NAME).exists():
            write_atomically(staging / _OWNER_NAME, self._worker.encode())
            self._resolve_path()
        (staging / job_id).mkdir(exist_ok=True)
        return staging / job_id

    def list_staged_jobs(self) -> list[str]:
        with suppress(RefusalError, OSError):
            return [
                x.name for x in (self._resolve_path() / STAGING_DIRECTORY).iterdir() if x.is_dir()
            ]
        return []

    def delete_staged_jobs(self, job_ids: Iterable[str]) -> None:
        for job_id in job_ids:
            shutil.rmtree(self._resolve_path() / STAGING_DIRECTORY / job_id, ignore_errors=True)

    def list_outputs(self) -> tuple[tuple[HeldOutput, ...], bool]:
        """Return the directories with a manifest or staged files, and whether it is their owner.

        It is not after a change of the worker's name, or if the volume is not mounted.
        """
        outputs, is_owner = list[HeldOutput](), False
        if self._configured_path is not None:
            with suppress(RefusalError, OSError):
                root = Path(self._configured_path)
                directories = sorted([*root.iterdir(), *root.glob(f"{_BACKUP_NAME}/*/*")])
                outputs += filter(None, (_describe_output(root, x) for x in directories))
                is_owner = (self._resolve_path() / STAGING_DIRECTORY / _OWNER_NAME).exists()
        staged = (
            HeldOutput(f"{STAGING_DIRECTORY}/{x}", x, "", "") for x in self.list_staged_jobs()
        )
        return (*outputs, *staged), is_owner

    def answer_request(self, request: OutputRequest) -> OutputReply:
        if self._configured_path is None and not (request.files or request.is_required):
            return OutputReply(request.request_id, "done")
        try:
            target = self._resolve_path() / request.name
            present = _read_manifest(target)
            present = present if present and present.name in (None, request.name) else None
            is_replaceable = present and (
                request.overwrite or present.job_id in (*request.job_ids, request.replaced_job_id)
            )
            # A restored store may take a job for unfinished that clients have seen complete.
            marker = target.parent / STAGING_DIRECTORY / f"{request.name}.complete"
            identity = f"{present.job_id} {present.attempt_id}".encode() if present else b""
            is_finished = marker.exists() and marker.read_bytes() == identity
            is_unfinished = bool(present and present.job_id in request.job_ids and not is_finished)
            if request.step == "inspect":
                return _describe_attempt(request, present, is_finished)
            if request.step == "remove":
                self._restore_output(request, target, is_unfinished)
            elif request.step == "finish":
                is_own = present and present.job_id == request.job_id and not is_finished
                if present and is_own and request.attempt_id in ("", present.attempt_id):
                    marker.parent.mkdir(exist_ok=True)
                    write_atomically(marker, identity)
                backups = target.parent / _BACKUP_NAME / request.name
                backup = _read_manifest(backups / request.job_id)
                # A resumed job has made a backup of its finished attempt.
                if not (request.attempt_id and backup and backup.job_id == request.job_id):
                    self._delete_directory(backups, request.job_id)
            elif os.path.lexists(target) and not is_replaceable:
                source = f"the output of job {present.job_id}" if present else "no output of a job"
                message = f"{target} exists on {self._worker}, and is {source}."
                return OutputReply(request.request_id, "exists", message, bool(present))
            elif (
                present
                and request.step == "prepare"
                and (others := _list_other_files(target, present))
            ):
                names = abbreviate_names(others)
                message = f"{target} on {self._worker} has {names}, which no job wrote."
                return OutputReply(request.request_id, "exists", message)
            elif not self._run_step(request, target, is_unfinished):
                return OutputReply(request.request_id, "lost", "its staged files are missing")
        except RefusalError as error:
            return OutputReply(request.request_id, "failed", str(error))
        except OSError as error:
            return OutputReply(
                request.request_id, "failed", f"{error.strerror} in output_directory"
            )
        return OutputReply(request.request_id, "done", str(target), target.exists())

    def _run_step(self, request: OutputRequest, target: Path, is_unfinished: bool) -> bool:
        """Return False if a file is lost."""
        staging = target.parent / STAGING_DIRECTORY / request.job_id
        prepared = staging / _PREPARED_NAME
        if request.files and _is_complete(target, request):
            sync_directory(target.parent)
        elif request.step == "prepare":
            return _is_complete(prepared, request) or self._prepare_files(request, staging)
        elif request.files and not _is_complete(prepared, request):
            return False
        else:
            if is_unfinished:
                self._delete_directory(target, request.job_id)
            elif target.exists():
                self._save_backup(request, target)
            if request.files:
                prepared.rename(target)
                sync_directory(target.parent)
        shutil.rmtree(staging, ignore_errors=True)
        return True

    def _prepare_files(self, request: OutputRequest, staging: Path) -> bool:
        if not request.files:
            shutil.rmtree(staging, ignore_errors=True)
            return True
        prepared, names = staging / _PREPARED_NAME, {file.name for file in request.files}
        if not staging.is_dir():
            return False
        prepared.mkdir(exist_ok=True)
        _delete_other_files(prepared, names)
        for name in names:
            with suppress(FileNotFoundError):  # it has been moved, or it is lost
                (staging / (name + STAGED_SUFFIX)).rename(prepared / name)
        _delete_other_files(staging, ())
        manifest = OutputManifest(
            request.job_id,
            request.attempt_id,
            self._worker,
            request.workers,
            request.files,
            request.name,
            request.dataset,
            request.snapshot,
        )
        write_atomically(prepared / MANIFEST_NAME, msgspec.json.encode(manifest))
        for directory in (staging, *staging.parents[:2]):
            sync_directory(directory)
        return _is_complete(prepared, request)

    def _save_backup(self, request: OutputRequest, target: Path) -> None:
        backup = target.parent / _BACKUP_NAME / request.name / request.job_id
        self._delete_directory(backup, request.job_id)
        backup.parent.mkdir(parents=True, exist_ok=True)
        target.rename(backup)
        for directory in backup.parents[:3]:
            sync_directory(directory)

    def _restore_output(self, request: OutputRequest, target: Path, is_unfinished: bool) -> None:
        """Undo the publications of `request.job_ids`."""
        if is_unfinished:
            self._delete_directory(target, request.job_id)
        backups = target.parent / _BACKUP_NAME / request.name
        for backup in (backups / job_id for job_id in reversed(request.job_ids)):
            if backup.exists() and not os.path.lexists(target):
                backup.rename(target)
                sync_directory(target.parent)
        with suppress(OSError):  # it is absent or not empty
            backups.rmdir()

    def _delete_directory(self, directory: Path, job_id: str) -> None:
        """Rename it before its deletion, so that no crash leaves a part of it."""
        if directory.exists():
            deleted = self.create_staging_directory(job_id) / _DELETED_NAME
            shutil.rmtree(deleted, ignore_errors=True)
            directory.rename(deleted)
            sync_directory(directory.parent)
            shutil.rmtree(deleted, ignore_errors=True)
            with suppress(OSError):  # it has prepared files
                deleted.parent.rmdir()

    def _resolve_path(self) -> Path:
        """Links are resolved on each use, since a volume may be mounted later."""
        if self._configured_path is None:
            raise _refuse_configuration(
                "A worker with some of the rows has no output_directory. Set it in each worker's"
                " worker.toml, and restart them."
            )
        path = Path(self._configured_path).resolve()
        if problem := find_overlap(path, self._data_directory):
            raise _refuse_configuration(f"On {self._worker}, {problem}.")
        with suppress(FileNotFoundError):
            owner_path = path / STAGING_DIRECTORY / _OWNER_NAME
            if (owner := owner_path.read_text(errors="replace")) != self._worker:
                raise _refuse_configuration(
                    f"The output_directory of {self._worker} belongs to the worker {owner}. Give"
                    f" each worker its own, or delete {owner_path} if it was renamed."
                )
        return path


def find_overlap(output_directory: str | Path, data_directory: str) -> str | None:
    output, data = Path(output_directory).resolve(), Path(data_directory).resolve()
    if output.is_relative_to(data) or data.is_relative_to(output):
        return f"output_directory {output} overlaps data_directory {data}; choose another"
    return None


def _refuse_configuration(message: str) -> RefusalError:
    return RefusalError("invalid_configuration", message, ["output_directory"])


def _read_manifest(directory: Path) -> OutputManifest | None:
    with suppress(FileNotFoundError, NotADirectoryError, msgspec.DecodeError, UnicodeError):
        if not directory.is_symlink():
            return msgspec.json.decode(
                (directory / MANIFEST_NAME).read_bytes(), type=OutputManifest
            )
    return None


def _describe_output(root: Path, directory: Path) -> HeldOutput | None:
    with suppress(PermissionError):  # as of `lost+found`
        if manifest := _read_manifest(directory):
            path = directory.relative_to(root).as_posix()
            path = path.encode(errors="surrogateescape").decode(errors="backslashreplace")
            return HeldOutput(path, manifest.job_id, manifest.dataset, manifest.snapshot)
    return None


def _describe_attempt(
    request: OutputRequest, present: OutputManifest | None, is_finished: bool
) -> OutputReply:
    if not (present and present.job_id == request.job_id):
        return OutputReply(request.request_id, "done")
    attempt_id = present.attempt_id if is_finished else ""
    return OutputReply(request.request_id, "done", "", True, attempt_id, tuple(present.workers))


def _list_other_files(directory: Path, manifest: OutputManifest) -> list[str]:
    names = {MANIFEST_NAME, *(file.name for file in manifest.files)}
    return sorted(path.name for path in directory.iterdir() if path.name not in names)


def _is_complete(directory: Path, request: OutputRequest) -> bool:
    manifest = _read_manifest(directory)
    if not manifest or (manifest.job_id, manifest.attempt_id) != (
        request.job_id,
        request.attempt_id,
    ):
        return False
    with suppress(FileNotFoundError):
        return all((directory / x.name).stat().st_size == x.byte_count for x in request.files)
    return False


def _delete_other_files(directory: Path, names: Container[str]) -> None:
    for path in directory.iterdir():
        if path.name not in names and not path.is_dir():
            path.unlink(missing_ok=True)
