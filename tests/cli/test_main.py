"""Dispatch, usage errors and output, without a cluster."""

import json
import os
import re
import subprocess
import sys

import pandas as pd
import pytest

from fewround import Client, __version__
from fewround.cli.input_files import read_file_list
from fewround.cli.main import COMMANDS, main
from fewround.cli.output import print_text
from fewround.cli.progress import wait_with_progress
from fewround.client.text import format_table
from fewround.files import write_atomically
from tests.support.cluster import COMMAND
from tests.support.coordinator_stub import run_stub, write_configuration

FIT = ["fit", "claims", "--formula", "y ~ x"]


@pytest.fixture(autouse=True)
def unset_configuration(monkeypatch):
    monkeypatch.delenv("FEWROUND_CONFIG", raising=False)


@pytest.mark.parametrize("name", COMMANDS)
def test_every_command_has_help_and_json(name, capsys):
    with pytest.raises(SystemExit, match="0"):
        main([*name.split(), "--help"])
    assert "--json" in capsys.readouterr().out


def test_version(capsys):
    assert main(["--version"]) == 0
    assert capsys.readouterr().out == f"fewround {__version__}\n"


@pytest.mark.parametrize(
    ("words", "expected"),
    [
        ([], "dataset commit"),
        (["dataset"], "dataset commit"),
        (["stauts"], "Did you mean 'status'?"),
        (["dataset", "comit", "claims"], "Did you mean 'dataset commit'?"),
        ([*FIT, "--exposur=years"], "Did you mean '--exposure'?"),
        (["cluster", "down", "--state_dir", "x"], "Did you mean '--state-dir'?"),
        (["fit", "claims"], "no formula"),
        ([*FIT, "--tolerance", "nan"], "expected a finite number"),
        ([*FIT, "--order", "3"], "choose from 0, 1, 2"),
        ([*FIT, "--no-wait", "--output", "x"], "not allowed with"),
        ([*FIT, "--model", "absent.toml"], "cannot read absent.toml"),
        (FIT, "FEWROUND_CONFIG"),
        (["--config", "absent.json", "jobs"], "absent.json"),
    ],
)
def test_usage_error_exits_with_2(words, expected, capsys):
    assert main(words) == 2
    assert expected in re.sub(r"'(\d)'", r"\1", capsys.readouterr().err)  # 3.13 quotes choices


def test_error_is_json_on_request(capsys):
    assert main(["jobs", "--json"]) == 2
    assert json.loads(capsys.readouterr().out)["error"]["code"] == "usage"


@pytest.mark.parametrize("output", ["absent/fit.json", ".", "cluster.json/fit.json"])
def test_output_path_is_checked_before_submission(tmp_path, output, capsys):
    with run_stub() as stub:
        path = write_configuration(tmp_path, stub.url)
        assert main([*FIT, "--config", str(path), "--output", str(tmp_path / output)]) == 1
    assert "cannot write" in capsys.readouterr().err
    assert stub.requests == []


def test_options_override_the_model_file(tmp_path, capsys):
    (tmp_path / "model.toml").write_text('formula = "a ~ b"\nexposure = "years"\n')
    with run_stub(lambda *_: (200, {"job_id": "7"})) as stub:
        options = ["--model", tmp_path / "model.toml", "--order", 0, "--no-wait"]
        options += ["--config", write_configuration(tmp_path, stub.url)]
        assert main([*FIT, *map(str, options)]) == 0
    body = stub.requests[0][2]
    assert body["model"] == {"formula": "y ~ x", "exposure": "years"}
    assert body["options"] == {"order": 0}
    assert capsys.readouterr().out == "7\n"


@pytest.mark.parametrize("is_terminal", [False, True])
def test_progress_shows_each_phase(tmp_path, capsys, monkeypatch, is_terminal):
    def create_status(phase, covered_row_count):
        progress = {"phase": phase, "round_count": 1, "row_count": 2000}
        progress["covered_row_count"] = covered_row_count
        job = {"job_id": "7", "kind": "fit", "dataset": "d", "snapshot": "1", "submitted_at": 0}
        return 202, job | {"status": "running", "progress": progress}

    statuses = [create_status("pilot", 0), create_status("pilot", 1000), create_status("round", 0)]
    responses = iter([*statuses, (200, {})])
    monkeypatch.setattr(sys.stderr, "isatty", lambda: is_terminal)
    with run_stub(lambda *_: next(responses)) as stub:
        client = Client(write_configuration(tmp_path, stub.url))
        assert wait_with_progress(client, "7", "compact") == b"{}"
    output, progress = capsys.readouterr()
    assert (output, progress.count("\n")) == ("", 0 if is_terminal else 2)
    assert "running: pilot, 0 of 2,000 rows" in progress
    assert ("running: pilot, 1,000 of 2,000 rows" in progress) == is_terminal
    assert "running: round 1" in progress


def test_labels_cannot_control_the_terminal(capsys):
    print_text(format_table(["Name", "N"], [["a\x1b[2J\nb", "1"], ["é\x9b\u202e", "22"]]))
    print_text("message \x1b]0;title\x07\r")
    assert capsys.readouterr().out.splitlines() == [
        "Name          N",
        r"a\x1b[2J\nb   1",
        r"é\x9b\u202e  22",
        r"message \x1b]0;title\x07\r",
    ]


def test_closed_pipe_prints_nothing():
    reader, writer = os.pipe()
    os.close(reader)
    process = subprocess.run([*COMMAND, "--help"], stdout=writer, stderr=subprocess.PIPE)
    os.close(writer)
    assert (process.returncode, process.stderr) == (1, b"")


def test_failed_write_keeps_the_old_file(tmp_path, monkeypatch):
    path = tmp_path / "fit.json"
    write_atomically(path, b"old", 0o600)
    write_atomically(path, b"current")
    assert path.stat().st_mode & 0o777 == 0o600

    def fail_to_synchronize(_):
        raise OSError("No space left on device")

    monkeypatch.setattr(os, "fsync", fail_to_synchronize)
    with pytest.raises(OSError, match="No space"):
        write_atomically(path, b"new")
    assert (list(tmp_path.iterdir()), path.read_bytes()) == ([path], b"current")


@pytest.mark.parametrize("module", ["fit_command", "refit_command", "dataset_commands"])
def test_nightly_commands_import_no_slow_module(module):
    script = f"import sys, fewround.cli.main, fewround.cli.{module}; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    slow = {"aiohttp", "dataclasses", "logging", "msgspec", "numpy"}
    assert slow.isdisjoint(modules)


def test_verification_imports_no_sparse_matrices():
    script = "import sys, fewround.results.verification; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert "scipy.sparse" not in modules


@pytest.mark.parametrize("option", ["--where", "--offset", "--snapshot", "--output"])
def test_repeated_option_is_a_usage_error(capsys, option):
    assert main(["fit", "claims", "--formula", "y ~ x", option, "a", f"{option}=b"]) == 2
    assert f"{option} is given twice" in capsys.readouterr().err


def test_refused_block_list_prints_an_error_object(capsys, tmp_path):
    assert main(["block", "list", str(tmp_path), "--json"]) == 3
    assert '"code": "invalid_value"' in capsys.readouterr().out


@pytest.mark.parametrize("name", ["10\xa0000", "10\u202f000", "a\u3000b", "a\u200db", "é"])
def test_block_list_writes_paths_as_files_reads_them(tmp_path, name):
    pd.DataFrame({"y": [1]}).to_parquet(tmp_path / f"{name}.parquet")
    environment = os.environ | {"PYTHONIOENCODING": "ascii"}
    content = subprocess.check_output([*COMMAND, "block", "list", tmp_path], env=environment)
    (tmp_path / "list").write_bytes(content)
    assert list(read_file_list(str(tmp_path / "list"))) == [f"{name}.parquet"]
