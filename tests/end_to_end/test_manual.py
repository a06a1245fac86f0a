"""The examples of docs/commands.md and docs/python.md run as written."""

import re
import subprocess
import sys
from pathlib import Path

from fewround import Fit
from fewround.cluster.local import stop_cluster
from tests.support.cluster import create_environment

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


def read_examples(page, language):
    text = (DOCS_DIRECTORY / page).read_text()
    return "".join(re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL))


def test_examples_run(tmp_path):
    (tmp_path / "model.toml").write_text(read_examples("commands.md", "toml"))
    (tmp_path / "example.py").write_text(read_examples("python.md", "python"))
    lines = read_examples("commands.md", "sh").splitlines()
    lines += ["fewround fit claims --model model.toml", "rm fit.json", "python example.py"]
    lines.sort(key=lambda line: "cluster down" in line)
    environment = create_environment()
    environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
    try:
        subprocess.run(["bash", "-ec", "\n".join(lines)], cwd=tmp_path, env=environment, check=True)
    finally:
        stop_cluster(tmp_path / "state")
    assert "vehicle_age" in Fit.load(tmp_path / "fit.json").params
