"""The rule that no command overwrites a file that it reads."""

import os
from argparse import Namespace
from collections.abc import Iterable, Mapping

from fewround.cli.arguments import UsageError
from fewround.client.settings import find_ca_file

_NAME_ARGUMENTS = ("dataset", "job", "column", "name")  # never paths, even if such a file exists


def check_output_argument(arguments: Namespace, words: list[str]) -> None:
    """Refuse an `output` that is the same file as another of the command's `words`.

    The words are compared, because parsing may replace a path by the file's content.
    """
    if (output := getattr(arguments, "output", None)) is None:
        return
    paths = [word.partition("=")[2] if word.startswith("--") else word for word in words]
    for value in (output, *(getattr(arguments, name, None) for name in _NAME_ARGUMENTS)):
        if value in paths:
            paths.remove(value)
    configurations = [getattr(arguments, "config", None), os.environ.get("FEWROUND_CONFIG")]
    ca_files = map(find_ca_file, filter(None, configurations))
    check_distinct_output(output, [*paths, *configurations, *ca_files])


def check_attached_files(arguments: Namespace, model: Mapping[str, object]) -> None:
    """Refuse an `output` that is one of the files that `model` names as an attachment."""
    if (output := getattr(arguments, "output", None)) is None:
        return
    for key in ("graphs", "tables", "models"):
        if isinstance(sources := model.get(key), dict):
            paths = (x["file"] if isinstance(x, dict) else x for x in sources.values())
            check_distinct_output(output, paths)


def check_distinct_output(output: str, inputs: Iterable[str | None]) -> None:
    """Raise `UsageError` if `output` is one of `inputs`, by any spelling or link."""
    if not os.path.exists(output):  # noqa: PTH110
        return
    for path in inputs:
        if path and os.path.exists(path) and os.path.samefile(path, output):  # noqa: PTH110, PTH121
            raise UsageError(
                f"the output {output} would overwrite the input {path}. Use another name."
            )
