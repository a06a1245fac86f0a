"""Runs the examples of manual pages in one shell, and compares their output with the pages'.

CONTRIBUTING.md describes the blocks of a page. `python -m tests.support.manual PAGE...` prints
the differences, and `--update` writes the present output into the pages.
"""

import argparse
import math
import re
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from fewround.cluster.local import stop_cluster
from tests.support.cluster import create_environment

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"
_SEPARATOR = "--- end of example ---"
_OMISSION = "..."
_SHOWN_DIRECTORY = "/home/user/trial"
_EXAMPLE = re.compile(r"^```sh\n(.*?)^```\n(?:\n```text\n(.*?)^```)?", re.M | re.S)
_FILE = re.compile(r"^```(?!sh|text)\w+\n(# (\w+\.\w+).*?)^```", re.M | re.S)
_VARIABLE_TEXT = re.compile(
    r"""
    [0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12} | \b[0-9a-f]{16,32}\b  # ids
    | \d{4}-\d\d-\d\d\ \d\d:\d\d:\d\d | (?<=expire\ on\ )[\d-]+      # times
    | 127\.0\.0\.1:\d+ | (?<=version\ )\d+\.\d+\.\d+                 # a port, the release
    | (?<=127\.0\.0\.1)\ +\d+\ +\S+\ +\d+$                           # a worker's load
    | \d+\ rounds? | (?<=are\ within\ )[\d.]+%                       # effects of the pilot
    | [\d.]+\ (s|ms|seconds|kB|KiB|MB|MiB)\b                         # durations and sizes
    """,
    re.X,
)
# A rounding error may be exactly 0 in one run, and 3.6e-12 in the next.
_FRACTION = re.compile(r"-?\d[\d,]*\.\d+(?:e-?\d+)?|\de-\d+|(?<= )0\b(?![.,]\d)")


@dataclass
class Example:
    """An `sh` block of a page, with the `text` block that follows it, if any, and its output."""

    page: str
    commands: str
    shown_output: str | None
    output: str = ""


def read_page(page):
    """Return the text of `page`. "NAME.md#TITLE" selects the section whose title begins so."""
    name, _, title = page.partition("#")
    text = (DOCS_DIRECTORY / name).read_text()
    return text.split(f"\n## {title}")[1].split("\n## ")[0] + "\n" if title else text


def run_examples(pages, directory):
    """Return the examples of `pages`, after running them beside their files in `directory`."""
    examples = []
    for page in pages:
        text = read_page(page)
        for content, name in _FILE.findall(text):
            (directory / name).write_text(content)
        examples += [Example(page, *match.groups()) for match in _EXAMPLE.finditer(text)]
    environment = create_environment()
    environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
    script = "".join(f"{example.commands}echo '{_SEPARATOR}'\n" for example in examples)
    try:
        process = subprocess.run(
            ["bash", "-euc", script], cwd=directory, env=environment, capture_output=True, text=True
        )
    finally:
        if (directory / "state").exists():
            stop_cluster(directory / "state")
    outputs = process.stdout.replace(str(directory), _SHOWN_DIRECTORY).split(f"{_SEPARATOR}\n")
    assert process.returncode == 0, (
        f"{examples[len(outputs) - 1].commands}\n{outputs[-1]}{process.stderr[-3000:]}"
    )
    for example, output in zip(examples, outputs[:-1], strict=True):
        example.output = output
    return examples


def check_examples(pages, directory):
    """Assert that the examples succeed and print what the pages show, and return their output."""
    examples = run_examples(pages, directory)
    differences = "\n".join(filter(None, map(describe_difference, examples)))
    assert not differences, differences
    return "".join(example.output for example in examples)


def describe_difference(example):
    """Return the lines in which the shown and the actual output differ, or an empty string.

    The order of lines does not count, because random names decide it.
    """
    if example.shown_output is None:
        return ""
    shown_lines, other_lines = example.shown_output.splitlines(), example.output.splitlines()
    differences = []
    for shown_line in shown_lines:
        matches = [line for line in other_lines if is_same_line(shown_line, line)]
        if matches:
            other_lines.remove(matches[0])
        elif shown_line != _OMISSION:
            differences.append(f"- {shown_line}")
    if differences or _OMISSION not in shown_lines:
        differences += [f"+ {line}" for line in other_lines]
    return "\n".join([f"{example.page}: {example.commands}", *differences]) if differences else ""


def is_same_line(shown_line, line):
    """Return whether the lines agree, apart from ids, times, sizes, spacing and rounding."""
    shown_line, line = (_VARIABLE_TEXT.sub("*", text) for text in (shown_line, line))
    return _FRACTION.sub("*", shown_line).split() == _FRACTION.sub("*", line).split() and all(
        map(is_same_number, _FRACTION.findall(shown_line), _FRACTION.findall(line))
    )


def is_same_number(shown_number, number):
    """Return whether the numbers agree to 2%, or to the fit's tolerance, or to their last digit."""
    decimals = shown_number.partition(".")[2]
    last_digit = 10.0 ** -len(decimals) if decimals.isdigit() else 0
    values = (float(text.replace(",", "")) for text in (shown_number, number))
    return math.isclose(*values, rel_tol=0.02, abs_tol=max(0.01, 1.5 * last_digit))


def update_output(example):
    """Replace the example's `text` block in its page by its output."""
    path = DOCS_DIRECTORY / example.page.partition("#")[0]
    start = f"```sh\n{example.commands}```\n\n```text\n"
    old_block, new_block = (f"{start}{text}```" for text in (example.shown_output, example.output))
    path.write_text(path.read_text().replace(old_block, new_block, 1))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pages", nargs="+", help="the pages in docs/, in the order of their use")
    parser.add_argument("--update", action="store_true", help="replace each output that differs")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        examples = run_examples(arguments.pages, Path(directory))
    for example in filter(describe_difference, examples):
        print(describe_difference(example), end="\n\n")
        if arguments.update:
            update_output(example)


if __name__ == "__main__":
    main()
