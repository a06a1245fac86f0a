"""The manual's links resolve, and it names every command, option, method, route and field."""

import argparse
import importlib
import inspect
import re
from pathlib import Path
from typing import get_args

import pytest
from msgspec import Struct

from fewround import Client, Fit
from fewround.cli.main import COMMANDS
from fewround.coordinator.server import create_routes
from fewround.protocol import commit, impact, results, selection_results

ROOT = Path(__file__).parents[1]
PAGES = [ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md"))]
LINKING_PAGES = [*PAGES, ROOT / "CHANGELOG.md", ROOT / "CONTRIBUTING.md"]
LINKING_PAGES += [ROOT / "tests" / "README.md", ROOT / "benchmarks" / "README.md"]
LINKING_PAGES += sorted((ROOT / "journal").rglob("*.md"))
MANUAL = "\n".join(page.read_text() for page in PAGES)


def read_prose(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.M | re.S)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_options(command):
    module = importlib.import_module(f"fewround.cli.{COMMANDS[command][0]}")
    parser = argparse.ArgumentParser(add_help=False)
    getattr(module, f"add_{command.replace(' ', '_')}_arguments")(parser)
    return re.findall(r"--[a-z][a-z0-9-]*", parser.format_usage())


def find_undocumented(names):
    return sorted({name for name in names if not re.search(rf"(?<![\w-]){name}(?![\w-])", MANUAL)})


@pytest.mark.parametrize("page", LINKING_PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_links_resolve(page):
    prose = re.sub(r"`[^`\n]*`", "", read_prose(page))
    for link in re.findall(r'(?:\]\(|src=")(?!https?:)([^)"\s]+)', prose):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        assert target.exists(), link
        assert not anchor or anchor in list_anchors(target), link


def test_readme_links_to_every_page():
    readme = PAGES[0].read_text()
    assert [page.name for page in PAGES[1:] if f"(docs/{page.name})" not in readme] == []


def test_journal_index_lists_every_decision_and_area_of_bugs():
    journal = ROOT / "journal"
    index = (journal / "README.md").read_text()
    listed = set(re.findall(r"^[|-] \[.*?\]\((.*?)\)", index, re.M))
    entries = [*journal.glob("*.md"), *(journal / "bugs").iterdir()]
    assert {str(path.relative_to(journal)) for path in entries} - listed == {"README.md"}


def test_commands_and_options_are_documented():
    options = [option for command in COMMANDS for option in list_options(command)]
    assert find_undocumented([*COMMANDS, *options]) == []


def test_documented_options_exist():
    options = {"--json", "--help", "--version"}.union(*map(list_options, COMMANDS))
    # These pages also show the options of tests and benchmarks.
    excluded_names = {"performance.md", "study.md"}
    text = "".join(page.read_text() for page in PAGES if page.name not in excluded_names)
    other_programs_options = {
        "--system",
        "--backup",
        "--backup-dir",
        "--data-binary",
        "--delete-after",
        "--exclude",
        "--files-from",
        "--from0",
        "--ignore-existing",
        "--no-relative",
        "--now",
        "--peer-urls",
    }
    assert set(re.findall(r"(?<![\w-])--[a-z][a-z0-9-]*", text)) - options == other_programs_options


def test_listed_checks_exist():
    page = (ROOT / "tests" / "README.md").read_text()
    paths = re.findall(r"`(\w+/(?:[\w/]+\.py)?)`", page)
    assert paths and [path for path in paths if not (ROOT / "tests" / path).exists()] == []
    source = "".join(path.read_text() for path in (ROOT / "tests" / "history").rglob("*.py"))
    assert [
        name for name in re.findall(r"`(check_\w+)`", page) if f"def {name}(" not in source
    ] == []


def test_python_methods_are_documented():
    names = [name for owner in (Client, Fit) for name in dir(owner) if not name.startswith("_")]
    page = (ROOT / "docs" / "python.md").read_text()
    assert [name for name in names if not re.search(rf"[`.]{name}\b", page)] == []


def test_routes_are_documented():
    routes = create_routes()
    patterns = [f"{x.method} {re.sub('{.*?}', '[A-Z]+', x.pattern)}[`?]" for x in routes]
    page = (ROOT / "docs" / "http-api.md").read_text()
    assert routes and [pattern for pattern in patterns if not re.search(pattern, page)] == []


def test_result_fields_and_refusal_codes_are_documented():
    names = [
        name
        for module in (results, selection_results, impact)
        for _, record in inspect.getmembers(module, inspect.isclass)
        if issubclass(record, Struct) and record.__module__ == module.__name__
        for name in record.__struct_fields__
    ]
    assert find_undocumented([*names, *get_args(commit.ObstacleCode)]) == []
