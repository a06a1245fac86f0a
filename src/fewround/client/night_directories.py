"""A model's output directory: the export of results, and the nights to import.

The directory has `NIGHT.json` for each published night. So that an import can restore holds and
acceptances, `.held/NIGHT` has a held result, and `.accepted/NIGHT` the id of an accepted job.

`deploy/nightly.sh` instead has `.NIGHT.json` for a held result, and these records:

- `.NIGHT.attempts`, with a line for each call's `--idempotency-key`: its digest, the key of its
  commit, and the snapshot once that was known. The last line is current.
- `.NIGHT.commit` before 0.5.0, with a digest and the key of the commit on each line.
- `.NIGHT.inputs`, with a digest of the model file.
"""

import json
import os
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from fewround.client.errors import ClientError
from fewround.errors import RefusalError
from fewround.files import write_atomically
from fewround.protocol.night_names import split_night_name

_Document = dict[str, Any]

_HELD_DIRECTORY = ".held"
_ACCEPTED_DIRECTORY = ".accepted"
_RECORD_SUFFIXES = ("attempts", "commit", "inputs")
_EMPTY_KEY_DIGEST = "01ba4719c80b6fe911b091a7c05124b6"  # the start of the SHA-256 of a line feed
_KEY_DIGEST_LENGTH = 8  # in the name of a correction, as the script forms it


def write_held_result(directory: Path, name: str, content: bytes) -> None:
    _write_file(directory / _HELD_DIRECTORY / name, content)


def write_published_result(path: Path, content: bytes, job_id: str, is_accepted: bool) -> bool:
    """Write `content` unless `path` exists. Return False if it has another job's equal fit."""
    is_identical = not path.exists() or path.read_bytes() == content
    if not (is_identical or _has_equal_fit(path, json.loads(content))):
        raise ClientError(
            "conflict",
            f"{path} exists, and is not the published result of job {job_id}. No published file is "
            "overwritten: move it away, and repeat the call.",
        )
    if is_accepted:
        _write_file(path.parent / _ACCEPTED_DIRECTORY / path.stem, job_id.encode())
    if not path.exists():
        _write_file(path, content)
    (path.parent / _HELD_DIRECTORY / path.stem).unlink(missing_ok=True)
    return is_identical


def has_job_result(path: Path, job_id: str) -> bool:
    return (_read_fit(path)[1] or {}).get("job_id") == job_id


def read_new_nights(
    directory: str | os.PathLike[str], history: Sequence[_Document], keep_count: int | None
) -> Iterator[_Document]:
    """Yield the import of each night that `history` lacks or has not published, in time order."""
    directory = Path(directory)
    files = {path.name for path in directory.iterdir()}
    names = _list_names(files)
    if recorded := [name for name in names if _has_records(files, name)]:
        yield from _read_script_nights(directory, files, recorded, history, keep_count)
        return
    statuses = {result["delivery"]: result["status"] for result in history}
    paths = {path.name: path for path in (directory / _HELD_DIRECTORY).glob("[!.]*")}
    paths |= {name: _get_result_path(directory, files, name) for name in names}
    times, confirmed_ids = dict[str, float](), set[str]()
    for name, path in paths.items():
        if statuses.get(name) == "published":
            continue
        if not (fit := _read_fit(path)[1]) and path.parent != directory:
            raise _create_damage_error(path)  # its hold would be lost
        if fit and _is_named_like_night(name, fit):
            time = fit["manifest"].get("submitted_at")
            times[name] = time if isinstance(time, float | int) else 0  # the import refuses it
            confirmed_ids.update(_list_published_jobs(directory, name, fit))
    # Only the coordinator can tell a backfill from the latest night, so it applies `keep_count`.
    for name in sorted(times, key=times.__getitem__):
        text, fit = _read_fit(paths[name])
        is_confirmed = bool(fit and fit.get("job_id") in confirmed_ids)
        is_published = is_confirmed or paths[name].name == f"{name}.json"
        if is_published or statuses.get(name) != "held":
            night = {"delivery": name, "content": text}
            yield night | {"is_published": is_published, "is_confirmed": is_confirmed}


def _read_script_nights(
    directory: Path,
    files: set[str],
    recorded: Sequence[str],
    history: Sequence[_Document],
    keep_count: int | None,
) -> Iterator[_Document]:
    """The script's names sort in time order, and it moves only a published result to `NIGHT.json`.

    A `NIGHT.json` without records is another fit, unless it precedes the script's first result.
    """
    names, recorded_names = _list_names(files), set(recorded)
    known = {result["night"] or result["delivery"]: result for result in reversed(history)}
    published = (result for result in history if result["status"] == "published")
    if latest := next(published, None):
        bound = split_night_name(latest["night"] or latest["delivery"])
        names = [name for name in names if split_night_name(name) > bound]
    recorded_files = files.intersection(f"{name}.json" for name in recorded)
    for name in _select_kept_names(names, recorded_files, keep_count):
        is_published, is_recorded = f"{name}.json" in files, name in recorded_names
        is_known = name in known and (not is_published or known[name]["status"] == "published")
        is_later = recorded_files or split_night_name(name) > split_night_name(recorded[0])
        if is_known or (is_published and is_later and not is_recorded):
            continue
        path = _get_result_path(directory, files, name)
        text, fit = _read_fit(path)
        delivery, commit = _read_attempt(directory, files, name)
        night = {"delivery": known[name]["delivery"] if name in known else delivery, "night": name}
        if is_published and is_recorded and not fit:
            raise _create_damage_error(path)
        is_night = fit and (is_recorded or _is_named_like_night(name, fit))
        if fit and is_night and (is_published or not commit or _is_current_attempt(fit, commit)):
            is_confirmed = is_published and is_recorded
            night |= {"is_published": is_published, "is_confirmed": is_confirmed}
            yield night | {"content": text}
        elif commit and not is_published:
            yield night | {"commit": commit}


def _select_kept_names(names: list[str], files: set[str], keep_count: int | None) -> list[str]:
    """Return the last `keep_count` nights, and always the latest published one and all after it."""
    published = [index for index, name in enumerate(names) if f"{name}.json" in files]
    if not (keep_count and published):
        return names
    return names[min(published[-1], max(len(names) - keep_count, 0)) :]


def _create_damage_error(path: Path) -> ClientError:
    message = f"{path} is not a complete fit. Restore it, or move it out of the directory."
    return ClientError("conflict", message)


def _get_result_path(directory: Path, files: set[str], name: str) -> Path:
    return directory / (f"{name}.json" if f"{name}.json" in files else f".{name}.json")


def _list_published_jobs(directory: Path, name: str, fit: _Document) -> list[str]:
    """Return the jobs whose publication the night's files show.

    A run's result is compact, and follows a published one. A refit by hand of a held result is not
    compact, or names the hold.
    """
    job_ids = _read_last_line(directory / _ACCEPTED_DIRECTORY / name)
    if "snapshot_digest" in fit["manifest"] and not fit.get("held_deliveries"):
        job_ids.append((fit["manifest"].get("refit") or {}).get("job_id", ""))
        job_ids.append((fit.get("changes") or {}).get("previous_job_id", ""))
    return job_ids


def _has_equal_fit(path: Path, published: _Document) -> bool:
    """Return whether `path` is intact, and differs from `published` only within the tolerance."""
    from fewround.client.fit import Fit

    text, fit = _read_fit(path)
    if not fit or fit["manifest"]["snapshot"] != published["manifest"]["snapshot"]:
        return False
    try:
        if Fit(text.encode()).verify() or any(fit[x] != published[x] for x in ("model", "design")):
            return False
    except (ClientError, RefusalError):
        return False
    tolerance = sum(item["manifest"]["diagnostics"]["tolerance"] for item in (fit, published))
    return all(
        abs(old["estimate"] - new["estimate"]) <= tolerance * (new["standard_error"] or 0.0)
        for old, new in zip(fit["coefficients"], published["coefficients"], strict=True)
    )


def _write_file(path: Path, content: bytes) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    write_atomically(path, content)


def _list_names(files: set[str]) -> list[str]:
    """Return the name of each night with a result or a record, in time order."""
    names = set()
    for file in files:
        name, _, suffix = file.removeprefix(".").rpartition(".")
        if name and (suffix == "json" or (suffix in _RECORD_SUFFIXES and file.startswith("."))):
            names.add(name)
    valid = (name for name in names if name.isprintable() and not name.startswith("."))
    return sorted(valid, key=split_night_name)


def _has_records(files: set[str], name: str) -> bool:
    return any(f".{name}.{suffix}" in files for suffix in _RECORD_SUFFIXES)


def _is_named_like_night(name: str, fit: _Document) -> bool:
    """Return whether a fit without records is a night. Every night since 0.4.0 is compact."""
    return "snapshot_digest" in fit["manifest"] or any(map(str.isdigit, name))


def _is_current_attempt(fit: _Document, commit: str) -> bool:
    """Return False if a later call has committed another snapshot than that of the held `fit`."""
    return commit.startswith("nightly-") or commit == fit["manifest"]["snapshot"]


def _read_fit(path: Path) -> tuple[str, _Document | None]:
    """Return the file's text, and its document if that is a complete fit."""
    from fewround.client.documents import read_document

    try:
        text = read_document(path).decode()
        document = json.loads(text)
        is_fit = document["coefficients"] and document["model"] and document["manifest"]["snapshot"]
    except (FileNotFoundError, IsADirectoryError, ClientError, ValueError, LookupError, TypeError):
        return "", None
    return text, document if is_fit else None


def _read_attempt(directory: Path, files: set[str], name: str) -> tuple[str, str | None]:
    """Return the name of the night's delivery, and the snapshot or the key of its commit."""
    attempts, commits = (  # a night's name may be too long for such files
        _read_last_line(directory / file) if file in files else []
        for file in (f".{name}.attempts", f".{name}.commit")
    )
    if len(attempts) > 1:
        suffix = "" if attempts[0] == _EMPTY_KEY_DIGEST else f"+{attempts[0][:_KEY_DIGEST_LENGTH]}"
        return name + suffix, attempts[:3][-1]
    return name, commits[1] if len(commits) > 1 else None


def _read_last_line(path: Path) -> list[str]:
    try:
        return path.read_text(errors="replace").strip().rpartition("\n")[2].split()
    except FileNotFoundError:
        return []
