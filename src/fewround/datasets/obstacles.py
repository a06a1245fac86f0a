"""The obstacle of a refused commit, with its examples in a message."""

from collections.abc import Iterable
from heapq import nsmallest
from itertools import islice

from fewround.errors import abbreviate_names
from fewround.protocol.commit import MAXIMUM_LISTED_FILE_COUNT, Obstacle, ObstacleCode
from fewround.store.records import HeldBlock

_EXAMPLE_COUNT = 10

# Its paths or locations, the workers concerned, and its text in a message.
Example = tuple[Iterable[str], Iterable[str], str]


def report_examples(
    code: ObstacleCode, cause: str, examples: Iterable[Example], remedy: str = ""
) -> list[Obstacle]:
    """Return the obstacle "`cause`: EXAMPLES. `remedy`", or none without `examples`."""
    remaining = iter(examples)
    listed = list(islice(remaining, MAXIMUM_LISTED_FILE_COUNT))
    if not listed:
        return []
    texts = [text for _, _, text in listed]
    texts[:_EXAMPLE_COUNT] = nsmallest(_EXAMPLE_COUNT, texts)
    suffix = " at least" if next(remaining, None) else ""
    message = f"{cause}: {abbreviate_names(texts, _EXAMPLE_COUNT)}{suffix}. {remedy}".rstrip()
    paths = sorted({path for names, _, _ in listed for path in names})
    workers = sorted({worker for _, names, _ in listed for worker in names})
    return [Obstacle(code, message, tuple(paths), tuple(workers))]


def describe_block(block: HeldBlock, preposition: str = "on") -> Example:
    text = " = ".join(block.get_locations())
    if block.holders:
        text += f" ({preposition} {', '.join(block.holders)})"
    return block.get_locations(), block.holders, text


def describe_file(path: str, worker: str, problem: str = "") -> Example:
    return (
        [path],
        [worker],
        f"{path} on {worker}" + (f" ({problem.rstrip('.')})" if problem else ""),
    )


def describe_path(path: str) -> Example:
    return [path], (), path
