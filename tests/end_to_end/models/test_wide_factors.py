"""Wide factors on a real cluster: the manual's example, and the nights of a registered model."""

import numpy as np
import pandas as pd

from fewround import Fit
from tests.support.cluster import run_cluster
from tests.support.manual import check_examples
from tests.support.wide_models import (
    VEHICLE,
    check_against_pooled_fit,
    create_territory,
    list_grid_pairs,
)


def test_manual_example_scores_a_postcode_without_rows(tmp_path):
    check_examples(["wide-factors.md"], tmp_path)
    fit = Fit.load(tmp_path / "fit.json")
    assert "place[10000]" not in fit.params
    neighbours = fit.params[["area[10001]", "area[10050]"]]
    assert abs(fit.params["area[10000]"] - neighbours.mean()) < 1e-4
    assert "Complete and verified" in (tmp_path / "report.html").read_text()
    assert (pd.read_csv(tmp_path / "tables.csv").table == "area").sum() == 2500


def test_registered_model_is_refitted_each_night(tmp_path):
    nights = [create_territory(count, 46, 300, seed=count) for count in (200_000, 4000)]
    nights[1].loc[:2, ["postcode", "district"]] = "Q00000", 0
    for index, worker in enumerate(("north", "south")):
        (tmp_path / "data" / worker / "policies").mkdir(parents=True)
        nights[0][index::2].to_parquet(tmp_path / "data" / worker / "policies" / f"{index}.parquet")
    pd.DataFrame(list_grid_pairs(46)).to_csv(tmp_path / "pairs.csv", index=False)
    territory = "C(postcode, credibility=auto, within=[district]) + mrf(postcode, graph=grid)"
    options = ["--dataset", "policies", "--exposure", "exposure", "--formula"]
    options += [f"claims ~ fuel + age + {territory} + {VEHICLE}"]
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        cluster.run_command(
            "model", "create", "frequency", *options, "--graphs", f"grid={tmp_path}/pairs.csv"
        )
        assert "graph grid: 4,140 pairs" in cluster.run_command("model", "show", "frequency").stdout
        run_words = ["run", "policies", "--snapshot", "latest", "--output-dir"]
        cluster.run_command(*run_words, tmp_path / "first")
        nights[1].to_parquet(tmp_path / "data" / "north" / "policies" / "later.parquet")
        cluster.client.commit_dataset("policies")
        cluster.run_command(*run_words, tmp_path / "second")
        paths = [next((tmp_path / name).glob("frequency/*.json")) for name in ("first", "second")]
        cluster.run_command("verify", paths[1], "--recompute")
        for words in (["compare", *paths], ["evaluate", paths[1]]):
            output = cluster.run_command(*words).stdout
            assert "more rows, which --json lists" in output
            assert len(output.splitlines()) < 700
        cluster.run_command(
            "predict",
            paths[1],
            tmp_path / "data/north/policies/later.parquet",
            "--output",
            tmp_path / "scored.parquet",
        )
    first, second = map(Fit.load, paths)
    assert second.result.manifest.refit.job_id == first.job_id
    pooled = check_against_pooled_fit(second, pd.concat(nights))
    scored = pd.read_parquet(tmp_path / "scored.parquet")
    np.testing.assert_allclose(scored.prediction, pooled.means[-4000:], rtol=1e-3)


def test_frozen_nights_read_only_their_new_files(tmp_path):
    directory = tmp_path / "data" / "north" / "policies"
    directory.mkdir(parents=True)
    create_territory(200_000, 46, 300).to_parquet(directory / "first.parquet")
    formula, fits = "claims ~ fuel + age + C(postcode, credibility=auto)", []
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        options = ["--dataset", "policies", "--formula", formula, "--frozen-refits", "3"]
        cluster.run_command("model", "create", "frequency", *options)
        for night in range(5):
            if night:
                create_territory(800, 46, 300, seed=night).to_parquet(
                    directory / f"{night}.parquet"
                )
                cluster.client.commit_dataset("policies")
            output = tmp_path / f"night-{night}"
            cluster.run_command("run", "policies", "--snapshot", "latest", "--output-dir", output)
            path = next(output.glob("frequency/*.json"))
            cluster.run_command("verify", path, "--recompute")
            fits.append(Fit.load(path))
    frozen = [fit.result.wide.frozen for fit in fits]
    assert [item and item.refit_count for item in frozen] == [None, 1, 2, 3, None]
    assert fits[3].result.manifest.rounds[-1].read_row_count <= 2400
    assert f"frozen at those of job {fits[0].job_id}" in fits[3].render_report()
