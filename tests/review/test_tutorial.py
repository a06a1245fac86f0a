"""Runs the commands and the Python code of docs/tutorial.md as they are printed."""

import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import statsmodels.api as sm
import statsmodels.formula.api as smf

from fewround import Fit
from fewround.cluster.local import stop_cluster
from tests.support.cluster import create_environment

TUTORIAL = Path(__file__).parents[2] / "docs" / "tutorial.md"


def run_code_blocks(language, command, directory):
    blocks = re.findall(rf"^```{language}\n(.*?)^```", TUTORIAL.read_text(), re.M | re.S)
    path = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]])
    process = subprocess.run(
        [*command, "".join(blocks)],
        cwd=directory,
        env=create_environment() | {"PATH": path},
        capture_output=True,
        text=True,
    )
    assert process.returncode == 0, process.stderr
    return process.stdout


def test_tutorial(tmp_path):
    try:
        output = run_code_blocks("sh", ["bash", "-euc"], tmp_path)
    finally:
        if (tmp_path / "state").exists():
            stop_cluster(tmp_path / "state")
    assert "risk_premium" in run_code_blocks("python", [sys.executable, "-c"], tmp_path)
    for name in ("bonus_class", "annual_mileage"):
        table = re.search(rf"^{name} +Rows.*?\n(.*?)\n\n", output, re.M | re.S)[1]
        ratios = [float(line.split()[-1]) for line in table.splitlines()]
        assert np.corrcoef(ratios, range(len(ratios)))[0, 1] > 0.8
    assert re.search(r"^annual_mileage .* added$", output, re.M)
    assert "is verified" in output
    assert "Deviance test: the second fit" in output
    assert "Filter: hash(policy_id) % 5 == 0 (excludes" in output
    assert abs(Fit.load(tmp_path / "premium.json").result.actual_over_expected - 1) < 0.01
    for name in ("frequency.html", "severity.html"):
        assert "Gini" in (tmp_path / name).read_text()
    assert "C(bonus_class)" in set(pd.read_csv(tmp_path / "frequency.csv").table)

    pooled = pd.concat(map(pd.read_parquet, tmp_path.glob("data/*/claims/*")))
    claims = pooled[pooled.claim_count > 0]
    severity = smf.glm(
        "I(claim_amount / claim_count) ~ C(cover) + C(vehicle_group) + np.log(vehicle_value)",
        claims,
        family=sm.families.Gamma(sm.families.links.Log()),
        var_weights=claims.claim_count,
    ).fit()
    scores = pd.read_parquet(tmp_path / "scores.parquet")
    np.testing.assert_allclose(scores.expected_cost, severity.predict(scores), rtol=1e-3)
    assert abs(scores.expected_claims.sum() / scores.claim_count.sum() - 1) < 0.04
