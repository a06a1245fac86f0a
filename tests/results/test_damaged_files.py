"""A damaged result file gives a message, whichever value is wrong."""

import json
import random

import pytest

from fewround import ClientError, Fit, RefusalError
from fewround.cli.main import main
from tests.support.fits import create_policies, fit_locally
from tests.support.fuzzing import damage_document, list_paths

FORMULA = (
    "claims ~ C(group(area, {'X': ['A', 'B']}), fallback='X') + cut(age, [0, 40, inf])"
    " + fuel * log(density) + poly(power, 2) + I(hash(policy) % 2 in [1])"
    " + offset(log(lookup(code, {'01': 1.1}, default=1)))"
)
REPLACEMENTS = (None, "x", -1, 0, [], {})
EDIT_COUNT = 300


@pytest.fixture(scope="module")
def document():
    return fit_locally(create_policies(), FORMULA, exposure="exposure", where="age > 20")


def test_no_edit_raises_an_unexpected_exception(document, tmp_path):
    edits = [(path, value) for path in list_paths(document) for value in (*REPLACEMENTS, ...)]
    original, rows, failures = Fit(document), create_policies(20), []
    for path, value in random.Random(0).sample(edits, min(EDIT_COUNT, len(edits))):
        (tmp_path / "fit.json").write_text(json.dumps(damage_document(document, path, value)))
        try:
            fit = Fit.load(tmp_path / "fit.json")
            fit.summary(), fit.verify(), fit.get_rating_tables(), fit.render_report()
            fit.compare(original), original.compare(fit), fit.predict(rows)
        except (ClientError, RefusalError):
            pass
        except Exception as error:
            failures.append((path, value, error))
    assert failures == []


@pytest.mark.parametrize("command", ["report", "tables", "compare"])
def test_command_names_the_damaged_field(document, tmp_path, capsys, command):
    path = tmp_path / "fit.json"
    path.write_text(json.dumps(damage_document(document, ("coefficients", 1, "lower"), ...)))
    assert main([command, *[str(path)] * (1 + (command == "compare"))]) == 2
    assert "`lower` - at `$.coefficients[1]`" in capsys.readouterr().err


@pytest.mark.parametrize("command", ["tables", "compare", "predict"])
def test_command_rejects_an_edited_coefficient(document, tmp_path, capsys, command):
    path, rows, output = (str(tmp_path / name) for name in ("fit.json", "rows.parquet", "out.csv"))
    Fit(damage_document(document, ("coefficients", 1, "estimate"), 0.5)).save(path)
    create_policies(20).to_parquet(rows)
    options = {"tables": [], "compare": [path], "predict": [rows, "--output", output]}
    assert main([command, path, *options[command]]) == 1
    captured = capsys.readouterr()
    assert "FAILED verification" in captured.err and not captured.out
    assert not (tmp_path / "out.csv").exists()
