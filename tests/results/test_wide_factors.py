"""Predictions, tables, comparisons, evaluations and reports of a fit with wide factors."""

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import Fit, RefusalError
from fewround.client.graphs import read_pair_file
from tests.support.combinations import refit_on_sources
from tests.support.rows import create_source
from tests.support.wide_models import (
    POSTCODE,
    VEHICLE,
    check_against_pooled_fit,
    create_territory,
)

ROWS = create_territory(200_000, 50, 400, skew=0.3)
NESTED = "C(postcode, credibility=auto, within=[district])"


@pytest.fixture(scope="module")
def fit():
    formula = f"claims ~ fuel + s(age, k=5) + {NESTED} + {VEHICLE}"
    return fewround.fit(ROWS, formula, exposure="exposure", holdout="policy % 10 == 0")


def test_saved_fit_scores_an_unseen_postcode_by_its_district(fit, tmp_path):
    fit.save(tmp_path / "fit.json")
    loaded, rows = Fit.load(tmp_path / "fit.json"), ROWS[:5]
    assert loaded.verify() == []
    effects = fit.params[[f"{NESTED}[{label}]" for label in rows.postcode]].to_numpy()
    unseen = loaded.predict(rows.assign(postcode="new"))
    assert list(fit.predict(rows) / unseen) == pytest.approx(list(np.exp(effects)))


def test_summary_and_covariance_have_the_dense_coefficients(fit):
    assert list(fit.cov_params().index) == list(fit.params.index[:6])
    assert np.sqrt(np.diag(fit.cov_params())) == pytest.approx(list(fit.bse[:6]))
    assert len(fit.summary().splitlines()) < 50
    assert "Wide factor with rows in 2,500 levels" in fit.summary()
    assert "standard errors are estimates" in fit.summary()


def test_tables_have_each_level_with_its_error(fit):
    for per_value in (False, True):
        tables = fit.get_rating_tables(per_value=per_value)
        table = tables[tables.table == NESTED]
        assert list(table.estimate) == pytest.approx(list(fit.params.filter(like="postcode")))
        assert list(table.standard_error) == pytest.approx(list(fit.bse.filter(like="postcode")))


def test_evaluation_and_description_have_each_level(fit):
    held_out = ROWS[ROWS.policy % 10 == 0].assign(expected=fit.predict)
    evaluation = fewround.evaluate(fit, ROWS)
    assert evaluation["deviance"] == pytest.approx(fit.result.holdout.deviance)
    table = next(item for item in evaluation["tables"] if item["name"] == NESTED)
    totals = held_out.groupby("postcode").expected.sum()
    assert {item["label"]: item["expected"] for item in table["groups"]} == pytest.approx(
        dict(totals)
    )
    described = fewround.describe(ROWS, "postcode", response="claims").tables["postcode"]
    assert list(described.response) == list(ROWS.groupby("postcode").claims.sum())
    small = fewround.fit(ROWS, "claims ~ fuel")
    assert len(fewround.evaluate(small, ROWS, by="postcode")["tables"][-1]["groups"]) == 2500


def test_report_lists_each_level_as_text(fit):
    rows = ROWS.assign(postcode=ROWS.postcode.replace("P00001", "<b>P"))
    marked = fewround.fit(rows, f"claims ~ {POSTCODE}", exposure="exposure")
    page = marked.render_report(fewround.evaluate(marked, rows))
    assert "<td>&lt;b&gt;P<td>" in page
    assert "<b>" not in page
    assert all(f"<td>P{index:05d}<td>" in page for index in range(2, 2500, 83))
    assert "Percentile of exposure" in page
    assert len(page) < 500_000
    assert "standard errors are estimates" in fit.render_report()


def test_comparison_has_each_level(fit):
    other = fewround.fit(ROWS, fit.result.model.formula, exposure="exposure", start=fit)
    changes = {entry["name"]: entry for entry in fit.compare(other)["coefficients"]}
    name = f"{NESTED}[P00042]"
    assert changes[name]["shift"] == pytest.approx(
        (other.params - fit.params)[name] / fit.bse[name]
    )
    assert len(fit.render_comparison(other)) < 300_000


def test_pure_premium_and_impact_multiply_wide_fits():
    frequency = fewround.fit(ROWS, f"claims ~ fuel + {POSTCODE}", exposure="exposure")
    options = {"family": "gamma", "weights": "claims", "where": "claims > 0"}
    severity = fewround.fit(ROWS, f"I(loss / claims) ~ age + {POSTCODE}", **options)
    evaluation = fewround.evaluate(frequency, ROWS, severity=severity)
    assert evaluation["expected"] == pytest.approx(frequency.predict(ROWS) @ severity.predict(ROWS))
    baseline = fewround.fit(ROWS, "claims ~ fuel", exposure="exposure")
    impact = fewround.evaluate(frequency, ROWS, baseline=baseline)
    assert impact["impact"]["change"] == pytest.approx(0, abs=1e-4)
    assert len(frequency.render_report(impact)) < 700_000


def test_refit_adds_and_drops_levels():
    formula = f"claims ~ fuel + age + {NESTED} + {VEHICLE}"
    first = fewround.fit(ROWS, formula, exposure="exposure")
    night = create_territory(4000, 50, 400, skew=0.3, seed=1)
    night.loc[night.postcode == night.postcode[0], "postcode"] = "P99999"
    kept = ROWS[ROWS.postcode != "P00003"]
    night = night[night.postcode != "P00003"]
    refit = refit_on_sources(first, [create_source(kept), create_source(night)])
    check_against_pooled_fit(refit, pd.concat([kept, night]))
    changes = refit.result.changes
    assert {(entry.level, entry.change) for entry in changes.levels} == {
        ("P99999", "added"),
        ("P00003", "removed"),
    }
    assert abs(changes.rate_change) < 0.01
    assert 0 < abs(changes.shifts[0].shift) < 5


@pytest.mark.parametrize(
    "content",
    [
        b"1,2\n2,3\n",
        b"\xef\xbb\xbffrom,to\r\n1,2\r\n\r\n2,3",
        b'"a";"b"\n"1"; "2"\n2 ;3\n;\n',
        b"a,b,\n1,2,\n2,3,\n",
        b"a\tb\r1\t2\r2\t3\r",
    ],
)
def test_variants_of_a_graph_file_have_the_same_pairs(tmp_path, content):
    (tmp_path / "pairs.csv").write_bytes(content)
    assert read_pair_file(str(tmp_path / "pairs.csv")) == [["1", "2"], ["2", "3"]]


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"", "no pair"),
        (b"1,2\n1,2,3\n", "in line 2"),
        (b"1,2\n3,\n", "line 2"),
        (b"\xff", "UTF-8"),
    ],
)
def test_bad_graph_file_is_refused(tmp_path, content, message):
    (tmp_path / "pairs.csv").write_bytes(content)
    with pytest.raises(RefusalError, match=message):
        fewround.fit(ROWS, "claims ~ mrf(vehicle, graph=g)", graphs={"g": tmp_path / "pairs.csv"})


@pytest.mark.parametrize(
    ("label", "message"),
    [("NA", "stands for null"), ("\\N", "stands for null"), ("12", "both '12' and '012'")],
)
def test_graph_with_a_damaged_label_is_refused(label, message):
    rows = ROWS.assign(area=ROWS.vehicle.map("{:03d}".format))
    pairs = [(f"{index:03d}", f"{index + 1:03d}") for index in range(400)] + [("007", label)]
    with pytest.raises(RefusalError, match=message):
        fewround.fit(rows, "claims ~ mrf(area, graph=g)", graphs={"g": pairs})


def test_graph_files_of_each_format_have_the_same_pairs(tmp_path):
    pairs = pd.DataFrame({"first": ["01", "02"], "second": ["02", "03"]})
    pairs.to_csv(tmp_path / "pairs.csv.gz", index=False)
    pairs.to_parquet(tmp_path / "pairs.parquet")
    (tmp_path / "joined.csv").write_text("sep=;\na;b\n01;02\n\ufeffa;b\n02;03\n")
    for name in ("pairs.csv.gz", "pairs.parquet", "joined.csv"):
        assert read_pair_file(str(tmp_path / name)) == [["01", "02"], ["02", "03"]]


def test_comparison_lists_each_term_of_a_bym_model():
    terms = {"own": "C(vehicle, credibility=50)", "area": "mrf(vehicle, graph=g, strength=20)"}
    graphs = {"g": [(index, index + 1) for index in range(399)]}
    first, second = (
        fewround.fit(rows, "claims ~ own + area", terms=terms, graphs=graphs)
        for rows in (ROWS[::2], ROWS[1::2])
    )
    shifts = {item["name"]: item["shift"] for item in first.compare(second)["coefficients"]}
    assert shifts == pytest.approx(dict((second.params - first.params) / first.bse))


def test_graph_frame_with_a_null_is_refused():
    pairs = pd.DataFrame({"first": [1, 2], "second": [2, None]})
    with pytest.raises(RefusalError, match="null label"):
        fewround.fit(ROWS, "claims ~ mrf(vehicle, graph=g)", graphs={"g": pairs})


def test_level_without_rows_is_named_like_the_floats_of_its_column():
    rows, pairs = ROWS.astype({"vehicle": float}), [(index, index + 1) for index in range(400)]
    fit = fewround.fit(rows, "claims ~ mrf(vehicle, graph=g)", graphs={"g": pairs})
    assert [name[-7:] for name in fit.params.index[-2:]] == ["[399.0]", "[400.0]"]


def test_graph_of_numbers_is_the_same_from_a_file_and_a_frame(tmp_path):
    pairs = pd.DataFrame({"first": range(399), "second": range(1, 400)})
    pairs.to_csv(tmp_path / "pairs.csv", index=False)
    first, second = (
        fewround.fit(ROWS, "claims ~ mrf(vehicle, graph=g)", graphs={"g": source})
        for source in (pairs, tmp_path / "pairs.csv")
    )
    assert list(first.params) == list(second.params)
    assert "graph g: 399 pairs" in first.summary()
