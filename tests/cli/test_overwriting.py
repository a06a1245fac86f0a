"""No command overwrites a file that it reads."""

import json

import pytest

from fewround.cli.main import main
from fewround.store.sqlite import DATABASE_NAME
from tests.support.fits import create_policies, fit_locally

CONFIGURATION = """name = "c"
host = "127.0.0.1"
port = 0
state_directory = "."
client_tokens = ["cccccccccccccccccccccccccccccccc"]
worker_tokens = ["wwwwwwwwwwwwwwwwwwwwwwwwwwwwwwww"]
"""


@pytest.fixture(scope="module")
def fit_text():
    return json.dumps(fit_locally(create_policies(2000), "claims ~ fuel"))


@pytest.fixture
def directory(fit_text, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FEWROUND_CONFIG", str(tmp_path / "cluster.json"))
    files = {"fit.json": fit_text, "model.toml": "formula = 'y ~ x'", "node.toml": CONFIGURATION}
    files |= {"rows.csv": "fuel\ndiesel\n", "cluster.json": "{}", DATABASE_NAME: "records"}
    files["attached.toml"] = (
        "formula = 'y ~ x'\ntables.zones.file = 'rows.csv'\nmodels.base = 'fit.json'"
    )
    for name, text in files.items():
        (tmp_path / name).write_text(text)
    (tmp_path / "link.json").symlink_to("fit.json")
    return tmp_path


@pytest.mark.parametrize(
    "command",
    [
        "report fit.json --output fit.json",
        "report fit.json --output=./link.json",
        "report job --evaluation=fit.json --output fit.json",
        "tables link.json --output fit.json",
        "evaluate fit.json --output fit.json",
        "predict fit.json rows.csv --output rows.csv",
        "predict fit.json rows.csv --output fit.json",
        "fit claims --model model.toml --output model.toml",
        "fit claims --model model.toml --start fit.json --output fit.json",
        "fit claims --formula y~x --models base=fit.json --output link.json",
        "fit claims --formula y~x --tables=other=fit.json,zones=rows.csv --output rows.csv",
        "fit claims --formula y~x --graphs areas=rows.csv --output rows.csv",
        "fit claims --model attached.toml --output rows.csv",
        "fit claims --model attached.toml --output fit.json",
        "describe claims --model attached.toml --output rows.csv",
        "show job --output cluster.json",
        "store backup node.toml --config node.toml",
        f"store backup {DATABASE_NAME} --config node.toml",
    ],
)
def test_input_is_not_overwritten(directory, command, capsys):
    contents = {path: path.read_bytes() for path in directory.iterdir()}
    assert main(command.split()) == 2
    assert "would overwrite the input" in capsys.readouterr().err
    assert {path: path.read_bytes() for path in directory.iterdir()} == contents


def test_earlier_output_is_replaced(directory):
    (directory / "price").write_text("old")
    assert main(["predict", "fit.json", "rows.csv", "--column", "price", "--output", "price"]) == 0
    assert (directory / "price").read_bytes().startswith(b"PAR1")


def test_ca_file_of_the_configuration_is_an_input(directory, capsys):
    (directory / "cluster.json").write_text(json.dumps({"ca_file": "rows.csv"}))
    assert main(["show", "job", "--output", "rows.csv"]) == 2
    assert "would overwrite the input" in capsys.readouterr().err
