"""The examples of the README, docs/commands.md and docs/python.md run as written."""

import re
import subprocess
import sys
from pathlib import Path

from fewround import Fit
from fewround.cluster.local import stop_cluster
from tests.support.cluster import create_environment

DOCS_DIRECTORY = Path(__file__).parents[3] / "docs"


def read_examples(page, language):
    text = (DOCS_DIRECTORY / page).read_text()
    return "".join(re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL))


def run_lines(lines, directory):
    environment = create_environment()
    environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
    command = ["bash", "-ec", "\n".join(lines)]
    try:
        subprocess.run(command, cwd=directory, env=environment, check=True)
    finally:
        stop_cluster(directory / "state")


def test_examples_run(tmp_path):
    (tmp_path / "model.toml").write_text(read_examples("commands.md", "toml"))
    (tmp_path / "example.py").write_text(read_examples("python.md", "python"))
    lines = read_examples("commands.md", "sh").splitlines()
    lines += ["fewround fit claims --model model.toml", "rm fit.json", "python example.py"]
    lines.sort(key=lambda line: "cluster down" in line)
    run_lines(lines, tmp_path)
    assert "vehicle_age" in Fit.load(tmp_path / "fit.json").params


def test_readme_examples_run(tmp_path):
    (tmp_path / "example.py").write_text(read_examples("../README.md", "python"))
    lines = read_examples("../README.md", "sh").splitlines()
    setup = [
        "fewround synth data --rows 2e6 --file-rows 100000",
        "fewround cluster up data --state-dir state",
        "export FEWROUND_CONFIG=state/cluster.json",
        "cp data/worker-000/claims/part-000-00000.parquet policies.parquet",
        "mkdir export",
        "fewround synth later --rows 1e5 --workers 1 --seed 2",
        "cp later/worker-000/claims/*.parquet export/night.parquet",
        "cp export/night.parquet data/worker-000/claims/",
    ]
    night = [line for line in lines if line.startswith("fewround ")]
    run_lines([*setup, *night, "python example.py"], tmp_path)
    assert Fit.load(tmp_path / "fits/frequency/2030-01-31.json").nobs == 2_100_000
    assert "Complete and verified" in (tmp_path / "report.html").read_text()
