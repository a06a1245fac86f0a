"""Stalled responses, interrupts, partial writes and killed runs."""

import json
import os
import resource
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from fewround import Client, Fit
from fewround.cli import job_commands
from fewround.cli.main import main
from fewround.client import transport
from fewround.files import TEMPORARY_NAME
from tests.support.coordinator_stub import run_stub, write_configuration
from tests.support.fits import create_policies, fit_locally


def test_stalled_response_is_requested_again(tmp_path, monkeypatch):
    monkeypatch.setattr(transport, "STALL_TIMEOUT_SECONDS", 0.5, raising=False)
    is_finished = threading.Event()

    def stall_once(*_):
        if len(stub.requests) > 1:
            return 200, {"is_repeated": True}
        stub.last_connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{")
        is_finished.wait(30)
        return b"}"

    with run_stub(stall_once) as stub:
        assert Client(write_configuration(tmp_path, stub.url)).get_status() == {"is_repeated": True}
        is_finished.set()


def test_interrupt_prints_a_json_error(monkeypatch, capsys):
    def raise_interrupt(_):
        raise KeyboardInterrupt

    monkeypatch.setattr(job_commands, "create_client", raise_interrupt)
    assert main(["show", "job", "--json"]) == 1
    assert json.loads(capsys.readouterr().out)["error"]["code"] == "interrupted"


def test_partial_write_to_unbuffered_output_fails(tmp_path):
    Fit(fit_locally(create_policies(2000), "claims ~ C(age)", alpha=0.1)).save(tmp_path / "a.json")
    size_limit = 2**30
    with (tmp_path / "tables.csv").open("wb") as output:
        output.seek(size_limit - 100)
        process = subprocess.run(
            [sys.executable, "-m", "fewround", "tables", tmp_path / "a.json"],
            stdout=output,
            stderr=subprocess.PIPE,
            env=os.environ | {"PYTHONUNBUFFERED": "1"},
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (size_limit, size_limit)),
            check=False,
        )
    assert process.returncode == 1 and b"too large" in process.stderr


def test_resumed_synth_restores_exactly_its_files(tmp_path):
    words = ["synth", str(tmp_path), "--rows", "2000", "--workers", "1"]
    assert main(words) == 0
    paths = set(tmp_path.rglob("*"))
    (tmp_path / "claims.toml").unlink()
    next(tmp_path.rglob("*.parquet")).with_name(TEMPORARY_NAME.format("0")).touch()
    assert main(words) == 0
    assert set(tmp_path.rglob("*")) == paths


@pytest.mark.parametrize("words", [["--version"], ["fit", "--help"]])
def test_full_output_exits_with_1(words):
    with Path("/dev/full").open("wb") as output:
        command = [sys.executable, "-m", "fewround", *words]
        process = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, check=False)
    assert process.returncode == 1 and b"No space" in process.stderr
