"""Verification, comparison, evaluation and reports on a real cluster: CLI, Python and HTTP."""

import copy
import itertools
import json
import math
import re
import urllib.error
import urllib.request

import msgspec
import pytest

from fewround import ClientError, Fit, RefusalError
from fewround.protocol.specification import ModelSpecification
from tests.support.cluster import run_cluster, run_command
from tests.support.fits import create_policies, fit_statsmodels

TERMS = "C(area) + fuel + age"
# Block 2 has no rows, so nothing depends on it.
CHECKED_PATH = (
    "job_id|row_count|(model|coefficients|covariance).*|manifest/("
    r"dataset|snapshot|\w+_row_count|blocks/[01](/row_count|/workers.*)?"
    r"|rounds/\d+(/token|/row_count|/estimate.*|/contributions/\d+(/token|/blocks/0)?)?"
    "|diagnostics/(round_count|drift_bound))"
)


def write_block(root, worker, dataset, name, frame):
    (root / worker / dataset).mkdir(parents=True, exist_ok=True)
    frame.to_parquet(root / worker / dataset / name, index=False)


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    """Return a cluster, and a fit on each of two snapshots. The second restates and adds a file."""
    root, policies = tmp_path_factory.mktemp("data"), create_policies()
    write_block(root, "north", "policies", "a.parquet", policies[:2000])
    write_block(root, "north", "policies", "empty.parquet", policies[:0])
    write_block(root, "south", "policies", "b.parquet", policies[2000:])
    for worker, seed in (("north", 1), ("south", 2)):
        holdout = create_policies(500, seed).eval("linear = 2 * age + 1")
        write_block(root, worker, "holdout", f"{worker}.parquet", holdout)
    with run_cluster(root, tmp_path_factory.mktemp("state")) as cluster:
        first = cluster.client.fit("policies", f"claims ~ {TERMS}", exposure="exposure")
        write_block(root, "north", "policies", "a.parquet", policies[:1900])
        write_block(root, "south", "policies", "c.parquet", create_policies(3000, seed=3))
        cluster.client.commit_dataset(
            "policies", remove=["a.parquet"], expect_rows=len(policies) + 2900
        )
        second = cluster.client.fit("policies", f"claims ~ {TERMS}", exposure="exposure")
        write_block(root, "south", "policies", "old.parquet", policies[:2000])  # keeps it reachable
        yield cluster, first, second


def get_route(cluster, path):
    configuration = json.loads(cluster.configuration_path.read_text())
    request = urllib.request.Request(
        f"{configuration['coordinators'][0]}/v1/jobs/{path}",
        headers={"Authorization": f"Bearer {configuration['token']}"},
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return response.read().decode()


def write_document(path, document):
    path.write_text(json.dumps(document, indent=1, sort_keys=True))
    return path


def test_verify_offline_and_by_recomputation(deployment, tmp_path):
    cluster, first, _ = deployment
    path = write_document(tmp_path / "fit.json", first.document)
    assert "12,000 rows in 3 blocks contributed exactly once" in run_command("verify", path).stdout
    outcome = cluster.run_json("verify", path, "--recompute")
    assert outcome["problems"] == []
    assert outcome["differences"]["drift"] < 0.01
    recomputation = cluster.client.recompute(first.job_id)
    assert first.verify(recomputation) == []
    route = f"{first.job_id}/verification?recomputation={recomputation['job_id']}"
    assert json.loads(get_route(cluster, route)) == {"problems": []}
    path.write_text(path.read_text()[:-100])
    assert "truncated" in run_command("verify", path, exit_code=1).stderr


def test_recomputation_finds_a_consistent_forgery(deployment, tmp_path):
    cluster, first, second = deployment
    forged = copy.deepcopy(first.document)
    entry = forged["coefficients"][1]
    for key in ("estimate", "lower", "upper"):
        entry[key] += 0.2 * entry["standard_error"]
    entry["statistic"] += 0.2
    entry["p_value"] = math.erfc(abs(entry["statistic"]) / math.sqrt(2))
    entry["relativity"] = math.exp(entry["estimate"])
    forged["manifest"]["blocks"][0]["id"] = "0" * 32
    forged["deviance"] += 1
    del forged["checksum"]
    path = write_document(tmp_path / "fit.json", forged)
    run_command("verify", path)
    text = cluster.run_command("verify", path, "--recompute", exit_code=1).stdout
    assert "C(area)[T.B] is 0.2 standard errors from the pooled fit" in text
    assert "The pooled deviance is" in text
    assert "differ from those of the snapshot: a.parquet" in text
    assert "another model or snapshot" in first.verify(cluster.client.recompute(second))[0]


def test_exact_fit_is_verified(deployment):
    cluster, *_ = deployment
    fit = cluster.client.fit("holdout", "linear ~ age", family="gaussian")
    assert fit.verify(cluster.client.recompute(fit)) == []
    assert "Effects" in fit.render_report(cluster.client.evaluate(fit))


def list_paths(value, path=()):
    """Return the path of every value in a JSON document."""
    if isinstance(value, list):
        value = dict(enumerate(value))
    children = value.items() if isinstance(value, dict) else ()
    return [path, *(found for key, item in children for found in list_paths(item, (*path, key)))]


def test_every_edit_or_deletion_of_a_checked_value_fails_verification(deployment, tmp_path):
    _, first, _ = deployment
    paths = [
        p for p in list_paths(first.document) if re.fullmatch(CHECKED_PATH, "/".join(map(str, p)))
    ]
    assert len(paths) > 120
    defaults = msgspec.to_builtins(ModelSpecification(formula=""))
    for (*parents, key), is_deletion in itertools.product(paths, (False, True)):
        container = edited = json.loads(json.dumps(first.document))
        for parent in parents:
            container = container[parent]
        if is_deletion and parents == ["model"] and container[key] == defaults.get(key):
            del container[key]  # as in a result of a release without that option
            assert Fit(edited).result == first.result, key
            continue
        if is_deletion:
            del container[key]
        else:
            container[key] = container[key] + 1 if type(container[key]) in (int, float) else "x"
        try:
            problems = Fit.load(write_document(tmp_path / "fit.json", edited)).verify()
        except ClientError as error:
            problems = [error]
        assert problems, (parents, key, is_deletion)


def cover(entry, *ranges):
    """Replace the round's coverage of b.parquet, the block at index 1."""
    (contribution,) = [item for item in entry["contributions"] if 1 in item["blocks"]]
    contribution["blocks"].remove(1)
    contribution["ranges"] += [[1, *row_range] for row_range in ranges]


@pytest.mark.parametrize(
    ("edit", "text"),
    [
        (lambda entry: cover(entry, (4000, 10_000), (0, 4000)), None),
        (lambda entry: cover(entry), "rows are missing from b.parquet"),
        (lambda entry: cover(entry, (0, 3999), (4000, 10_000)), "rows are missing"),
        (lambda entry: cover(entry, (0, 5000), (0, 5000)), "more than once in b.parquet"),
        (lambda entry: cover(entry, (0, 10_001)), "outside b.parquet"),
        (lambda entry: entry["contributions"].append(entry["contributions"][0]), "more than once"),
        (lambda entry: entry["contributions"][0]["blocks"].append(9), "not listed"),
        (lambda entry: entry["contributions"][0].update(token="0/old"), "another token"),
        (lambda entry: entry["contributions"][0].update(worker="east"), "other workers"),
        (lambda entry: entry["estimate"].reverse(), "token is not that of"),
        (lambda entry: entry.update(row_count=11_999), "11,999 of the 12,000 rows"),
    ],
)
def test_coverage_problems_are_named(deployment, edit, text):
    document = copy.deepcopy(deployment[1].document)
    edit(document["manifest"]["rounds"][-1])
    problems = Fit(document).verify()
    assert problems == [] if text is None else text in problems[0]


def test_compare(deployment, tmp_path):
    cluster, first, second = deployment
    first.save(tmp_path / "first.json")
    comparison = cluster.run_json("compare", tmp_path / "first.json", second.job_id)
    assert comparison == first.compare(second)
    assert comparison == json.loads(
        get_route(cluster, f"{first.job_id}/comparison/{second.job_id}")
    )
    shifts = [entry["shift"] for entry in comparison["coefficients"]]
    assert shifts == pytest.approx(list((second.params - first.params) / first.bse))
    text = cluster.run_command("compare", first.job_id, second.job_id).stdout
    assert "rewritten  a.parquet (2,000 to 1,900 rows)" in text
    assert "added      c.parquet (3,000 rows)" in text


def test_evaluate_selects_dataset_snapshot_and_rows(deployment):
    cluster, first, _ = deployment
    evaluation = cluster.run_json("evaluate", first.job_id, "--by", "channel", "income")
    expected = fit_statsmodels(create_policies(), "poisson", TERMS)
    assert evaluation["deviance"] == pytest.approx(expected.deviance)
    assert [table["name"] for table in evaluation["tables"] if not table["is_in_model"]] == [
        "channel",
        "income",
    ]
    assert cluster.client.evaluate(first, snapshot="latest")["row_count"] == 14_900
    holdout = cluster.client.evaluate(first.job_id, dataset="holdout", where="age < 30", by="code")
    parts = [create_policies(500, seed).query("age < 30") for seed in (1, 2)]
    assert holdout["expected"] == pytest.approx(sum(first.predict(part).sum() for part in parts))
    assert f"Gini {holdout['gini']:.4f}" in cluster.run_command("show", holdout["job_id"]).stdout
    refusal = cluster.run_command("evaluate", first.job_id, "--by", "chanel", exit_code=3)
    assert "Did you mean 'channel'" in refusal.stderr


def test_report_and_tables(deployment, tmp_path):
    cluster, first, second = deployment
    outcome = cluster.run_json("report", first.job_id, "--by", "channel", cwd=tmp_path)
    page, evaluation_id = (tmp_path / outcome["path"]).read_text(), outcome["evaluation_job_id"]
    assert "not in the model" in page
    assert get_route(cluster, f"{first.job_id}/report?evaluation={evaluation_id}") == page
    first.save(tmp_path / "fit.json")
    cluster.run_command("show", evaluation_id, "--output", tmp_path / "evaluation.json")
    run_command(
        "report", "fit.json", "--evaluation", "evaluation.json", "--output", "a.html", cwd=tmp_path
    )
    run_command("report", "fit.json", "--output", "b.html", cwd=tmp_path)
    assert (tmp_path / "a.html").read_text() == page
    assert (tmp_path / "b.html").read_text() == get_route(cluster, f"{first.job_id}/report")
    tables = run_command("tables", tmp_path / "fit.json").stdout
    assert tables == get_route(cluster, f"{first.job_id}/tables")
    severity = cluster.client.fit("policies", "I(claims / 1) ~ area", snapshot="latest")
    query = f"times={severity.job_id}&table=quotes&round=3&base=area%3DB&base=age%3D40"
    options = ["--table", "quotes", "--round", "3", "--base", "area=B", "--base", "age=40"]
    export = cluster.run_command("export", first.job_id, severity.job_id, "--format=sql", *options)
    assert export.stdout == get_route(cluster, f"{first.job_id}/export?{query}")
    status_codes = {
        f"{first.job_id}/export?format=xlsx&table=quotes": 400,
        f"{first.job_id}/export?format=xlsx&base=area%3DZ": 409,
        f"{second.job_id}/report?evaluation={evaluation_id}": 409,
        f"{evaluation_id}/tables": 409,
        f"{first.job_id}/report?evalution=1": 400,
        f"{first.job_id}/comparison/unknown": 404,
    }
    for path, status_code in status_codes.items():
        with pytest.raises(urllib.error.HTTPError, match=f"Error {status_code}"):
            get_route(cluster, path)


def test_report_of_a_holdout_has_the_exposure_of_the_fitted_rows(deployment, tmp_path):
    cluster, first, _ = deployment
    outcome = cluster.run_json("report", first.job_id, "--where", "policy < 999", cwd=tmp_path)
    exposures = [
        f">{frame.exposure[frame.area == 'B'].sum():,.{digit_count}f}<"
        for frame, digit_count in ((create_policies(), 0), (create_policies()[:999], 1))
    ]
    both = (tmp_path / outcome["path"]).read_text()
    holdout = get_route(cluster, f"{first.job_id}/report?evaluation={outcome['evaluation_job_id']}")
    for page, expected in ((both, [True, False]), (holdout, [False, False])):
        relativities, _, evaluation = page.partition('<section id="evaluation">')
        assert [text in relativities for text in exposures] == expected
        assert exposures[1] in evaluation
        assert "all 999 of these rows were fitted" in evaluation


def test_report_of_an_altered_file_exits_with_1(deployment, tmp_path):
    _, first, second = deployment
    write_document(tmp_path / "altered.json", first.document | {"row_count": first.nobs + 1})
    second.save(tmp_path / "fit.json")
    for names in (["altered.json"], ["fit.json", "altered.json"]):
        process = run_command("report", *names, "--output", "a.html", cwd=tmp_path, exit_code=1)
        assert "FAILED verification" in process.stderr
        assert "failed verification" in (tmp_path / "a.html").read_text()


def test_comparison_page_is_the_same_in_every_interface(deployment, tmp_path):
    cluster, first, second = deployment
    path = cluster.run_json("report", first.job_id, second.job_id, cwd=tmp_path)["path"]
    page = (tmp_path / path).read_text()
    assert "1 added, 0 removed, 1 rewritten" in page
    assert page == first.render_comparison(second)
    assert page == get_route(cluster, f"{first.job_id}/comparison/{second.job_id}/report")


def test_refusal_has_a_page(deployment, tmp_path):
    cluster, first, _ = deployment
    with pytest.raises(RefusalError) as raised:
        snapshot = first.result.manifest.snapshot
        cluster.client.fit("policies", "claims ~ `<b>age`", snapshot=snapshot)
    job_id = raised.value.job_id
    cluster.run_command("show", job_id, "--output", tmp_path / "refusal.json", exit_code=3)
    pages = [cluster.client.render_report(job_id), get_route(cluster, f"{job_id}/report")]
    for reference in (job_id, tmp_path / "refusal.json"):
        cluster.run_command("report", reference, "--output", tmp_path / "a.html", exit_code=3)
        pages.append((tmp_path / "a.html").read_text())
    for page in pages:
        assert "Refused: invalid_model" in page
        assert "&lt;b&gt;age" in page
        assert "<b>" not in page


def test_result_file_stands_for_its_job(deployment, tmp_path):
    cluster, first, second = deployment
    path = write_document(tmp_path / "fit.json", first.document)
    words = ["fit", "policies", "--snapshot", "latest", "--formula", f"claims ~ {TERMS}"]
    result = cluster.run_json(*words, "--exposure=exposure", "--start", path, "--design-from", path)
    assert result["manifest"]["pilot"]["method"] == "start"
    assert ((Fit(result).params - second.params) / second.bse).abs().max() < 0.02
    assert "cannot read" in run_command("tables", tmp_path / "absent.json", exit_code=2).stderr


@pytest.mark.parametrize(
    ("words", "expected"),
    [
        (["policies", "--tolerance=5"], "tolerance must be a number of at most 1.0."),
        (["policies", "--priority=5000"], "priority must be an integer of at most 1000."),
        (["policies", "--idempotency-key="], "idempotency_key must be text that is not empty."),
        (["my policies"], "dataset must be at most 128 letters, digits"),
    ],
)
def test_invalid_option_is_named_with_its_limit(deployment, words, expected):
    process = deployment[0].run_command("fit", *words, "--formula=claims ~ 1", exit_code=2)
    assert process.stderr.startswith(f"Error: {expected}")
