"""`fewround run` commits once, and publishes each registered model's result exactly once."""

import json
import pickle
import shutil

import pytest

from fewround import ClientError, CommitRefusedError, RunError
from tests.support.cluster import run_cluster, wait_until
from tests.support.runs import FORMULA, ROW_COUNT, Portfolio, assert_is_pooled_fit, create_rows


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("runs")
    (root / "data/worker").mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


@pytest.fixture
def portfolio(cluster, tmp_path):
    """The models `a` and `b`, published for delivery 1."""
    created = Portfolio(cluster, tmp_path)
    created.create_model("a")
    created.create_model("b", "claims ~ age")
    created.run_delivery("1", create_rows(1))
    return created


def list_jobs(portfolio):
    jobs = portfolio.client.list_jobs(10_000)
    return [job for job in jobs if job["dataset"] == portfolio.dataset]


def test_one_commit_refits_every_model(portfolio):
    results = portfolio.run_delivery("2", create_rows(2))
    assert len(portfolio.client.get_dataset(portfolio.dataset)["snapshots"]) == 2
    for model, terms in (("a", "C(area) + age"), ("b", "age")):
        fit = portfolio.load_fit("2", model)
        assert_is_pooled_fit(fit, portfolio.get_rows(), terms)
        assert fit.result.manifest.refit.job_id == portfolio.load_fit("1", model).job_id
        assert fit.job_id == results[model]["job_id"]
    assert {(job["model"], job["priority"]) for job in list_jobs(portfolio)} == {
        (portfolio.get_name(model), 100) for model in "ab"
    }


def test_first_round_overlaps_the_commit(portfolio):
    portfolio.run_delivery("2", create_rows(2, 200_000))
    committed_at = portfolio.client.get_dataset(portfolio.dataset)["snapshots"][0]["committed_at"]
    assert portfolio.load_fit("2").result.manifest.started_at < committed_at


def test_repeated_call_exports_the_same_bytes_without_a_local_directory(portfolio):
    path = portfolio.deliver("2", create_rows(2))
    expected = portfolio.run("--delivery", path)
    content = portfolio.get_path("2").read_bytes()
    portfolio.run_delivery("3", create_rows(3))
    shutil.rmtree(portfolio.output_directory)
    for options in (("--delivery", path), ("--snapshot", "2", "--new-fit")):
        assert portfolio.run(*options) == expected
        assert portfolio.get_path("2").read_bytes() == content
    assert (len(list_jobs(portfolio)), portfolio.get_published_delivery()) == (6, "3")


def test_concurrent_calls_share_their_jobs(portfolio):
    words = portfolio.list_words("--delivery", portfolio.deliver("2", create_rows(2)), "--json")
    processes = [portfolio.cluster.start_command(*words) for _ in range(4)]
    results = [json.loads(process.communicate()[0])["results"] for process in processes]
    assert [process.returncode for process in processes] == [0] * 4
    assert (results, len(list_jobs(portfolio))) == ([results[0]] * 4, 4)


def test_consecutive_runs_refit_in_the_order_of_their_deliveries(portfolio):
    paths = [portfolio.deliver(str(night), create_rows(night)) for night in (2, 3, 4)]
    runs = [portfolio.client.submit_run(portfolio.dataset, delivery=path) for path in paths]
    portfolio.client.wait_for_run(runs[-1])
    results = [portfolio.read_result(str(night)) for night in (1, 2, 3, 4)]
    previous_ids = [result["manifest"]["refit"]["job_id"] for result in results[1:]]
    assert previous_ids == [result["job_id"] for result in results[:-1]]


def test_refused_model_does_not_stop_the_others_and_a_new_fit_resolves_it(portfolio):
    rows = create_rows(2).replace({"area": {"C": "D"}})
    path = portfolio.deliver("2", rows)
    results = portfolio.run("--delivery", path, exit_code=3)
    assert (results["a"]["status"], results["b"]["status"]) == ("refused", "published")
    assert results["a"]["message"].startswith("invalid_value")
    assert not portfolio.get_path("2", "a").exists()
    assert portfolio.run("--delivery", path, exit_code=3) == results  # its cause is permanent
    fixed = portfolio.run("--delivery", path, "--new-fit")
    assert fixed["b"] == results["b"]
    assert_is_pooled_fit(portfolio.load_fit("2"), portfolio.get_rows())


def test_atomic_run_publishes_all_or_none(portfolio):
    portfolio.client.update_model(portfolio.get_name("a"), max_rate_change=1e-9)
    path = portfolio.deliver("2", create_rows(2))
    results = portfolio.run("--delivery", path, "--atomic", exit_code=3)
    assert [result["status"] for result in results.values()] == ["held", "held"]
    assert (results["b"]["hold"], portfolio.get_path("2", "b").exists()) == (None, False)
    portfolio.cluster.run_command("model", "accept", results["a"]["job_id"])
    published = portfolio.run("--delivery", path, "--atomic")
    assert [published[model]["job_id"] for model in "ab"] == [results[m]["job_id"] for m in "ab"]


def test_delayed_run_is_a_backfill_that_keeps_the_latest_result(portfolio):
    path = portfolio.deliver("2", create_rows(2))
    expected_rows = portfolio.get_rows()
    portfolio.run("--delivery", path, models=["b"])
    portfolio.run_delivery("3", create_rows(3))
    portfolio.run("--delivery", path)
    assert_is_pooled_fit(portfolio.load_fit("2"), expected_rows)
    assert portfolio.get_published_delivery() == "3"
    portfolio.create_model("c")
    portfolio.run("--snapshot", "2", models=["c"])
    assert_is_pooled_fit(portfolio.load_fit("2", "c"), expected_rows)
    portfolio.run_delivery("4", create_rows(4))
    assert portfolio.load_fit("4").result.manifest.refit.job_id == portfolio.load_fit("3").job_id
    assert list(portfolio.get_history()) == ["1", "2", "3", "4"]


def test_backlog_publishes_only_its_last_delivery(portfolio):
    paths = [portfolio.deliver(str(night), create_rows(night)) for night in (2, 3)]
    portfolio.run("--delivery", *paths)
    assert_is_pooled_fit(portfolio.load_fit("3"), portfolio.get_rows())
    words = portfolio.list_words("--delivery", paths[0])
    assert "backlog" in portfolio.cluster.run_command(*words, exit_code=3).stderr
    assert list(portfolio.get_history()) == ["1", "3"]


def test_delivery_without_changes_has_its_own_result(portfolio):
    portfolio.run_delivery("2")
    portfolio.run("--snapshot", "latest")
    assert portfolio.get_history() == {"1": "published", "2": "published"}
    assert_is_pooled_fit(portfolio.load_fit("2"), portfolio.get_rows())


def test_scan_without_a_name_is_published_under_its_snapshot(portfolio):
    create_rows(2).to_parquet(portfolio.root / "new.parquet")
    result = portfolio.run()["a"]
    assert portfolio.load_fit(result["snapshot"]).result.row_count == 2 * ROW_COUNT
    assert portfolio.run()["a"] == result


def test_only_a_new_specification_causes_a_new_fit(portfolio):
    name, model_path = portfolio.get_name("a"), portfolio.directory / "model.toml"
    for night, formula, version in ((2, FORMULA, 1), (3, "claims ~ C(area) + log(age)", 2)):
        model_path.write_text(f'formula = "{formula}"\nexposure = "exposure"\n')
        words = "model", "update", name, "--model", model_path, "--max-rate-change", "30%"
        assert portfolio.cluster.run_json(*words)["version"] == version
        portfolio.run_delivery(str(night), create_rows(night))
        assert bool(portfolio.load_fit(str(night)).result.manifest.refit) == (version == 1)
    changes = portfolio.load_fit("3").result.changes
    assert (changes.previous_job_id, changes.max_rate_change) == (
        portfolio.load_fit("2").job_id,
        0.3,
    )
    portfolio.run_delivery("4", create_rows(4))
    assert portfolio.load_fit("4").result.manifest.refit.job_id == portfolio.load_fit("3").job_id


def test_update_changes_only_the_options_that_it_has(portfolio):
    name, path = portfolio.get_name("a"), portfolio.directory / "model.toml"
    for options in (
        ("--where", "age < 60", "--tolerance", 0.001),
        ("--formula", "claims ~ age", "--order", 1),
    ):
        model = portfolio.cluster.run_json("model", "update", name, *options)
    specification = [model["model"][key] for key in ("formula", "exposure", "where")]
    assert specification == ["claims ~ age", "exposure", "age < 60"]
    assert model["options"] == {"tolerance": 0.001, "order": 1}
    assert portfolio.client.update_model(name, where=None)["model"]["where"] is None
    with pytest.raises(ClientError, match="were"):
        portfolio.client.update_model(name, were="age < 60")
    path.write_text('formula = "claims ~ 1"')
    assert not portfolio.cluster.run_json("model", "update", name, "--model", path)["model"][
        "exposure"
    ]


def test_files_that_are_still_arriving_exit_with_75(portfolio):
    path = portfolio.deliver("2", create_rows(2))
    moved = (portfolio.root / "2").rename(portfolio.directory / "in-transit")
    assert portfolio.run("--delivery", path, exit_code=75) == {}
    moved.rename(portfolio.root / "2")
    portfolio.run("--delivery", path)


def test_repeated_call_retries_a_job_whose_rows_were_unreachable(portfolio):
    portfolio.commit_delivery("2", create_rows(2))
    moved = (portfolio.root / "2").rename(portfolio.directory / "unmounted")
    results = portfolio.run("--snapshot", "2", "--delay-timeout", 0, exit_code=75)
    assert results["a"]["message"].startswith("unreachable_blocks")
    moved.rename(portfolio.root / "2")
    portfolio.run("--snapshot", "2")
    assert_is_pooled_fit(portfolio.load_fit("2"), portfolio.get_rows())


def test_delayed_run_of_replaced_files_does_not_delay_the_next_one(portfolio):
    portfolio.commit_delivery("2", create_rows(2))
    path = portfolio.deliver("3", create_rows(3), remove=["2"])
    shutil.rmtree(portfolio.root / "_retained")
    delayed = portfolio.client.submit_run(portfolio.dataset, snapshot="2")
    portfolio.run("--delivery", path)
    words = "model", "delete", portfolio.get_name("a")
    assert "unfinished run" in portfolio.cluster.run_command(*words, exit_code=1).stderr
    for job in list_jobs(portfolio):
        portfolio.client.cancel_job(job["job_id"])
    assert {item["status"] for item in portfolio.client.wait_for_run(delayed)["results"]} == {
        "failed"
    }
    portfolio.cluster.run_command(*words)


def test_refused_commit_leaves_no_job(portfolio):
    path = portfolio.deliver("2", create_rows(1))  # it repeats the keys of delivery 1
    with pytest.raises(CommitRefusedError):
        portfolio.client.run_models(portfolio.dataset, delivery=path)
    assert portfolio.run("--delivery", path, exit_code=3) == {}
    assert (len(list_jobs(portfolio)), portfolio.client.get_status()["jobs"]) == (2, [])


def test_python_raises_after_it_has_exported_the_published_results(portfolio):
    portfolio.client.update_model(portfolio.get_name("a"), max_rate_change=1e-9)
    path = portfolio.deliver("2", create_rows(2))
    with pytest.raises(RunError, match="is held") as caught:
        portfolio.client.run_models(
            portfolio.dataset, delivery=path, output_directory=portfolio.output_directory
        )
    assert pickle.loads(pickle.dumps(caught.value)).run == caught.value.run
    assert [portfolio.get_path("2", model).exists() for model in "ab"] == [False, True]
    assert portfolio.client.get_model_fit(portfolio.get_name("a")).result.row_count == ROW_COUNT


def test_history_is_bounded_and_its_jobs_are_deleted_with_it(portfolio):
    name, first_job_id = portfolio.get_name("a"), portfolio.load_fit("1").job_id
    with pytest.raises(ClientError, match="--keep N"):
        portfolio.client.delete_job(first_job_id)
    portfolio.run_delivery("2", create_rows(2))
    portfolio.cluster.run_command("model", "update", name, "--keep", 1)
    assert first_job_id not in {job["job_id"] for job in list_jobs(portfolio)}
    portfolio.run_delivery("3", create_rows(3, rate=0), exit_code=3)
    for night in (4, 5):
        portfolio.run_delivery(str(night), create_rows(night), exit_code=3)
    expected = {"2": "published", "3": "held", "4": "held", "5": "held"}
    wait_until(lambda: portfolio.get_history() == expected)
    wait_until(lambda: sum(job["model"] == name for job in list_jobs(portfolio)) == 4)


def test_model_keeps_all_results_by_default(portfolio):
    name, content = portfolio.get_name("a"), portfolio.get_path("1").read_text()
    for night in map(str, range(2, 104)):
        body = {"delivery": night, "night": night, "content": content, "is_published": True}
        portfolio.client._send_request("POST", f"/v1/models/{name}/results", body)
    portfolio.client.update_model(name, max_rate_change=0.1)  # an update expires results
    assert len(portfolio.get_history()) == 103


def test_replacement_without_keep_count_leaves_it(portfolio):
    name = portfolio.get_name("a")
    portfolio.client.update_model(name, keep_count=1000)
    model = portfolio.client.create_model(name, portfolio.dataset, FORMULA, replace=True)
    assert model["keep_count"] == 1000


def test_expired_result_is_not_published_again(portfolio):
    name, job_id = portfolio.get_name("a"), portfolio.load_fit("1").job_id
    portfolio.run_delivery("2", create_rows(2))
    portfolio.client.update_model(name, "claims ~ 1", keep_count=1)
    portfolio.create_model("c")
    results = portfolio.run("--snapshot", "1", "--atomic")
    assert (results["a"]["job_id"], results["a"]["is_expired"]) == (job_id, True)
    assert {result["status"] for result in results.values()} == {"published"}
    shutil.rmtree(portfolio.output_directory)
    words = portfolio.list_words("--snapshot", "1")
    assert f"job {job_id}" in portfolio.cluster.run_command(*words, exit_code=1).stderr
    assert [portfolio.get_path("1", model).exists() for model in "abc"] == [False, True, True]
    assert portfolio.get_history() == {"2": "published"}
    path = portfolio.cluster.configuration_path.with_name("coordinator.toml")
    backup = "store", "backup", "--config", path
    portfolio.cluster.run_command(*backup, portfolio.directory / "backup.zip")  # it is verified
    portfolio.client.delete_model(name)
    portfolio.cluster.run_command(*backup, portfolio.directory / "later.zip")
    portfolio.create_model("a")
    assert portfolio.run("--snapshot", "1")["a"]["job_id"] != job_id


def test_jobs_of_replaced_results_expire_too(portfolio):
    name = portfolio.get_name("a")
    portfolio.client.update_model(name, max_rate_change=1e-9, keep_count=1)
    portfolio.run_delivery("2", create_rows(2), exit_code=3)
    portfolio.client.update_model(name, max_rate_change=0.2)
    portfolio.client.accept_job(portfolio.run("--snapshot", "2", exit_code=3)["a"]["job_id"])
    job_id = portfolio.run_delivery("3", create_rows(3))["a"]["job_id"]
    wait_until(
        lambda: [job["job_id"] for job in list_jobs(portfolio) if job["model"] == name] == [job_id]
    )


def test_published_file_is_never_overwritten(portfolio):
    content = portfolio.get_path("1").read_bytes()
    for formula, exit_code in ((FORMULA, 0), ("claims ~ 1", 1)):
        portfolio.client.delete_model(portfolio.get_name("a"))
        portfolio.create_model("a", formula)
        words = portfolio.list_words("--snapshot", "1")
        portfolio.cluster.run_command(*words, exit_code=exit_code)
        assert portfolio.get_path("1").read_bytes() == content
    portfolio.get_path("1").unlink()
    portfolio.run("--snapshot", "1")
    assert len(portfolio.load_fit("1").params) == 1


def test_model_commands_print_and_write_the_results(portfolio):
    run_command, name = portfolio.cluster.run_command, portfolio.get_name("a")
    portfolio.run_delivery("2 <é>", create_rows(2))
    assert (
        "2 <é> (published)" in run_command("model", "list", "--dataset", portfolio.dataset).stdout
    )
    assert portfolio.load_fit("1").job_id in run_command("model", "history", name).stdout
    for options, delivery in (((), "2 <é>"), (("--delivery", "1"), "1")):
        output = portfolio.directory / "result.json"
        text = run_command("model", "show", name, "--output", output, *options).stdout
        assert output.read_bytes() == portfolio.get_path(delivery).read_bytes()
    assert "rate change 20%, delivery ratio 1.5" in text
    text = run_command("model", "update", name, "--max-rate-change", "none").stdout
    assert "Limits: none" in text


def test_invalid_requests_change_nothing(portfolio):
    dataset, name = portfolio.dataset, portfolio.get_name("a")
    path = portfolio.deliver("2", create_rows(2))
    creation = "model", "create", "--dataset", dataset, "--formula"
    portfolio.client.create_dataset(f"{dataset}-empty", 1)
    for words, exit_code, expected in (
        (("run", dataset, "--delivery", path, "--models", name + "x"), 1, "Did you mean"),
        (("run", dataset, "--delivery", path, "--snapshot", "1"), 2, "commits nothing"),
        (("run", dataset, "--delivery", path, "--dry-run"), 2, "publishes nothing"),
        (("run", dataset, "--delivery", path, "--output", path.with_name("o")), 2, "one model"),
        (("run", dataset, "--delivery", path, "--output-dir", path), 1, "exists"),
        (("run", dataset, "--models", name, "--output", "a", "--output-dir", "."), 2, "outside"),
        (("run", dataset, "--name", "latest"), 2, "latest snapshot"),
        (("run", dataset, "--snapshot", "9"), 1, "no snapshot"),
        (("run", f"{dataset}-empty"), 2, "model create"),
        (("run", f"{dataset}-empty", "--models", name), 2, "has the dataset"),
        ((*creation, "claims ~ age", name), 1, "model update"),
        ((*creation, "claims ~ (", "other"), 2, "invalid"),
        ((*creation, FORMULA, "../other"), 2, "name"),
        (("model", "update", name), 2, "nothing would change"),
        (("model", "accept", "0" * 16), 1, "not a held result"),
    ):
        assert expected in portfolio.cluster.run_command(*words, exit_code=exit_code).stderr
    assert portfolio.client.get_dataset(dataset)["row_count"] == ROW_COUNT
    assert portfolio.create_model("a")["version"] == 1


@pytest.mark.parametrize("fault", ["damage", "design"])
def test_damaged_file_or_another_design_is_not_the_published_result(portfolio, fault):
    formula, path = "claims ~ cr(age, df=4)", portfolio.get_path("2", "c")
    portfolio.create_model("c", formula)
    portfolio.run_delivery("2", create_rows(2).eval("age = age + 30"), models=["c"])
    if fault == "damage":
        path.write_bytes(path.read_bytes().replace(b'"estimate":-0.', b'"estimate":-1.', 1))
    else:
        approved = portfolio.client.fit(portfolio.dataset, formula, snapshot="1")
        portfolio.client.delete_model(portfolio.get_name("c"))
        portfolio.create_model("c", formula, design_from=approved)
    words = portfolio.list_words("--snapshot", "2", models=["c"])
    assert "not the published" in portfolio.cluster.run_command(*words, exit_code=1).stderr
