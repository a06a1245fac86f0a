"""What commands write to the terminal and to files."""

import json
import os
import sys
from collections.abc import Iterable

from fewround.client.text import escape_text
from fewround.files import write_atomically

EXIT_FAILURE = 1
EXIT_USAGE = 2
EXIT_REFUSED = 3
EXIT_TRANSIENT = 75  # EX_TEMPFAIL: the same call may succeed later

ERASE_LINE = "\r\x1b[K"


def escape_lines(text: str, encoding: str | None) -> str:
    """Escape all control characters but line feeds, and whatever `encoding` cannot represent."""
    escaped = "\n".join(map(escape_text, text.split("\n")))
    return escaped.encode(encoding or "utf-8", "backslashreplace").decode(encoding or "utf-8")


def print_text(text: str) -> None:
    print(escape_lines(text, sys.stdout.encoding))


def print_csv(content: bytes) -> None:
    """A file or a pipe gets `content` unchanged, and a terminal no control character."""
    if sys.stdout.isatty():
        print_text(content.decode().removesuffix("\n"))
    else:
        sys.stdout.buffer.write(content)


def print_rows(rows: Iterable[Iterable[str | None]]) -> None:
    """Print each row as a line of UTF-8, with tabs between the values that are set."""
    lines = ("\t".join(map(escape_text, filter(None, row))) + "\n" for row in rows)
    sys.stdout.buffer.write("".join(lines).encode())


def print_notice(text: str) -> None:
    """Print to standard error, replacing any progress line."""
    prefix = ERASE_LINE if sys.stderr.isatty() else ""
    print(prefix + escape_lines(text, sys.stderr.encoding), file=sys.stderr, flush=True)


def print_json(value: object) -> None:
    print(json.dumps(value, indent=2))


def print_document(document: object, text: str, as_json: bool) -> None:
    if as_json:
        print_json(document)
    else:
        print_text(text)


def check_output_path(path: str | os.PathLike[str] | None) -> None:
    """Raise `OSError` before any work if `write_output` cannot succeed."""
    if path is None:
        return
    directory = os.path.dirname(os.path.realpath(path))
    if not os.fspath(path) or (os.path.exists(path) and not os.path.isfile(path)):
        raise OSError(f"cannot write {os.fspath(path)!r}: it is not a regular file")
    if not os.access(f"{directory}{os.sep}", os.W_OK | os.X_OK):
        raise OSError(f"cannot write {path}: directory {directory} is missing or not writable")


def write_output(path: str | os.PathLike[str], content: bytes) -> None:
    check_output_path(path)
    write_atomically(path, content)
