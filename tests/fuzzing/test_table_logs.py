"""A damaged Delta log or Databricks marker gives a problem, or the files that its text states."""

import json
import random
import shutil
from urllib.parse import unquote

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from fewround.blocks.scanning.scanner import scan_directory
from tests.support.fuzzing import damage_document, draw_edits, mutate_text, scale_count

FRAGMENTS = [*map(str.encode, [*'"{}[],:/\\\n\0%.-09', "", "../", "null", "9" * 30]), b"\xff"]


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    """Versions 0 to 4, with a checkpoint of version 1."""
    directory = tmp_path_factory.mktemp("table")
    for version in range(4):
        rows = pa.table({"x": [version, version + 10], "year": [2030, 2031]})
        write_deltalake(directory, rows, mode="append", partition_by=["year"])
        if version == 1:
            DeltaTable(directory).create_checkpoint()
    DeltaTable(directory).delete("x = 2")
    return directory


@pytest.fixture
def table(original, tmp_path):
    return shutil.copytree(original, tmp_path / "table")


def read_actions(path):
    return [json.loads(line) for line in path.read_bytes().splitlines() if line.strip()]


def replay_log(table):
    """Return the live paths by the JSON files alone."""
    paths = set()
    for path in sorted(table.glob("_delta_log/*.json")):
        actions = [x for x in read_actions(path) if isinstance(x, dict)]
        paths -= {unquote(str(x["remove"]["path"])) for x in actions if x.get("remove")}
        paths |= {unquote(x["add"]["path"]) for x in actions if x.get("add")}
    return paths


def scan_blocks(table):
    """Return each file's block id by its path, or None if the scan reports a problem."""
    inventory = scan_directory(table)
    return None if inventory.problems else {x.path: x.block_id for x in inventory.files}


def scan_with_content(table, path, content):
    """Return `scan_blocks` while `path` has `content`, or is missing if that is None."""
    intact = path.read_bytes()
    path.unlink()
    if content is not None:
        path.write_bytes(content)
    blocks = scan_blocks(table)
    path.write_bytes(intact)
    return blocks


def test_missing_or_torn_log_file_gives_a_problem_or_the_same_files(table):
    generator, expected = random.Random(0), scan_blocks(table)
    assert expected.keys() == replay_log(table) and len(expected) == 7
    for path in sorted(table.glob("_delta_log/*")):
        content = path.read_bytes()
        sizes = generator.choices(range(1, len(content)), k=scale_count(4))
        # Without the last version, or after a whole line, the rest is a valid log.
        contents = [content[:x] for x in sizes if b"\n" not in content[x - 1 : x + 1]]
        contents += [bytes(len(content)), b""] + [None] * (path.name != f"{4:020}.json")
        for damaged in contents:
            assert scan_with_content(table, path, damaged) in (None, expected), (path.name, damaged)


def test_damaged_checkpoint_gives_a_problem_or_the_same_paths(table):
    """A checkpoint has no checksum, so a changed partition value gives another block id."""
    generator, expected = random.Random(0), scan_blocks(table)
    for path in sorted(table.glob("_delta_log/*checkpoint*")):
        for _ in range(scale_count(25)):
            content = bytearray(path.read_bytes())
            content[index := generator.randrange(len(content))] ^= 1 << generator.randrange(8)
            blocks = scan_with_content(table, path, content)
            assert blocks is None or blocks.keys() <= expected.keys(), (path.name, index)


@pytest.mark.parametrize("version", [3, 4])
def test_damaged_action_gives_a_problem_or_the_stated_paths(table, version):
    generator, path = random.Random(0), table / f"_delta_log/{version:020}.json"
    actions = read_actions(path)
    for field, value in draw_edits(actions, 40, generator):
        if isinstance(value, str):
            value = mutate_text(b"year=2030/a", FRAGMENTS, generator).decode(errors="replace")
        path.write_text("\n".join(map(json.dumps, damage_document(actions, field, value))))
        blocks = scan_blocks(table)
        assert blocks is None or blocks.keys() == replay_log(table), (field, value)


@pytest.mark.parametrize("path", ["a\0", "a%00", "a%ff", "a" * 5000, "", ".", "year=2030"])
def test_invalid_path_gives_a_problem(table, path):
    action = next(x for x in read_actions(table / f"_delta_log/{3:020}.json") if "add" in x)
    action["add"]["path"] = path
    (table / f"_delta_log/{5:020}.json").write_text(json.dumps(action))
    assert scan_blocks(table) is None


def test_damaged_commit_marker_admits_no_part_of_a_failed_job(original, tmp_path):
    generator, names = random.Random(0), ["part-0-tid-7-a.parquet", "part-0-tid-7-b.parquet"]
    for name, source in zip(names, sorted(original.glob("year=*/*")), strict=False):
        shutil.copy(source, tmp_path / name)
    (tmp_path / "_started_7").touch()
    intact = json.dumps({"added": names[:1], "removed": []}).encode()
    for _ in range(scale_count(200)):
        (tmp_path / "_committed_7").write_bytes(mutate_text(intact, FRAGMENTS, generator))
        inventory = scan_directory(tmp_path)
        paths = [file.path for file in inventory.files]
        assert paths == names[:1] or (not paths and names[0] in inventory.temporary_paths)
