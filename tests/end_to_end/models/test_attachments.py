"""Tables and components on a real cluster: commands, HTTP, nights, restarts and a new leader."""

import io
import json
from functools import partial
from urllib.request import Request, urlopen

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import Fit
from fewround.client.errors import ClientError
from tests.support.cluster import run_cluster, wait_until
from tests.support.manual import check_examples
from tests.support.zoned_policies import (
    ZONE_TERMS,
    ZONED_FORMULA,
    assert_same_estimates,
    create_policies,
    create_zones,
    fit_pooled_zones,
)

ZONES = create_zones(150_000)  # its attachment has several chunks
NIGHTS = [create_policies(ZONES, count, seed) for seed, count in enumerate((20_000, 500), 1)]
MODEL = f"""formula = "{ZONED_FORMULA}"
exposure = "years"

[terms]
zone = "{ZONE_TERMS["zone"]}"

[tables]
zones = "zones.csv"
"""


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("attachments")
    for index, worker in enumerate(("north", "south")):
        for dataset in ("policies", "nights", "held"):
            (path := directory / "data" / worker / dataset).mkdir(parents=True)
            NIGHTS[0][index::2].to_parquet(path / f"{index}.parquet")
    ZONES.to_csv(directory / "zones.csv", index=False)
    (directory / "model.toml").write_text(MODEL)
    return directory


@pytest.fixture(scope="module")
def cluster(directory):
    with run_cluster(directory / "data", directory / "state") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def fit_path(cluster, directory):
    path = directory / "fit.json"
    cluster.run_command("fit", "policies", "--model", directory / "model.toml", "--output", path)
    return path


def test_saved_fit_needs_no_file(cluster, fit_path, tmp_path):
    pooled = fit_pooled_zones(NIGHTS[0], ZONES)[0]
    assert_same_estimates(Fit.load(fit_path), pooled)
    assert "is verified" in cluster.run_command("verify", fit_path, "--recompute").stdout
    cluster.run_command("report", fit_path, "--output", tmp_path / "report.html")
    assert "150,000 keys" in (tmp_path / "report.html").read_text()
    NIGHTS[0].to_csv(tmp_path / "rows.csv", index=False)
    cluster.run_command("predict", fit_path, tmp_path / "rows.csv", "--output", tmp_path / "p.csv")
    np.testing.assert_allclose(pd.read_csv(tmp_path / "p.csv").prediction, pooled.mu, rtol=1e-3)


def test_workers_score_with_a_table(cluster, fit_path, directory):
    fit, where = Fit.load(fit_path), "lookup(postcode, zones.zone) == 'B'"
    cluster.client.predict(fit, dataset="policies", output_dataset="prices", where=where)
    scored = pd.concat(map(pd.read_parquet, directory.glob("state/output/*/prices/*.parquet")))
    assert set(scored.id) == set(NIGHTS[0].merge(ZONES).query("zone == 'B'").id)
    np.testing.assert_allclose(scored.prediction, fit.predict(scored), rtol=1e-12)


def test_worker_downloads_a_table_once(cluster, fit_path, directory):
    def count_downloads():
        return cluster.get_node("north").log_path.read_text().count("attachment_downloaded")

    count = count_downloads()
    arguments = "--model", directory / "model.toml", "--where", "age > 30"
    result = cluster.run_json("fit", "policies", *arguments)
    assert count_downloads() == count > 0
    assert result["manifest"]["diagnostics"]["network_bytes"] < 200_000


def test_request_may_have_columns_and_job_ids(cluster, fit_path):
    zones = ZONES.assign(loading=1.0)
    model = {"formula": ZONED_FORMULA, "exposure": "years", "terms": ZONE_TERMS}
    model["tables"] = {"zones": zones.to_dict("list")}
    job_id = cluster.client.submit({"dataset": "policies", "model": model})["job_id"]
    pooled = fit_pooled_zones(NIGHTS[0], zones)[0]
    assert_same_estimates(Fit(cluster.client.wait(job_id)), pooled)
    fit = cluster.client.fit(
        "policies", "I(predict(m)) ~ 1", exposure="years", models={"m": job_id}
    )
    assert np.exp(fit.params.item()) == pytest.approx(pooled.mu.sum() / NIGHTS[0].years.sum(), 1e-3)
    with pytest.raises(ClientError, match="There is no job"):
        cluster.client.fit("policies", "claims ~ predict(m)", models={"m": "0" * 16})


def test_edited_result_is_no_component(cluster, fit_path):
    document = json.loads(fit_path.read_text())
    model = {"formula": "claims ~ offset(log(predict(m)))", "models": {"m": document}}
    job_id = cluster.client.submit({"dataset": "policies", "model": model})["job_id"]
    assert Fit(cluster.client.wait(job_id)).params.item() == pytest.approx(0, abs=1e-3)
    document["coefficients"][0]["estimate"] += 1
    with pytest.raises(ClientError, match=r"Cannot use the model 'm'. .* edited or damaged"):
        cluster.client.submit({"dataset": "policies", "model": model})
    with pytest.raises(ClientError, match="writes the original again"):
        fewround.fit(NIGHTS[0], **model)


def test_registered_models_are_refitted_after_restarts(cluster, fit_path, directory, tmp_path):
    creation = "model", "create", "--dataset", "nights", "--max-rate-change", "none"
    for _ in range(2):  # a repetition changes nothing
        cluster.run_command(*creation, "zoned", "--model", directory / "model.toml")
    options = "--formula", "claims ~ cover + offset(log(predict(m)))", "--models", f"m={fit_path}"
    cluster.run_command(*creation, "combined", *options)
    assert "table zones: 150,000 keys" in cluster.run_command("model", "show", "zoned").stdout
    run_words = "run", "nights", "--snapshot", "latest", "--output-dir"
    cluster.run_command(*run_words, tmp_path / "first")
    NIGHTS[1].to_parquet(directory / "data" / "north" / "nights" / "later.parquet")
    cluster.restart("coordinator-1", "north", "south")
    cluster.recover()
    cluster.client.commit_dataset("nights")
    cluster.run_command(*run_words, tmp_path / "second")
    zoned, combined = (next(tmp_path.glob(f"second/{x}/*.json")) for x in ("zoned", "combined"))
    rows = pd.concat(NIGHTS, ignore_index=True)
    assert_same_estimates(Fit.load(zoned), fit_pooled_zones(rows, ZONES)[0])
    assert Fit.load(zoned).result.manifest.refit.basis  # it has used stored sums
    totals = rows.assign(offset=Fit.load(fit_path).predict(rows)).query("cover == 'basic'")
    ratio = np.exp(Fit.load(combined).params["Intercept"])
    assert ratio == pytest.approx(totals.claims.sum() / totals.offset.sum(), rel=1e-3)
    cluster.run_command("verify", combined, "--recompute")
    assert cluster.client.update_model("combined", where="age > 20")["version"] == 2
    ZONES.assign(loading=1.0).to_parquet(tmp_path / "zones.parquet")
    assert (
        cluster.client.update_model("zoned", tables={"zones": tmp_path / "zones.parquet"})[
            "version"
        ]
        == 2
    )


def write_published_fit(cluster, name, path):
    cluster.run_command("model", "show", name, "--output", path)
    return path


def get_previous_estimates(fit):
    return {shift.name: shift.previous for shift in fit.result.changes.shifts}


@pytest.mark.parametrize(
    "formula", [ZONED_FORMULA, "claims ~ zone * cover + lookup(postcode, zones.loading)"]
)
def test_coefficients_correspond_after_a_change_of_the_table(cluster, formula):
    fit_zones = partial(cluster.client.fit, "policies", formula, terms=ZONE_TERMS)
    first = fit_zones(tables={"zones": ZONES})
    other = ZONES.assign(zone=ZONES.zone.mask(ZONES.index < 300, "D"))
    second = fit_zones(tables={"zones": other}, previous=first)
    assert get_previous_estimates(second) == pytest.approx(first.params.to_dict())
    assert "The model differs from that of the previous fit in: table zones." in second.summary()
    changes = first.compare(second)["coefficients"]
    differences = {change["name"]: change["difference"] for change in changes}
    assert differences == pytest.approx((second.params - first.params).to_dict())


def test_coefficients_correspond_after_a_change_of_a_component(cluster, fit_path):
    fit_prediction = partial(cluster.client.fit, "policies", "claims ~ log(predict(m))")
    first = fit_prediction(models={"m": fit_path})
    other = cluster.client.fit("policies", "claims ~ age", exposure="years")
    second = fit_prediction(models={"m": other}, previous=first)
    assert get_previous_estimates(second) == pytest.approx(first.params.to_dict())
    assert second.result.changes.changed_options == ["model m"]


def test_redefined_term_has_no_previous_coefficient(cluster):
    fit_terms = partial(cluster.client.fit, "policies", "claims ~ band + x + cover")
    terms = {"band": "cut(age, [0, 40, 99], labels=['a', 'b'])", "x": "log(age)"}
    first = fit_terms(terms=terms)
    terms = {"band": terms["band"].replace("40", "45"), "x": "sqrt(age)"}
    second = fit_terms(terms=terms, previous=first)
    assert get_previous_estimates(second).keys() == {"Intercept", "cover[T.full]"}
    assert second.result.changes.changed_options == ["terms"]


def test_night_that_a_changed_table_holds_names_the_table(cluster, directory, tmp_path):
    terms = {"zone": "lookup(postcode, zones.zone, default='A')"}
    cluster.client.create_model(
        "held", "held", "claims ~ zone", terms=terms, tables={"zones": ZONES[100:]}
    )
    run_words = "run", "held", "--snapshot", "latest", "--output-dir", tmp_path
    cluster.run_command(*run_words)
    NIGHTS[1].to_parquet(directory / "data" / "north" / "held" / "later.parquet")
    cluster.client.commit_dataset("held")
    cluster.client.update_model("held", tables={"zones": ZONES.assign(zone=np.roll(ZONES.zone, 1))})
    outcome = cluster.run_command(*run_words, exit_code=3)
    text = outcome.stdout + outcome.stderr
    assert "previous fit in: table zones." in text
    assert "undo it with `fewround model update`" in text


@pytest.mark.parametrize(
    ("name", "term", "new_term"),
    [
        ("text", "lookup(postcode, zones.zone)", None),
        ("number", "lookup(postcode, zones.loading)", None),
        ("product", "lookup(postcode, zones.loading):age", None),
        ("offset", "age + offset(log(lookup(postcode, zones.loading)))", None),
        ("default", "lookup(postcode, zones.zone)", "lookup(postcode, zones.zone, default='A')"),
        ("inline", "lookup(age // 100, {0: 2}):age", "lookup(age // 100, {0: 2, 1: 1}):age"),
    ],
)
def test_limits_judge_a_night_after_a_missing_key_is_added(
    cluster, directory, name, term, new_term
):
    (path := directory / "data" / "north" / name).mkdir()
    NIGHTS[0].to_parquet(path / "first.parquet")
    cluster.client.create_dataset(name, 1)
    model = {"exposure": "years"} | ({} if name == "inline" else {"tables": {"zones": ZONES}})
    cluster.client.create_model(name, name, f"claims ~ {term}", **model)
    cluster.client.run_models(name, delivery_name="1")
    first = Fit.load(write_published_fit(cluster, name, path.parents[2] / "first.json"))
    added = ZONES[:1].assign(postcode=ZONES.postcode.max() + ZONES.postcode.iloc[0])
    row = NIGHTS[1][:1].assign(postcode=added.postcode.item(), age=100, years=1e-6, claims=0)
    pd.concat([NIGHTS[1], row]).to_parquet(path / "second.parquet", index=False)
    assert "add it" in cluster.run_command("run", name, "--name", "2", exit_code=3).stderr
    if new_term:
        cluster.client.update_model(name, formula=f"claims ~ {new_term}")
    else:
        cluster.client.update_model(name, tables={"zones": pd.concat([ZONES, added])})
    cluster.client.run_models(name, delivery_name="2")
    second = Fit.load(write_published_fit(cluster, name, path.parents[2] / "second.json"))
    changes = second.result.changes
    assert [limit.status for limit in changes.limits] == ["passed"] * 3
    assert changes.new_blocks.expected == pytest.approx(first.predict(NIGHTS[1]).sum(), rel=1e-5)
    assert changes.levels == []


def test_added_key_does_not_hide_a_change_of_the_other_keys(cluster, directory):
    (path := directory / "data" / "north" / "rolled").mkdir()
    NIGHTS[0].to_parquet(path / "first.parquet")
    cluster.client.create_dataset("rolled", 1)
    cluster.client.commit_dataset("rolled")
    fit_zones = partial(cluster.client.fit, "rolled", "claims ~ zone", terms=ZONE_TERMS)
    first = fit_zones(tables={"zones": ZONES[ZONES.postcode.isin(NIGHTS[0].postcode)]})
    NIGHTS[1].to_parquet(path / "second.parquet")
    cluster.client.commit_dataset("rolled")
    rolled = ZONES.assign(zone=np.roll(ZONES.zone, 1))
    second = fit_zones(tables={"zones": rolled}, previous=first)
    before, after = first.predict(NIGHTS[0]), second.predict(NIGHTS[0])
    expected = np.sqrt(np.average(np.log(after / before) ** 2, weights=after))
    assert second.result.changes.limits[1].value == pytest.approx(expected, rel=0.05)


def test_result_of_another_dataset_or_response_is_not_imported(cluster, fit_path, tmp_path):
    (tmp_path / "2030-01-31.json").write_bytes(fit_path.read_bytes())
    for name, dataset, formula in [("a", "held", "claims ~ age"), ("b", "policies", "amount ~ 1")]:
        cluster.client.create_model(name, dataset, formula)
        outcome = cluster.run_command("model", "import", name, tmp_path, exit_code=None)
        assert outcome.returncode and "predicts claims in dataset 'policies'" in outcome.stderr
        assert cluster.client.get_model(name)["latest"] is None
    assert len(cluster.client.import_nights("a", tmp_path, allow_other_model=True)) == 1
    cluster.client.update_model("b", formula="claims ~ cover")
    assert len(cluster.run_json("model", "import", "b", tmp_path)["results"]) == 1


def test_job_resumes_under_a_new_leader(cluster):
    zones = create_zones(150_000, seed=5)
    model = {"formula": ZONED_FORMULA, "exposure": "years", "terms": ZONE_TERMS}
    model["tables"] = {"zones": zones.to_dict("list")}
    cluster.pause("north")
    job_id = cluster.client.submit({"dataset": "policies", "snapshot": "latest", "model": model})[
        "job_id"
    ]
    wait_until(lambda: cluster.client.get_job(job_id)["status"] != "queued")
    cluster.restart("coordinator-1")
    cluster.recover()
    assert_same_estimates(Fit(cluster.client.wait(job_id)), fit_pooled_zones(NIGHTS[0], zones)[0])


def test_tables_of_two_fits_are_equal_through_each_interface(cluster, fit_path):
    frequency = Fit.load(fit_path)
    severity = cluster.client.fit("policies", "amount ~ cover", family="gamma", exposure="claims")
    text = cluster.run_command("tables", fit_path, severity.job_id).stdout
    url = f"{cluster.local.topology.coordinator_urls[0]}/v1/jobs/{frequency.job_id}/tables"
    headers = {"Authorization": f"Bearer {cluster.local.topology.client_token}"}
    with urlopen(Request(f"{url}?severity={severity.job_id}", headers=headers)) as response:
        assert response.read().decode("utf-8-sig").splitlines() == text.splitlines()
    relativities = pd.read_csv(io.StringIO(text), low_memory=False).set_index("table").relativity
    assert relativities["cover"].iloc[1] == pytest.approx(np.exp(severity.params.iloc[1]))


def test_manual_examples(tmp_path):
    check_examples(["combined-models.md"], tmp_path)
    rows = pd.read_parquet(tmp_path / "policies.parquet")
    prices = sum(
        Fit.load(tmp_path / f"{peril}.json").predict(rows)
        * Fit.load(tmp_path / f"{peril}-cost.json").predict(rows.assign(**{f"{peril}_claims": 1}))
        for peril in ("damage", "theft")
    )
    bands = pd.cut(rows.age, [17, 30, 60, np.inf])
    totals = Fit.load(tmp_path / "tariff.json").predict(rows).groupby(bands).sum()
    np.testing.assert_allclose(totals, prices.groupby(bands).sum(), rtol=1e-5)
