"""`fewround delivery create`."""

import shutil
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround import DeliveryWriter
from fewround.blocks.scanning.scanner import scan_directory
from fewround.cli.main import main
from fewround.producer import listing
from fewround.protocol.delivery_files import decode_delivery

PATHS = ["month=1/a.parquet", "month=1/b.parquet", "month=2/a.parquet"]
COMMON = ["--dataset", "claims", "--name", "n2", "--output", "n2.jsonl"]


@pytest.fixture(autouse=True)
def blocks(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for index, path in enumerate([*PATHS, "_retained/n1/month=1/a.parquet"]):
        Path("out", path).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table({"claims": [index, 0]}), Path("out", path))
    Path("out/_SUCCESS").touch()
    return {file.path: file.block_id for file in scan_directory(Path("out")).files}


def create_delivery(*words):
    assert main(["delivery", "create", *words, *COMMON]) == 0
    with Path("n2.jsonl").open("rb") as file:
        return decode_delivery(file, "n2.jsonl")


@pytest.mark.parametrize("minimum_count", [1, 10**6], ids=["processes", "threads"])
def test_a_directory_gives_the_ids_that_workers_compute(blocks, capsys, monkeypatch, minimum_count):
    monkeypatch.setattr(listing, "_MINIMUM_MULTIPROCESS_FILE_COUNT", minimum_count)
    delivery = create_delivery("out", "--full", "--previous", "n1", "--expect-rows", "6")
    assert [(a.path, a.block_id) for a in delivery.additions] == [(p, blocks[p]) for p in PATHS]
    assert (delivery.is_full_list, delivery.previous, delivery.row_count) == (True, "n1", 6)
    assert "6 rows in 3 files" in capsys.readouterr().out


@pytest.mark.parametrize("prefix", ["", "./", "out/", "{}/out/"])
def test_paths_select_files_and_directories(blocks, tmp_path, prefix):
    paths = [prefix.format(tmp_path) + path for path in ("month=2/", PATHS[0], PATHS[2])]
    delivery = create_delivery("out", *paths, "--remove", "month=2/*")
    assert [a.block_id for a in delivery.additions] == [blocks[PATHS[0]], blocks[PATHS[2]]]
    assert delivery.remove_globs == ("month=2/*",)


def test_the_root_may_have_an_equals_sign(blocks):
    Path("out").rename("night=2")
    assert create_delivery("night=2/.").additions[0].block_id == blocks[PATHS[0]]


def test_a_part_or_a_removal_may_have_no_file():
    Path("empty").mkdir()
    assert create_delivery("empty", "--part-index", "1", "--part-count", "2").part_index == 1
    assert create_delivery("empty", "--remove", "month=1/*").additions == ()
    assert create_delivery("empty", "--expect-rows", "6").row_count == 6


@pytest.mark.parametrize(
    ("prepare", "words", "exit_code", "cause"),
    [
        (lambda: None, ["absent"], 2, "not a directory"),
        (lambda: None, ["out/month=1/"], 2, "as in `out month=1`"),
        (lambda: None, ["out", "month=9"], 2, "does not exist"),
        (lambda: None, ["out", "_retained"], 2, "workers skip it"),
        (lambda: None, ["out", ".."], 2, "not in the directory"),
        (lambda: None, ["."], 2, "would count as a data file"),
        (lambda: None, ["out", "--part-index", "1"], 2, "together"),
        (lambda: Path("empty").mkdir(), ["empty"], 2, "no Parquet file"),
        (lambda: Path("out/_delta_log").mkdir(), ["out"], 2, "--table-version"),
        (lambda: Path("out/_temporary").mkdir(), ["out"], 3, "temporary"),
        (lambda: Path("out/c.parquet").write_text("PAR1"), ["out"], 3, "c.parquet: It cannot"),
        (lambda: shutil.copy(f"out/{PATHS[0]}", "out/month=1/c"), ["out"], 3, "has the bytes of"),
    ],
)
def test_bad_input_writes_no_delivery(prepare, words, exit_code, cause, capsys):
    prepare()
    assert main(["delivery", "create", *words, *COMMON]) == exit_code
    assert cause in capsys.readouterr().err and not Path("n2.jsonl").exists()


@pytest.mark.parametrize(
    ("temporary", "selection"),
    [
        ("_temporary/0/month=1/c.parquet", ["month=1"]),
        ("month=1/.c.parquet.Xa81Zq", PATHS[:2]),
        ("_started_17", ["month=1"]),
        ("month=3.tmp/a.parquet", []),
        ("month=1/c.tmp.parquet", ["month=1"]),
    ],
)
def test_a_temporary_file_beside_or_above_the_paths_is_refused(capsys, temporary, selection):
    Path("out", temporary).parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"claims": [9]}), Path("out", temporary))
    assert main(["delivery", "create", "out", *selection, *COMMON]) == 3
    assert "temporary file" in capsys.readouterr().err and not Path("n2.jsonl").exists()


def test_a_path_confirms_its_temporary_name():
    Path("out/month=2").rename("out/kind=body.part")
    assert len(create_delivery("out", ".", "kind=body.part").additions) == 3


@pytest.mark.parametrize("cause", ["crash", "open part"])
def test_an_unfinished_writer_is_refused(capsys, monkeypatch, cause):
    writers = [DeliveryWriter("out", "claims", "n", part_index=x, part_count=2) for x in range(2)]
    writers[0].remove_files("month=1/*")
    if cause == "crash":
        writers[1].close()
        with monkeypatch.context() as patch, pytest.raises(OSError):
            patch.setattr(Path, "rename", lambda *_: Path("absent").unlink())
            writers[0].close()
    else:
        writers[0].close()
    assert main(["delivery", "create", "out", "--full", *COMMON]) == 3
    assert "has not finished" in capsys.readouterr().err
    writers[1].close()
    DeliveryWriter("out", "claims", "next").close()
    assert [item.path for item in create_delivery("out").additions] == PATHS[2:]


def test_missing_ok_lets_the_globs_match_nothing():
    delivery = create_delivery("out", "month=2", "--remove", "month=2/*", "--missing-ok")
    assert delivery.optional_globs == delivery.remove_globs == ("month=2/*",)


@pytest.mark.parametrize("output", ["_retained/n1/month=1/a.parquet", "_deliveries/n/0/lock"])
def test_the_output_replaces_no_retained_file_or_plan(output):
    Path("out", output).parent.mkdir(parents=True, exist_ok=True)
    assert main(["delivery", "create", "out", *COMMON[:-1], f"out/{output}"]) == 2
