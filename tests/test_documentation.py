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
from fewround.store.records import ALL_PREFIXES

ROOT = Path(__file__).parents[1]
PAGES = [ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md"))]
OTHER_PAGES = [ROOT / "CHANGELOG.md", ROOT / "CONTRIBUTING.md", *ROOT.glob("benchmarks/*.md")]
LINKING_PAGES = [*PAGES, *OTHER_PAGES, ROOT / "tests" / "README.md"]
LINKING_PAGES += sorted((ROOT / "journal").rglob("*.md"))
MANUAL = "\n".join(page.read_text() for page in PAGES)
GUIDE_INDEX = PAGES[0].read_text().split("### Guides")[1].split("### Reference")[0]
GUIDES = re.findall(r"\(docs/([\w-]+\.md)\)", GUIDE_INDEX)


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


@pytest.mark.parametrize("page", [*PAGES, *OTHER_PAGES], ids=lambda page: page.name)
def test_named_repository_paths_exist(page):
    pattern = r"(?<![\w/])(?:benchmarks|deploy|journal|tests|tools)/[\w/-]+\.(?:py|sh|md|txt)"
    paths = re.findall(pattern, page.read_text())
    assert [path for path in paths if "NAME" not in path and not (ROOT / path).exists()] == []


def test_readme_links_to_every_page():
    readme = PAGES[0].read_text()
    assert [page.name for page in PAGES[1:] if f"(docs/{page.name})" not in readme] == []


def test_readme_has_at_most_900_words_besides_its_known_issues():
    text = re.sub(r"## Known issues\n.*?(?=\n## )", "", PAGES[0].read_text(), flags=re.S)
    assert len(text.split()) <= 900


@pytest.mark.parametrize("name", GUIDES)
def test_guide_begins_with_an_example_and_its_output(name):
    text = (ROOT / "docs" / name).read_text()
    first_section = "".join(re.split(r"^## ", text, flags=re.M)[:2])
    assert re.search(r"^```sh\n((?!```).*\n)+```\n\n```text\n", first_section, re.M)


def test_a_test_runs_the_examples_of_each_guide():
    source = "".join(path.read_text() for path in (ROOT / "tests").rglob("test_*.py"))
    page_lists = re.findall(r"check_examples\(\s*\[(.*?)\]", source, re.S)
    run_pages = re.findall(r'"([\w-]+\.md)"', "".join(page_lists))
    assert GUIDES and set(GUIDES) - set(run_pages) == set()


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
        "--config-file",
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


def test_store_keys_are_documented():
    page = (ROOT / "docs" / "store.md").read_text()
    assert [prefix for prefix in ALL_PREFIXES if f"| `{prefix}" not in page] == []


def test_result_fields_and_refusal_codes_are_documented():
    names = [
        name
        for module in (results, selection_results, impact)
        for _, record in inspect.getmembers(module, inspect.isclass)
        if issubclass(record, Struct) and record.__module__ == module.__name__
        for name in record.__struct_fields__
    ]
    assert find_undocumented([*names, *get_args(commit.ObstacleCode)]) == []
