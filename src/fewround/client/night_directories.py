"""A model's output directory: the export of a published result, and the nights to import.

The directory has `NIGHT.json` for each published night. `deploy/nightly.sh` adds `.NIGHT.json` for
a held one. Its releases before 0.6.0 also kept these records:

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
from fewround.files import write_atomically
from fewround.protocol.night_names import split_night_name

_Document = dict[str, Any]

_RECORD_SUFFIXES = ("attempts", "commit", "inputs")
_EMPTY_KEY_DIGEST = "01ba4719c80b6fe911b091a7c05124b6"  # the start of the SHA-256 of a line feed
_KEY_DIGEST_LENGTH = 8  # in the name of a correction, as the script forms it


def write_published_result(path: Path, content: bytes) -> bool:
    """Write `content` unless `path` exists. Return False if it has an equivalent other fit."""
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        write_atomically(path, content)
        return True
    if path.read_bytes() == content:
        return True
    existing, new = _read_fit(path)[1], json.loads(content)
    is_same_model = existing and existing["model"] == new["model"]
    if (
        existing
        and is_same_model
        and existing["manifest"]["snapshot"] == new["manifest"]["snapshot"]
    ):
        return False
    raise ClientError(
        "conflict",
        f"{path} exists, and is not the published result of job {new['job_id']}. No published file "
        "is overwritten: move it away, and repeat the call.",
    )


def has_job_result(path: Path, job_id: str) -> bool:
    return (_read_fit(path)[1] or {}).get("job_id") == job_id


def read_new_nights(
    directory: str | os.PathLike[str], history: Sequence[_Document], keep_count: int | None
) -> Iterator[_Document]:
    """Yield the import of each night that follows the published ones in `history`, in order."""
    directory = Path(directory)
    files = {path.name for path in directory.iterdir()}
    names = _list_names(files)
    known = {result["night"] or result["delivery"]: result for result in reversed(history)}
    published = (result for result in history if result["status"] == "published")
    recorded = {name for name in names if _has_records(files, name)}
    if latest := next(published, None):
        bound = split_night_name(latest["night"] or latest["delivery"])
        names = [name for name in names if split_night_name(name) > bound]
    has_recorded_result = any(f"{name}.json" in files for name in recorded)
    for name in names[-keep_count:] if keep_count else names:
        is_published = f"{name}.json" in files
        is_known = name in known and (not is_published or known[name]["status"] == "published")
        if is_known or (has_recorded_result and name not in recorded):
            continue
        path = directory / (f"{name}.json" if is_published else f".{name}.json")
        text, fit = _read_fit(path)
        delivery, commit = _read_attempt(directory, name)
        night = {"delivery": known[name]["delivery"] if name in known else delivery, "night": name}
        if is_published and name in recorded and not fit:
            message = f"{path} is not a complete fit. Restore it, or move it out of the directory."
            raise ClientError("conflict", message)
        is_night = fit and (name in recorded or _is_named_like_night(name, fit))
        if fit and is_night and (is_published or not commit or _is_current_attempt(fit, commit)):
            yield night | {"content": text, "is_published": is_published}
        elif commit and not is_published:
            yield night | {"commit": commit}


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


def _read_attempt(directory: Path, name: str) -> tuple[str, str | None]:
    """Return the name of the night's delivery, and the snapshot or the key of its commit."""
    if len(fields := _read_last_line(directory / f".{name}.attempts")) > 1:
        suffix = "" if fields[0] == _EMPTY_KEY_DIGEST else f"+{fields[0][:_KEY_DIGEST_LENGTH]}"
        return name + suffix, fields[:3][-1]
    fields = _read_last_line(directory / f".{name}.commit")
    return name, fields[1] if len(fields) > 1 else None


def _read_last_line(path: Path) -> list[str]:
    try:
        return path.read_text(errors="replace").strip().rpartition("\n")[2].split()
    except FileNotFoundError:
        return []
