"""Runs the examples of manual pages in one shell, and compares their output with the pages'."""

import re
import subprocess
import sys
from pathlib import Path

from fewround.cluster.local import stop_cluster
from tests.support.cluster import create_environment

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"
_SEPARATOR = "--- end of example ---"
# Ids, times, sizes and measured figures differ between runs.
_VARIABLE_TEXT = r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"
_VARIABLE_TEXT += r"|\b[0-9a-f]{16,32}\b|\d{4}-\d\d-\d\d \d\d:\d\d:\d\d|\d+\.\d+(e-\d+)?|\de-\d+"


def run_examples(pages, directory):
    """Return each `sh` block with its output, and with the `text` block that follows it or None.

    A block in another language whose first line is "# NAME.SUFFIX" is first saved as that file.
    """
    text = "".join((DOCS_DIRECTORY / page).read_text() for page in pages)
    for content, name in re.findall(r"^```(?!sh)\w+\n(# (\w+\.\w+).*?)^```", text, re.M | re.S):
        (directory / name).write_text(content)
    examples = re.findall(r"^```sh\n(.*?)^```\n(?:\n```text\n(.*?)^```)?", text, re.M | re.S)
    environment = create_environment()
    environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
    script = "".join(f"{commands}echo '{_SEPARATOR}'\n" for commands, _ in examples)
    try:
        process = subprocess.run(
            ["bash", "-euc", script], cwd=directory, env=environment, capture_output=True, text=True
        )
    finally:
        if (directory / "state").exists():
            stop_cluster(directory / "state")
    assert process.returncode == 0, process.stdout + process.stderr
    outputs = process.stdout.split(f"{_SEPARATOR}\n")[:-1]
    return [
        (commands, output, printed or None)
        for (commands, printed), output in zip(examples, outputs, strict=True)
    ]


def check_examples(pages, directory):
    """Assert that the examples succeed, and print the lines that the pages show."""
    for commands, output, printed in run_examples(pages, directory):
        if printed is not None:
            assert list_lines(output) == list_lines(printed), commands


def list_lines(text):
    """Return the lines without their variable parts. Random names decide their order."""
    return sorted(re.sub(_VARIABLE_TEXT, "*", text).splitlines())
