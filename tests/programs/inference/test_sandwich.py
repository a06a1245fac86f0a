"""Robust and clustered errors agree with R's sandwich 3.0.2, however the rows are split.

The figures are the roots of the diagonals of `sandwich(m)` and of
`vcovCL(m, cluster = policy, type = "HC0", cadjust = FALSE)`, for `glm` on `create_panel`.
"""

import re

import msgspec
import numpy as np
import pandas as pd
import pytest

import fewround
from fewround import Fit
from fewround.errors import RefusalError
from fewround.model import sketch
from fewround.passes.inference.cluster_sketch import SketchRequest
from fewround.passes.inference.sketch_buckets import SketchBuckets
from fewround.programs.inference import cluster_sketch
from fewround.protocol.aggregate import unpack_result
from fewround.protocol.results import FitResult, RecomputationResult
from fewround.results.rating_tables import list_rating_rows
from fewround.results.verification import measure_differences
from tests.support.combinations import refit_on_sources
from tests.support.comparisons import format_comparison
from tests.support.panels import create_panel, fit_panel, get_column, recompute_panel, split_panel
from tests.support.rows import compute_reply, create_source

BINOMIAL = {"response": "has_claim", "family": "binomial", "exposure": "exposure"}
CASES = {
    "poisson": (
        {"exposure": "exposure"},
        [0.0312816588, 0.024117918, 0.0255784484, 0.000492040762],
        [0.0566336594, 0.0432097746, 0.0446111606, 0.000887784176],
    ),
    "gamma": (
        {"response": "cost", "family": "gamma", "weights": "weight"},
        [0.0279460727, 0.021695512, 0.0219730773, 0.000430748392],
        [0.0497399982, 0.0388333044, 0.0387196273, 0.000760634049],
    ),
    "gaussian": (
        {"response": "cost", "family": "gaussian", "weights": "weight"},
        [0.0779870212, 0.0614148384, 0.0490944013, 0.00118201817],
        [0.139440512, 0.110681367, 0.086381733, 0.00210961647],
    ),
    "probit": (
        BINOMIAL | {"link": "probit", "weights": "weight"},
        [0.026734517, 0.0211321813, 0.0213717276, 0.000418895672],
        [0.0407749357, 0.0322108574, 0.0320446212, 0.000637218281],
    ),
}
LARGE_ERRORS = [0.0160037663, 0.0125963395, 0.0127741332, 0.000253042623]  # of 60,000 policies
PANEL = create_panel()
CLUSTERED = {"exposure": "exposure", "cluster": "policy", "tolerance": 1e-5}


@pytest.mark.parametrize("by", ["month", "claims", "area"])
@pytest.mark.parametrize("name", CASES)
def test_robust_errors_agree_with_r(name, by):
    settings, expected, _ = CASES[name]
    fit = fit_panel(split_panel(PANEL, by), covariance="robust", **settings)
    np.testing.assert_allclose(get_column(fit), expected, rtol=2e-3)
    age = fit["coefficients"][-1]
    assert fit["term_tests"][-1]["statistic"] == pytest.approx(age["statistic"] ** 2)
    assert "sketch_error" not in fit


@pytest.mark.parametrize("name", CASES)
def test_clustered_errors_of_one_small_worker_are_exact(name):
    settings, _, expected = CASES[name]
    fit = fit_panel(split_panel(PANEL, fractions=()), cluster="policy", **settings)
    np.testing.assert_allclose(get_column(fit), expected, rtol=2e-3)
    assert fit["sketch_error"] < 1e-6
    assert fit["model"]["covariance"] == "robust"


@pytest.mark.parametrize("fractions", [(0.3, 0.6), (0.0001, 0.001, 0.01, 0.5)])
@pytest.mark.parametrize("by", ["month", "claims", "policy"])
def test_small_workers_give_errors_within_the_stated_deviation(by, fractions):
    fit = fit_panel(split_panel(PANEL, by, fractions), **CLUSTERED)
    assert 0 < fit["sketch_error"] < 0.006
    np.testing.assert_allclose(get_column(fit), CASES["poisson"][2], rtol=3 * fit["sketch_error"])


@pytest.mark.parametrize("count", [2, 43, 60, 1000])
def test_errors_of_few_clusters_are_exact_on_any_split(count):
    frame = PANEL[: 6 * count + 500].assign(policy=lambda rows: rows.index % count)
    fit = fit_panel(split_panel(frame, "age", (0.002, 0.1, 0.5)), terms="age", **CLUSTERED)
    design = np.c_[np.ones(len(frame)), frame.age]
    means = frame.exposure.to_numpy() * np.exp(design @ get_column(fit, "estimate"))
    scores = pd.DataFrame(design * (frame.claims.to_numpy() - means)[:, None])
    root = scores.groupby(frame.policy).sum() @ np.linalg.inv(design.T @ (design * means[:, None]))
    assert fit["sketch_error"] == 0
    np.testing.assert_allclose(get_column(fit), np.linalg.norm(root, axis=0), rtol=2e-3)


def test_stated_deviation_is_that_of_repeated_sketches():
    errors, deviations = [], []
    for index in range(40):  # new names give the same clusters new buckets
        frame = PANEL.assign(policy=PANEL.policy + 10_000 * index)
        fit = fit_panel(split_panel(frame), **CLUSTERED)
        errors.append(get_column(fit) / CASES["poisson"][2] - 1)
        deviations.append(fit["sketch_error"])
    assert 0.6 < np.std(errors) / np.mean(deviations) < 1.25
    assert abs(np.mean(errors)) < np.mean(deviations) / 3


@pytest.mark.parametrize("seed", range(4))
def test_errors_of_120000_rows_on_seven_uneven_workers_are_within_one_percent(seed):
    frame = create_panel(20_000)
    frame = frame.assign(policy=frame.policy + 10**6 * seed, order=frame.index * 7919 % 1009)
    settings = CLUSTERED | {"terms": "C(area) * C(weight) + age"}
    exact = fit_panel(split_panel(frame, fractions=()), **settings)
    fit = fit_panel(split_panel(frame, "order", (0.01, 0.04, 0.1, 0.2, 0.35, 0.6)), **settings)
    assert fit["sketch_error"] < 0.002
    np.testing.assert_allclose(get_column(fit), get_column(exact), rtol=0.01)


def measure_level_errors(cluster_count, seed):
    """Return the relative errors of 100 levels, each with `cluster_count` residuals of ±1."""
    sizes = [cluster_count] * 100 + [2000]
    frame = pd.DataFrame({"level": np.repeat(range(101), sizes)})
    frame = frame.assign(policy=frame.index + 10**6 * seed, y=(-1.0) ** frame.index)
    sources = [create_source(frame[::2]), create_source(frame[1::2])]
    fit = fit_panel(sources, "y", "0 + C(level)", family="gaussian", cluster="policy")
    return get_column(fit) * np.sqrt(sizes) - 1


@pytest.mark.parametrize("cluster_count", [50, 70, 90])
def test_errors_of_levels_with_few_clusters_are_within_one_percent(cluster_count):
    errors = measure_level_errors(cluster_count, 0)
    assert np.abs(errors).max() < 0.01
    assert np.std(errors) == pytest.approx(0.002, rel=0.3)


@pytest.mark.parametrize(("cluster_count", "seed"), [(2, 43), (2, 0), (4, 0), (6, 0)])
def test_errors_of_levels_with_very_few_clusters_are_within_one_percent(cluster_count, seed):
    assert np.abs(measure_level_errors(cluster_count, seed)).max() < 0.01


def test_errors_of_10000_levels_with_three_clusters_are_within_one_percent():
    generator, errors = np.random.default_rng(0), []
    scores = np.repeat(np.eye(16), 3, axis=1)
    segment_count = sketch.TOTAL_BUCKET_COUNT // sketch.SEGMENT_BUCKET_COUNT
    for _ in range(625):
        buckets = SketchBuckets(16, segment_count, 1)
        buckets.add_scores(scores, generator.integers(2**63, size=48, dtype=np.uint64))
        sums = buckets.collect_sums()
        errors.append(np.sqrt(np.einsum("ij,ij->i", sums, sums) / (3 * segment_count)) - 1)
    assert np.abs(errors).max() < 0.01


@pytest.mark.parametrize("count", [2, 60, 1000, 1500, 30_000, 60_000])
def test_clusters_are_counted_across_workers(count):
    frame = create_panel(20_000)
    frame = frame.assign(policy=frame.index % count, weight=1)
    absent = frame[:500].assign(policy=-frame.index[:500], weight=0)
    fit = fit_panel(split_panel(pd.concat([frame, absent])), weights="weight", **CLUSTERED)
    assert fit["cluster_count"] == pytest.approx(count, rel=0 if count <= 1000 else 0.03)
    amount = f"has {'about ' * (count > 1000)}{fit['cluster_count']:,} clusters"
    assert amount in str(Fit(fit).summary())


def create_small_levels(cluster):
    """Level "one" is one row or cluster, and "two" is two. The others have many."""
    frame = PANEL[:6000]
    units = frame[cluster] if cluster else frame.index.to_series()
    first, second, third = units[frame.claims > 0].unique()[:3]
    labels = units.map({first: "one", second: "two", third: "two"})
    return frame.assign(area=labels.fillna(frame.area))


def list_withheld(fit):
    return [entry["name"] for entry in fit["coefficients"] if entry["standard_error"] is None]


@pytest.mark.parametrize("fractions", [(), (0.1, 0.5)])
@pytest.mark.parametrize("tolerance", [1e-5, 1])
@pytest.mark.parametrize("cluster", [None, "policy"])
@pytest.mark.parametrize("name", ["poisson", "gamma", "gaussian"])
def test_error_of_a_level_with_one_row_or_cluster_is_withheld(name, cluster, tolerance, fractions):
    settings = CASES[name][0] | {"covariance": "robust", "cluster": cluster, "tolerance": tolerance}
    sources = split_panel(create_small_levels(cluster), "month", fractions)
    fit = fit_panel(sources, **settings)
    assert list_withheld(fit) == ["C(area)[T.one]"]
    assert [test["p_value"] is None for test in fit["term_tests"]] == [False, True, False]
    recomputation = msgspec.convert(recompute_panel(sources, fit), RecomputationResult)
    differences = measure_differences(msgspec.convert(fit, FitResult), recomputation)
    assert differences["standard_error"] < 0.01 + 7 * fit.get("sketch_error", 0)


@pytest.mark.parametrize(
    ("terms", "kept"),
    [
        ("C(region) + exposure", ["exposure"]),
        ("C(region)", []),
        ("I(region == 3) + age", ["Intercept", "age"]),
        ("I(age * (region == 3)) + age", ["Intercept", "age"]),
        ("I(region % 2) + age", ["Intercept", "I(region % 2)", "age"]),
    ],
)
def test_any_direction_within_one_cluster_is_withheld(terms, kept):
    frame = PANEL.assign(region=PANEL.policy % 20)
    exact, fit = (
        fit_panel(split_panel(frame, "month", fractions), terms=terms, cluster="region")
        for fractions in [(), (0.01, 0.3, 0.6)]
    )
    is_kept = np.isin(get_column(fit, "name"), kept)
    assert list_withheld(fit) == list_withheld(exact) == list(get_column(fit, "name")[~is_kept])
    errors = [get_column(item)[is_kept].astype(float) for item in (fit, exact)]
    np.testing.assert_allclose(*errors, rtol=5e-3)


def test_small_robust_errors_of_many_rows_are_kept():
    frame = PANEL.assign(cost=PANEL.cost * np.where(PANEL.area == "B", 1e-4, 1))
    settings = {"response": "cost", "family": "gaussian", "covariance": "robust"}
    fit = fit_panel(split_panel(frame), terms="0 + C(area)", **settings)
    costs = frame.cost[frame.area == "B"]
    assert get_column(fit)[1] == pytest.approx(costs.std(ddof=0) / len(costs) ** 0.5)


def test_every_reader_shows_a_withheld_error():
    frame, name = create_small_levels("policy"), "C(area)[T.one]"
    first, second = (
        fewround.fit(rows, "claims ~ C(area) + age", cluster="policy")
        for rows in (frame, frame[:-600])
    )
    assert first.verify() == []
    for series in (first.bse, first.pvalues, first.conf_int()[0], first.cov_params()["age"]):
        assert list(series.index[series.isna()]) == [name]
    for text in (str(first.summary()), first.render_report()):
        assert f"no standard error for {name}" in text
    rows = list_rating_rows(first.result)
    assert [row["level_1"] for row in rows if row["lower"] is None] == ["A", "one"]
    shifts = first.compare(second)["coefficients"]
    assert [entry["name"] for entry in shifts if entry["shift"] is None] == [name]
    for text in (format_comparison(first.compare(second)), first.render_comparison(second)):
        assert not re.search(r"\b(nan|None)\b", text)
    refit = refit_on_sources(first, split_panel(frame))
    assert name not in [entry.name for entry in refit.result.changes.shifts]
    document = first.document | {"covariance": first.cov_params().fillna(0).to_numpy().tolist()}
    with pytest.raises(Exception, match="is missing"):
        Fit(document)


@pytest.mark.parametrize("policy_count", [5000, 200_000])
def test_sketch_has_one_answer_for_any_split(policy_count):
    frame = create_panel(policy_count)
    splits = [("policy", (0.2,)), ("month", (0.5,)), ("claims", (0.0001, 0.001, 0.01, 0.5))]
    first, *others = (fit_panel(split_panel(frame, *split), **CLUSTERED) for split in splits)
    assert first["sketch_error"] == pytest.approx(0.002, abs=1e-4)
    for other in others:
        np.testing.assert_allclose(get_column(other), get_column(first), rtol=5e-5)


@pytest.mark.parametrize("bucket_count", [2**17, 2**14])
@pytest.mark.parametrize("row_count", [360_000, 2**30])
def test_sketches_of_large_data_agree_with_r(monkeypatch, row_count, bucket_count):
    monkeypatch.setattr(cluster_sketch, "choose_bucket_count", lambda _: bucket_count)
    monkeypatch.setattr(
        cluster_sketch, "split_parameters", lambda _, *x: sketch.split_parameters(row_count, *x)
    )
    fit = fit_panel(split_panel(create_panel(60_000), "month", (0.001, 0.005, 0.5)), **CLUSTERED)
    assert fit["sketch_error"] < 0.002
    np.testing.assert_allclose(get_column(fit), LARGE_ERRORS, rtol=3 * fit["sketch_error"])


def test_reply_size_is_limited():
    for row_count in (10, 2**20, 2**22, 2**30, 2**36):
        for size in (1, 13, 60, 129, 513, 2000):
            bucket_count = sketch.choose_bucket_count(size)
            ranges = [range(*x) for x in sketch.split_parameters(row_count, size, bucket_count)]
            assert [index for item in ranges for index in item] == list(range(size))
            assert max(map(len, ranges)) * bucket_count <= (2**21 if row_count < 2**30 else 2**18)
            assert size * bucket_count <= 2**25


def test_replies_of_many_tasks_are_limited_together(monkeypatch):
    monkeypatch.setattr(sketch, "_EXCHANGE_VALUE_LIMIT", 2**20)
    sources, exchanges = split_panel(PANEL, fractions=(0.2, 0.4, 0.6)), []
    fit_panel(sources, exchanges=exchanges, **CLUSTERED)
    requests = [x.request for x in exchanges if isinstance(x.request, SketchRequest)]
    assert [len(sources) * x.create_result().buckets.size for x in requests] == [2**20] * 2


def compute_buckets(request, rows, secret=b"test"):
    source = create_source(rows)
    source.sketch_key = sketch.SketchKey(secret)
    return unpack_result(compute_reply(request, source), request.create_result()).buckets


@pytest.mark.parametrize("policy_count", [300, 5000], ids=["exact", "hashed"])
def test_reply_does_not_correlate_with_a_cluster_score_without_the_key(policy_count):
    frame, exchanges = create_panel(policy_count), []
    fit_panel(split_panel(frame), exchanges=exchanges, **CLUSTERED)
    (request,) = (e.request for e in exchanges if isinstance(e.request, SketchRequest))
    rows = frame[:60]  # a worker with ten clusters
    reply = compute_buckets(request, rows)[0]

    def estimate_scores(request, secret):
        """Regress `reply` on the clusters' directions under `secret`."""
        directions = [
            compute_buckets(request, policy_rows, secret)[0]
            for _, policy_rows in rows.groupby("policy")
        ]
        norms = np.linalg.norm(directions, axis=1)
        return np.linalg.lstsq(np.transpose(directions), reply)[0] * norms, norms

    np.testing.assert_allclose(*estimate_scores(request, b"test"))
    other_request = msgspec.structs.replace(request, estimate=request.estimate + 1e-12)
    noise = np.linalg.norm(reply) / len(reply) ** 0.5
    for arguments in [(request, b"other"), (request, b""), (other_request, b"test")]:
        assert np.abs(estimate_scores(*arguments)[0]).max() < 4 * noise
    assert np.mean((reply / noise) ** 4) == pytest.approx(3, abs=0.5)  # no bucket stands out


def test_reply_of_one_cluster_exposes_its_score_on_another_worker():
    """This is the privacy limit that docs/covariance.md states."""
    exchanges = []
    fit_panel(split_panel(PANEL), exchanges=exchanges, **CLUSTERED)
    (request,) = (e.request for e in exchanges if isinstance(e.request, SketchRequest))
    small, large, own = (
        compute_buckets(request, x)[0] for x in (PANEL[:1], PANEL[1:60], PANEL[1:6])
    )
    assert abs(small @ large) / np.linalg.norm(small) == pytest.approx(np.linalg.norm(own), 0.05)


def test_cluster_labels_match_across_types_and_a_filter_applies():
    sources = [create_source(PANEL[::2]), create_source(PANEL[1::2].astype({"policy": float}))]
    fit = fit_panel(sources, **CLUSTERED)
    np.testing.assert_allclose(get_column(fit), CASES["poisson"][2], rtol=3 * fit["sketch_error"])
    frame = PANEL.assign(policy=PANEL.policy.astype(str), keep=1)
    frame = frame.merge(frame[:50].assign(policy=None, keep=0), how="outer")
    fit = fit_panel([create_source(frame)], where="keep == 1", **CLUSTERED)
    np.testing.assert_allclose(get_column(fit), CASES["poisson"][2], rtol=2e-3)


def test_a_term_with_more_parameters_than_clusters_has_no_test():
    fit = fit_panel(split_panel(PANEL), terms="C(month) + age", cluster="area")
    assert [test["p_value"] is None for test in fit["term_tests"]][-2:] == [True, False]


@pytest.mark.parametrize(
    ("frame", "settings", "message"),
    [
        (PANEL, {"cluster": "polcy"}, "Did you mean 'policy'"),
        (PANEL.assign(policy=PANEL.policy.where(PANEL.index > 0)), {}, "has nulls"),
        (PANEL.assign(policy=1), {}, "has one value"),
        (PANEL, {"covariance": "model"}, "Omit the covariance"),
    ],
)
def test_invalid_clusters_are_refused(frame, settings, message):
    with pytest.raises(RefusalError, match=message):
        fit_panel(split_panel(frame), **CLUSTERED | settings)


@pytest.mark.parametrize(
    ("settings", "limit"), [({"covariance": "robust"}, 0.002), ({"cluster": "policy"}, 0.03)]
)
def test_recomputation_has_the_chosen_covariance(settings, limit):
    sources = split_panel(PANEL)
    fit = fit_panel(sources, exposure="exposure", **settings)
    recomputation = msgspec.convert(recompute_panel(sources, fit), RecomputationResult)
    differences = measure_differences(msgspec.convert(fit, FitResult), recomputation)
    assert differences["standard_error"] < limit
    assert differences["drift"] <= fit["manifest"]["diagnostics"]["drift_bound"]


@pytest.mark.parametrize("settings", [{"covariance": "robust"}, {"cluster": "policy"}])
def test_splines_and_interactions_agree_with_the_dense_formulas(settings):
    sources = split_panel(PANEL, fractions=())
    terms = "C(area) * C(weight) + bs(age, df=5) + bs(exposure, df=3):C(area) + month:C(area)"
    fit = fit_panel(sources, terms=terms, tolerance=1e-5, **settings)
    np.testing.assert_allclose(get_column(fit), get_column(recompute_panel(sources, fit)), 3e-3)


@pytest.mark.parametrize("seed", range(8))
def test_robust_variance_of_a_constant_level_is_not_negative(seed):
    generator = np.random.default_rng(seed)
    frame = pd.DataFrame({"cover": generator.integers(0, 4, 3000)})
    frame["amount"] = np.where(frame.cover, generator.gamma(2, 400, len(frame)), 150.0)
    fit = fewround.fit(frame, "amount ~ C(cover)", family="gaussian", covariance="robust")
    expected = frame.groupby("cover").amount.sem(ddof=0)
    np.testing.assert_allclose(fit.bse, expected, rtol=1e-6, atol=1e-4)
