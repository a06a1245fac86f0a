"""A process's locale changes no path, label or block id."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

import fewround
from fewround.blocks.scanning.scanner import scan_directory

PATH = "région=Réunion/été.parquet"
ROWS = pa.table({"claims": [0, 1, 2, 1]})
FEWROUND = Path(sys.executable).with_name("fewround")


@pytest.fixture(scope="module", params=["ISO-8859-1", "ASCII"])
def run_in_locale(request, tmp_path_factory):
    """Return a function that runs a program whose file system encoding is not UTF-8."""
    variables = {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    if request.param != "ASCII":
        directory = tmp_path_factory.mktemp("locale")
        characters = "".join(f"<U{code:04X}> /x{code:02x}\n" for code in range(256))
        header = "<code_set_name> ISO-8859-1\n<escape_char> /\nCHARMAP\n"
        (directory / "map").write_text(f"{header}{characters}END CHARMAP\n")
        (directory / "definition").write_text("LC_CTYPE\nEND LC_CTYPE\n")
        command = ["localedef", "-c", "-f", "map", "-i", "definition", "./fr_FR.ISO-8859-1"]
        subprocess.run(command, cwd=directory, capture_output=True, check=False)
        variables |= {"LOCPATH": str(directory), "LC_CTYPE": "fr_FR.ISO-8859-1", "LC_ALL": ""}

    def run_program(*arguments):
        result = subprocess.run(arguments, env=os.environ | variables, capture_output=True)
        assert result.returncode == 0, result.stderr
        return result.stdout

    assert b"utf" not in run_program(
        sys.executable, "-c", "import sys; print(sys.getfilesystemencoding())"
    )
    return run_program


@pytest.fixture
def directory(tmp_path):
    file = tmp_path / "claims" / PATH
    file.parent.mkdir(parents=True)
    pq.write_table(ROWS, file)
    return tmp_path / "claims"


def get_block_ids(directory):
    return {file.path: file.block_id for file in scan_directory(directory).files}


@pytest.mark.parametrize("is_table", [False, True])
def test_block_list_has_the_same_paths_and_ids(run_in_locale, directory, is_table):
    if is_table:
        directory = directory.with_name("table")
        rows = ROWS.append_column("région", pa.array(["Réunion"] * 4))
        write_deltalake(directory, rows, partition_by=["région"])
    document = json.loads(run_in_locale(FEWROUND, "block", "list", directory, "--json"))
    assert document["files"] == get_block_ids(directory)


def test_worker_reads_the_label_also_of_a_retained_file(run_in_locale, directory):
    (directory / "_retained/é").mkdir(parents=True)
    (directory / "région=Réunion").rename(directory / "_retained/é/région=Réunion")
    program = """if True:
        import json, sys
        from fewround.blocks.reading.reader import BlockReader
        from fewround.blocks.scanning.scanner import Scanner
        scanner = Scanner(sys.argv[1], sys.argv[1] + "/.state")
        (file,) = scanner.scan_dataset("claims").files
        reader = BlockReader(scanner, 2**20)
        (batch,) = reader.iterate_batches("claims", file.block_id, 0, 4, ["claims", "r\\xe9gion"])
        print(json.dumps([file.path, list(batch.columns["r\\xe9gion"].dictionary)]))
    """
    output = run_in_locale(sys.executable, "-c", program, directory.parent)
    assert json.loads(output) == [f"_retained/é/{PATH}", ["Réunion"]]


@pytest.mark.parametrize("paths", [[], ["région=Réunion"], [PATH]])
def test_delivery_has_the_same_paths_and_ids(run_in_locale, directory, paths):
    output = directory.with_name("night.jsonl")
    options = ["--dataset", "claims", "--name", "night", "--output", output]
    run_in_locale(FEWROUND, "delivery", "create", directory, *paths, *options)
    addition = json.loads(output.read_text().splitlines()[1])
    assert {addition["path"]: addition["add"]} == get_block_ids(directory)


def test_pieces_have_the_id_of_their_block(run_in_locale, directory):
    (block_id,) = get_block_ids(directory).values()
    run_in_locale(FEWROUND, "block", "split", directory / PATH)
    assert list(get_block_ids(directory).values()) == [block_id] * 3


def test_prediction_uses_the_label_of_the_directory(run_in_locale, directory):
    frame = pa.table({"claims": [1, 1, 3, 5], "région": ["Nord", "Nord", "Réunion", "Réunion"]})
    fit, output = directory.with_name("fit.json"), directory.with_name("scored.parquet")
    fewround.fit(frame, "claims ~ région", family="poisson").save(fit)
    run_in_locale(FEWROUND, "predict", fit, directory / PATH, "--output", output)
    assert pq.read_table(output)["prediction"].to_pylist() == pytest.approx([4] * 4, rel=1e-3)


def test_partition_reads_a_file_with_such_a_path(run_in_locale, directory):
    root = directory.with_name("données")
    options = ["--dataset", "copy", "--workers", "1"]
    run_in_locale(FEWROUND, "partition", directory / PATH, root, *options)
    assert sum(pq.read_metadata(file).num_rows for file in root.rglob("*.parquet")) == 4
