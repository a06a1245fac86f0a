"""A delivery that breaks a limit is published by no later night, until someone accepts it."""

import re

import pandas as pd
import pytest
from deltalake import DeltaTable, write_deltalake

from fewround import ClientError, DeliveryWriter
from tests.support.cluster import run_cluster, wait_until
from tests.support.runs import FORMULA, Portfolio, assert_is_pooled_fit, create_rows

# Beside the history and one later night, the bad rows move no limit beyond its bound.
HISTORY_ROWS = create_rows(1, 60_000)
BAD_ROWS = create_rows(2, 1500, rate=0)
LATER_ROW_COUNT = 12_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("holds")
    (root / "data/worker").mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


@pytest.fixture
def portfolio(cluster, tmp_path):
    """The model `a`, published for delivery 1."""
    created = Portfolio(cluster, tmp_path)
    created.create_model("a")
    created.run_delivery("1", HISTORY_ROWS)
    return created


@pytest.fixture
def held_job_id(portfolio):
    return portfolio.run_delivery("2", BAD_ROWS, exit_code=3)["a"]["job_id"]


def create_later_rows(night):
    return create_rows(night, LATER_ROW_COUNT)


def deliver_mixed_rows(portfolio, name, remove):
    """Compact the deliveries `remove` into one file, in which the bad rows are not adjacent."""
    rows = pd.concat([portfolio.rows[other] for other in remove], ignore_index=True)
    return portfolio.deliver(name, rows.sample(frac=1, random_state=0), remove)


def list_held_names(result):
    return [held["delivery"] for held in result["held_deliveries"]]


def test_later_nights_are_held_until_the_delivery_is_accepted(portfolio, held_job_id):
    for night in (3, 4):
        result = portfolio.run_delivery(str(night), create_later_rows(night), exit_code=3)["a"]
        assert (list_held_names(result), result["hold"]) == (["2"], None)
    assert not portfolio.get_path("3").exists()
    for _ in range(2):
        portfolio.cluster.run_command("model", "accept", held_job_id)
    assert portfolio.get_published_delivery() == "2"
    portfolio.run("--snapshot", "4")
    assert_is_pooled_fit(portfolio.load_fit("4"), portfolio.get_rows())
    assert portfolio.load_fit("4").result.held_deliveries is None


def test_acceptance_of_a_later_result_accepts_its_held_deliveries(portfolio, held_job_id):
    result = portfolio.run_delivery("3", create_later_rows(3), exit_code=3)["a"]
    assert portfolio.client.accept_job(result["job_id"])[0]["is_accepted"]
    portfolio.run_delivery("4", create_later_rows(4))
    fit = portfolio.client.fit(portfolio.dataset, FORMULA, snapshot="2")
    assert fit.result.held_deliveries is None


def test_revert_releases_the_nights_that_followed(portfolio, held_job_id):
    portfolio.run_delivery("3", create_later_rows(3), exit_code=3)
    portfolio.cluster.run_command("dataset", "revert", portfolio.dataset, "2")
    del portfolio.rows["2"]
    delivery = portfolio.run("--snapshot", "latest")["a"]["delivery"]
    assert_is_pooled_fit(portfolio.load_fit(delivery), portfolio.get_rows())
    portfolio.run_delivery("4", create_later_rows(4))
    assert list_held_names(portfolio.run("--snapshot", "3", exit_code=3)["a"]) == ["2"]


def test_correction_inherits_the_hold_until_it_is_accepted(portfolio, held_job_id):
    result = portfolio.run_delivery("3", create_rows(3, 1500, rate=0), remove=["2"], exit_code=3)
    assert list(result["a"]["hold"]["deliveries"]) == ["3"]
    words = portfolio.list_words("--delivery", portfolio.deliver("4", create_later_rows(4), ["3"]))
    message = portfolio.cluster.run_command(*words, exit_code=3).stderr
    assert "within its limits" in message
    portfolio.cluster.run_command(*re.search(r"`fewround (.*?)`", message)[1].split())
    portfolio.run("--snapshot", "4")
    assert_is_pooled_fit(portfolio.load_fit("4"), portfolio.get_rows())
    portfolio.run_delivery("5", create_later_rows(5))


def test_second_bad_delivery_is_found_after_the_first_is_removed(portfolio, held_job_id):
    result = portfolio.run_delivery("3", create_rows(3, 1500, rate=0), exit_code=3)["a"]
    assert list(result["hold"]["deliveries"]) == ["3"]
    portfolio.commit_delivery("removal", remove=["2"])
    result = portfolio.run_delivery("4", create_later_rows(4), exit_code=3)["a"]
    assert list_held_names(result) == ["3"]


@pytest.mark.parametrize("compacted", [["2", "3"], ["1", "2", "3"]])
def test_compaction_does_not_release_the_rows(portfolio, held_job_id, compacted):
    portfolio.run_delivery("3", create_later_rows(3), exit_code=3)
    result = portfolio.run("--delivery", deliver_mixed_rows(portfolio, "4", compacted), exit_code=3)
    assert not portfolio.read_result("4")["changes"]["exceeds_max_rate_change"]
    assert list_held_names(result["a"]) == ["2"]
    result = portfolio.run_delivery("5", create_later_rows(5), exit_code=3)["a"]
    portfolio.client.accept_job(result["job_id"])
    portfolio.run_delivery("6", create_later_rows(6))


def test_compaction_of_only_the_held_files_is_not_diluted_by_new_ones(portfolio, held_job_id):
    rows, path = create_rows(3, 60_000), portfolio.directory / "part.parquet"
    with DeliveryWriter(portfolio.root, portfolio.dataset, "3", previous="2") as writer:
        writer.remove_files("2/*")
        writer.write_table(BAD_ROWS, "3")
        for index in range(2000):  # too many for the ratio of parts to examine each
            rows[index::2000].to_parquet(path, index=False)
            writer.add_file(f"3/part-{index:04x}.parquet", path)
    portfolio.run("--delivery", writer.path, exit_code=3)
    blocks = portfolio.read_result("3")["changes"]["new_blocks"]
    assert (blocks["deliveries"]["3/largest files"]["actual"], blocks["ratio"] > 0.9) == (0, True)


@pytest.mark.parametrize(
    "update", [{"formula": "claims ~ age", "exposure": "exposure"}, {"max_rate_change": None}, {}]
)
def test_update_or_new_fit_does_not_release_the_rows(portfolio, held_job_id, update):
    portfolio.client.update_model(portfolio.get_name("a"), **update)
    result = portfolio.run_delivery("3", create_later_rows(3), "--new-fit", exit_code=3)
    assert list_held_names(result["a"]) == ["2"]


def test_refused_repetition_keeps_the_hold(portfolio, held_job_id):
    name = portfolio.get_name("a")
    portfolio.client.update_model(name, "claims ~ absent")
    assert portfolio.run("--snapshot", "2", exit_code=3)["a"]["status"] == "refused"
    portfolio.client.update_model(name, FORMULA, exposure="exposure", max_rate_change=None)
    result = portfolio.run_delivery("3", create_later_rows(3), exit_code=3)["a"]
    assert list_held_names(result) == ["2"]


@pytest.mark.parametrize("change", ["wider limits", "deletion", "replacement"])
def test_hold_outlasts_a_change_of_its_model(portfolio, held_job_id, change):
    model = "b" if change == "replacement" else "a"
    if change == "wider limits":
        portfolio.client.update_model(portfolio.get_name("a"), max_delivery_ratio=1e6)
    else:
        portfolio.client.delete_model(portfolio.get_name("a"))
        portfolio.create_model(model)
    result = portfolio.run("--snapshot", "2", exit_code=3)[model]
    assert list_held_names(result) == ["2"]
    portfolio.client.accept_job(result["job_id"])
    portfolio.create_model("c")
    portfolio.run_delivery("3", create_later_rows(3))
    assert portfolio.load_fit("3", model).result.held_deliveries is None


@pytest.mark.parametrize("cause", ["skipped", "refused", "backlog", "committed backlog"])
def test_unjudged_delivery_is_not_diluted(portfolio, cause):
    """The files' names interleave the deliveries, so no run of adjacent files has only bad rows."""
    name, paths = portfolio.get_name("a"), []
    for night, rows in (("2", BAD_ROWS), ("3", create_later_rows(3))):
        paths.append(portfolio.deliver(night, rows, file_count=200))
        if night == "2" and cause == "skipped":
            portfolio.client.commit_dataset(portfolio.dataset, delivery=paths.pop())
        elif night == "2" and cause == "refused":
            portfolio.client.update_model(name, "claims ~ absent")
            portfolio.run("--delivery", paths.pop(), exit_code=3)
            portfolio.client.update_model(name, FORMULA, exposure="exposure")
    if cause == "committed backlog":
        portfolio.client.commit_dataset(portfolio.dataset, delivery=paths)
    result = portfolio.run("--delivery", *paths, exit_code=3)["a"]
    assert list(result["hold"]["deliveries"]) == ["2"]
    blocks = portfolio.read_result("3")["changes"]["new_blocks"]
    assert (blocks["deliveries"]["2"]["actual"], blocks["ratio"] > 0.8) == (0, True)
    assert portfolio.client.get_model_fit(name, "3").verify() == []


def test_removal_of_a_skipped_bad_delivery_needs_no_acceptance(portfolio):
    portfolio.commit_delivery("2", BAD_ROWS)
    portfolio.run_delivery("3", create_later_rows(3), exit_code=3)
    portfolio.commit_delivery("removal", remove=["2"])
    portfolio.run_delivery("4", create_later_rows(4))


def test_correct_skipped_nights_are_published(portfolio):
    for night in (2, 3):
        portfolio.commit_delivery(str(night), create_rows(night, 500 * night))
    portfolio.run_delivery("4", create_later_rows(4))
    assert list(portfolio.load_fit("4").result.changes.new_blocks.deliveries) == ["2", "3", "4"]


def test_hold_stops_only_the_models_that_have_not_passed_the_delivery(portfolio):
    portfolio.create_model("passed", max_delivery_ratio=1e6)
    portfolio.create_model("skipped", max_delivery_ratio=1e6)
    portfolio.run("--snapshot", "1")
    results = portfolio.run_delivery("2", BAD_ROWS, models=["a", "passed"], exit_code=3)
    portfolio.create_model("new")
    portfolio.create_model("unlimited", max_rate_change=None)
    later = portfolio.run_delivery("3", create_later_rows(3), exit_code=3)
    held = {model for model, result in later.items() if result["status"] == "held"}
    assert held == {"a", "skipped", "new"}
    assert list_held_names(portfolio.read_result("3", "passed")) == ["2"]
    portfolio.client.accept_job(results["a"]["job_id"])
    assert portfolio.run("--snapshot", "3")["new"]["job_id"] == later["new"]["job_id"]


def test_declared_bounds_hold_a_delivery(portfolio):
    path, name = portfolio.directory / "model.toml", portfolio.get_name("a")
    path.write_text(
        f'formula = "{FORMULA}"\nexposure = "exposure"\n[mean_bounds]\nage = [50, 57]\n'
    )
    words = "model", "update", name, "--model", path, "--max-rate-change", "none"
    assert "Limits: mean age 50 to 57." in portfolio.cluster.run_command(*words).stdout
    portfolio.run_delivery("2", create_rows(2))
    rows = create_rows(3)
    result = portfolio.run_delivery("3", rows.assign(age=rows.age + 10), exit_code=3)["a"]
    assert ("age has the mean" in result["message"], list(result["hold"]["deliveries"])) == (
        True,
        ["3"],
    )
    portfolio.commit_delivery("removal", remove=["3"])
    portfolio.run_delivery("4", create_rows(4))


@pytest.mark.parametrize("remedy", ["revert", "accept"])
def test_held_removal_lasts_until_it_is_undone_or_accepted(portfolio, remedy):
    portfolio.client.update_model(portfolio.get_name("a"), max_delivery_ratio=1e6)
    portfolio.run_delivery("2", create_rows(2, 6000, rate=1.2))
    portfolio.client.update_model(portfolio.get_name("a"), max_rate_change=0.06)
    held = portfolio.run_delivery("3", remove=["2"], exit_code=3)["a"]
    result = portfolio.run_delivery("4", create_rows(4, 60_000, rate=0.68), exit_code=3)["a"]
    assert not portfolio.read_result("4")["changes"]["exceeds_max_rate_change"]
    assert (list_held_names(result), result["hold"]) == (["3"], None)
    if remedy == "revert":
        portfolio.client.revert_delivery(portfolio.dataset, "3")
    else:
        portfolio.client.accept_job(result["job_id"])
        assert portfolio.run("--snapshot", "3", exit_code=3)["a"]["job_id"] == held["job_id"]
    portfolio.run_delivery("5", create_rows(5))


def test_hold_outlives_the_history(portfolio, held_job_id):
    portfolio.client.update_model(portfolio.get_name("a"), keep_count=1)
    portfolio.run_delivery("3", create_later_rows(3), exit_code=3)
    portfolio.client.revert_delivery(portfolio.dataset, "2")
    for night in (4, 5):
        portfolio.run_delivery(str(night), create_rows(night))
    wait_until(lambda: portfolio.get_history() == {"5": "published"})
    wait_until(lambda: held_job_id not in {job["job_id"] for job in portfolio.client.list_jobs()})
    for night in "232":
        assert list_held_names(portfolio.run("--snapshot", night, exit_code=3)["a"]) == ["2"]


def test_acceptance_outlives_the_history(portfolio, held_job_id):
    portfolio.client.update_model(portfolio.get_name("a"), keep_count=1)
    result = portfolio.run_delivery("3", create_later_rows(3), exit_code=3)["a"]
    portfolio.client.accept_job(result["job_id"])
    for night in (4, 5, 6):
        portfolio.run_delivery(str(night), create_rows(night))
        wait_until(lambda: len(portfolio.get_history()) == 1)


def test_hold_that_a_backfill_finds_stops_later_nights(portfolio):
    portfolio.commit_delivery("2", BAD_ROWS)
    portfolio.create_model("late")
    portfolio.run_delivery("3", create_later_rows(3), models=["late"])
    portfolio.run("--snapshot", "1", models=["late"])
    portfolio.run("--snapshot", "2", models=["late"], exit_code=3)
    result = portfolio.run_delivery("4", create_rows(4), models=["late"], exit_code=3)["late"]
    assert list_held_names(result) == list_held_names(portfolio.read_result("4", "late")) == ["2"]


@pytest.mark.parametrize("cause", ["backlog", "bounds"])
def test_only_the_cause_among_several_deliveries_is_held(portfolio, cause):
    rows = BAD_ROWS
    if cause == "bounds":
        portfolio.client.update_model(portfolio.get_name("a"), mean_bounds={"age": [50, 57]})
        rows = create_rows(2, 1500).eval("age = age + 10")
    paths = [portfolio.deliver("2", rows), portfolio.deliver("3", create_later_rows(3))]
    result = portfolio.run("--delivery", *paths, exit_code=3)["a"]
    assert list(result["hold"]["deliveries"]) == ["2"]
    portfolio.commit_delivery("removal", remove=["2"])
    portfolio.run_delivery("4", create_rows(4, 1500))


def test_only_a_restore_of_a_delta_table_undoes_its_held_rows(cluster, tmp_path):
    def run_night(name, exit_code=3):
        version = DeltaTable(portfolio.root).version()
        portfolio.run("--name", name, "--table-version", version, exit_code=exit_code)

    portfolio = Portfolio(cluster, tmp_path)
    portfolio.create_model()
    for name, rows, exit_code in (("1", HISTORY_ROWS, 0), ("2", BAD_ROWS, 3)):
        write_deltalake(portfolio.root, rows, mode="append")
        run_night(name, exit_code)
    DeltaTable(portfolio.root).optimize.compact()
    run_night("3")
    DeltaTable(portfolio.root).update({"age": "age + 1"}, predicate="record = 10000017")
    run_night("4")
    DeltaTable(portfolio.root).restore(0)
    run_night("5", exit_code=0)
    DeltaTable(portfolio.root).restore(2)  # to the compacted file
    run_night("6")
    write_deltalake(portfolio.root, create_later_rows(7), mode="append")
    run_night("7")


def test_table_that_rewrites_only_the_held_files_stays_held(cluster, tmp_path):
    def append_rows(rows, month):
        write_deltalake(
            portfolio.root, rows.assign(month=month), partition_by="month", mode="append"
        )

    portfolio = Portfolio(cluster, tmp_path)
    portfolio.create_model()
    for name, rows, exit_code in (("1", HISTORY_ROWS, 0), ("2", BAD_ROWS, 3)):
        append_rows(rows, name)
        portfolio.run("--name", name, exit_code=exit_code)
    append_rows(create_later_rows(3), "2")
    DeltaTable(portfolio.root).optimize.compact()
    result = portfolio.run("--name", "3", "--table-version", 3, exit_code=3)["a"]
    assert (list_held_names(result), result["hold"]) == (["2"], None)
    portfolio.client.accept_job(result["job_id"])
    append_rows(create_later_rows(4), "4")
    portfolio.run("--name", "4")


def test_repetition_ends_no_hold_of_another_specification(portfolio, held_job_id):
    name = portfolio.get_name("a")
    portfolio.client.update_model(name, where="record < 20000000")
    assert list_held_names(portfolio.run("--snapshot", "2", exit_code=3)["a"]) == ["2"]
    bounds = {"age": [18, 90]}
    portfolio.client.update_model(name, where=None, mean_bounds=bounds, max_delivery_ratio=1e6)
    assert list_held_names(portfolio.run("--snapshot", "2", exit_code=3)["a"]) == ["2"]


@pytest.mark.parametrize("is_first_run", [True, False])
def test_broken_rate_limit_holds_each_unpublished_delivery(portfolio, is_first_run):
    """Delivery 3 passes the delivery ratio, so only the rate limit finds it."""
    portfolio.client.update_model(portfolio.get_name("a"), max_rate_change=0.05)
    portfolio.commit_delivery("2", BAD_ROWS)
    if is_first_run:
        portfolio.run("--snapshot", "2", exit_code=3)
    portfolio.run_delivery("3", create_rows(3, 30_000, rate=0.84), exit_code=3)
    portfolio.client.revert_delivery(portfolio.dataset, "2")
    result = portfolio.run_delivery("4", create_rows(4, 300_000), exit_code=3)["a"]
    assert (list_held_names(result), result["hold"]) == (["3"], None)
    portfolio.client.accept_job(result["job_id"])
    portfolio.run_delivery("5", create_rows(5))


def test_revert_is_not_held_with_a_later_delivery(portfolio, held_job_id):
    portfolio.client.revert_delivery(portfolio.dataset, "2")
    result = portfolio.run_delivery("3", create_rows(3, 60_000, rate=0), exit_code=3)["a"]
    assert list(result["hold"]["deliveries"]) == ["3"]


def test_held_result_names_a_rescaled_column_and_the_usual_ratio(portfolio):
    result = portfolio.run_delivery("2", create_rows(2, rate=0.15), exit_code=3)["a"]
    portfolio.client.accept_job(result["job_id"])
    rows = create_rows(3, rate=0.15).eval("age = age / 1000")
    result = portfolio.run_delivery("3", rows, exit_code=3)["a"]
    assert "values of age are in another unit" in result["message"]
    assert "usual actual/expected" in result["message"]


def test_import_does_not_publish_a_held_result(portfolio, held_job_id):
    name, path = portfolio.get_name("a"), portfolio.directory / "2.json"
    words = "run", portfolio.dataset, "--snapshot", "2", "--models", name, "--output", path
    portfolio.cluster.run_command(*words, exit_code=3)
    assert portfolio.client.import_nights(name, path.parent)[0]["status"] == "held"
    portfolio.run_delivery("3", create_later_rows(3), exit_code=3)


def test_results_of_another_dataset_end_no_hold(cluster, portfolio, held_job_id, tmp_path):
    (tmp_path / "other").mkdir()
    other = Portfolio(cluster, tmp_path / "other")
    other.create_model("a")
    for night in ("1", "2"):
        other.run_delivery(night, create_rows(10 + int(night), 60_000))
    directory = other.get_path("2").parent
    with pytest.raises(ClientError, match="would replace the held result"):
        portfolio.client.import_nights(portfolio.get_name("a"), directory, allow_other_model=True)
    other.run_delivery("9", create_rows(19))
    portfolio.create_model("b")
    portfolio.client.import_nights(portfolio.get_name("b"), directory, allow_other_model=True)
    assert portfolio.client.get_model(portfolio.get_name("b"))["published"]["delivery"] == "9"
    results = portfolio.run_delivery("3", create_later_rows(3), exit_code=3)
    assert [list_held_names(results[name]) for name in "ab"] == [["2"], ["2"]]


def test_removal_by_id_after_a_revert_names_the_restored_block(portfolio):
    portfolio.run_delivery("2", create_rows(2))
    portfolio.run_delivery("3", create_rows(2, rate=0), remove=["2"], exit_code=3)
    portfolio.client.revert_delivery(portfolio.dataset, "3")
    with DeliveryWriter(portfolio.root, portfolio.dataset, "4", previous="3") as writer:
        writer.remove_files("3/*", by_id=True)
        writer.write_table(create_rows(2), "4")
    words = portfolio.list_words("--delivery", writer.path)
    refusal = portfolio.cluster.run_command(*words, exit_code=3).stderr
    assert re.search(r"has restored: 2/\S+\.parquet\. .* --remove GLOB", refusal)
    portfolio.run("--delivery", writer.path, "--remove", "2/*")
    assert portfolio.load_fit("4").nobs == len(HISTORY_ROWS) + len(create_rows(2))


def test_other_fits_of_the_snapshot_say_so(portfolio, held_job_id):
    run_command, path = portfolio.cluster.run_command, portfolio.directory / "fit.json"
    text = run_command("fit", portfolio.dataset, "--formula", FORMULA, "--output", path).stdout
    run_command("report", path, "--output", path.with_suffix(".html"))
    for output in (text, path.with_suffix(".html").read_text()):
        assert "changes of the held delivery" in output
        assert held_job_id in output
    run_command("verify", path)
    earlier = portfolio.client.fit(portfolio.dataset, FORMULA, snapshot="1")
    assert earlier.result.held_deliveries is None


@pytest.mark.parametrize("fault", ["claims", "areas"])
def test_correct_night_is_free_once_the_faulty_one_is_reverted(portfolio, fault):
    portfolio.client.update_model(portfolio.get_name("a"), max_rate_change=0.05)
    rows = create_rows(2, 40_000)
    factors = 0 if fault == "claims" else rows.area.map({"A": 2, "B": 1, "C": 0})
    portfolio.run_delivery("2", rows.assign(claims=rows.claims * factors), exit_code=3)
    result = portfolio.run_delivery("3", create_later_rows(3), exit_code=3)["a"]
    assert portfolio.read_result("3")["changes"]["exceeds_max_rate_change"]
    assert (list_held_names(result), result["hold"]) == (["2"], None)
    portfolio.client.revert_delivery(portfolio.dataset, "2")
    portfolio.run_delivery("4", create_later_rows(4))


@pytest.mark.parametrize("rate", [0.6, 0.75])
def test_undone_update_frees_only_a_delivery_that_broke_no_limit_by_itself(portfolio, rate):
    name = portfolio.get_name("a")
    portfolio.client.update_model(name, "claims ~ 1", max_rate_change=0.05)
    portfolio.run_delivery("2", create_rows(2, 30_000, rate), exit_code=3)
    portfolio.client.update_model(name, FORMULA)
    portfolio.run_delivery("3", create_rows(3, 200_000), exit_code=3 * (rate != 0.6))
    assert not portfolio.read_result("3")["changes"]["exceeds_max_rate_change"]
    assert ("held_deliveries" in portfolio.read_result("3")) == (rate != 0.6)


def test_hold_applies_to_the_other_models_of_its_own_run(portfolio):
    portfolio.create_model("passed", "claims ~ 1", max_delivery_ratio=1e6)
    portfolio.run("--snapshot", "1")
    portfolio.client.update_model(
        portfolio.get_name("a"), "claims ~ C(area) + s(age) + s(exposure)"
    )  # slower
    portfolio.create_model("new", "claims ~ 1")
    portfolio.create_model("unlimited", "claims ~ 1", max_rate_change=None)
    results = portfolio.run_delivery("2", BAD_ROWS, exit_code=3)
    assert {model for model in results if results[model]["status"] == "held"} == {"a", "new"}
    for model in ("passed", "new", "unlimited"):
        assert list_held_names(portfolio.read_result("2", model)) == ["2"]
    assert portfolio.run("--snapshot", "2", exit_code=3) == results


def test_delivery_of_the_same_night_ends_no_hold(portfolio):
    for name, rows in (("2", BAD_ROWS), ("3", create_later_rows(3))):
        portfolio.deliver(name, rows)
        portfolio.run("--name", name, "--night", "night-2", exit_code=3)


def test_import_does_not_publish_a_held_result_that_was_fitted_again(portfolio, held_job_id):
    name, path = portfolio.get_name("a"), portfolio.directory / "2.json"
    path.write_bytes(portfolio.client.download_model_result(name, "2"))
    job_id = portfolio.run("--snapshot", "2", "--new-fit", exit_code=3)["a"]["job_id"]
    [result] = portfolio.client.import_nights(name, path.parent)
    assert (result["status"], result["job_id"]) == ("held", job_id)
    portfolio.create_model("b")
    assert portfolio.client.import_nights(portfolio.get_name("b"), path.parent)[0]["hold"]


def test_restored_files_stop_a_model_that_was_published_without_them(portfolio, held_job_id):
    portfolio.client.revert_delivery(portfolio.dataset, "2")
    portfolio.create_model("b", max_delivery_ratio=1e6)
    portfolio.run("--snapshot", "latest")
    portfolio.client.revert_delivery(portfolio.dataset, "revert-2")
    results = portfolio.run_delivery("3", create_later_rows(3), exit_code=3)
    assert [list_held_names(results[model]) for model in "ab"] == [["2"], ["2"]]


def test_accepted_correction_does_not_release_the_files_that_it_replaced(portfolio, held_job_id):
    result = portfolio.run_delivery("3", create_rows(2, 1500), remove=["2"], exit_code=3)["a"]
    portfolio.client.accept_job(result["job_id"])
    portfolio.run_delivery("4", create_later_rows(4))
    portfolio.create_model("new")
    result = portfolio.run("--snapshot", "2", models=["new"], exit_code=3)["new"]
    assert list_held_names(result) == ["2"]
    portfolio.client.revert_delivery(portfolio.dataset, "3")
    result = portfolio.run("--snapshot", "latest", models=["a"], exit_code=3)["a"]
    assert "2" in list_held_names(result)
    portfolio.client.accept_job(result["job_id"])
    portfolio.run_delivery("5", create_later_rows(5))


@pytest.mark.parametrize(("row_count", "exit_code"), [(6000, 3), (100, 0)])
def test_removal_behind_a_hold_is_held_if_it_moves_the_mean_rate(portfolio, row_count, exit_code):
    portfolio.client.update_model(portfolio.get_name("a"), max_delivery_ratio=1e6)
    portfolio.run_delivery("2", create_rows(2, row_count, rate=1.2))
    portfolio.client.update_model(portfolio.get_name("a"), max_rate_change=0.05)
    portfolio.run_delivery("3", create_rows(3, 6000, rate=0), exit_code=3)
    rows = create_rows(4, 1500, 0.65) if exit_code else None
    portfolio.run_delivery("4", rows, remove=["2"], exit_code=3)
    portfolio.client.revert_delivery(portfolio.dataset, "3")
    rate = 0.66 if exit_code else 0.6
    result = portfolio.run_delivery("5", create_rows(5, 120_000, rate), exit_code=exit_code)["a"]
    assert not portfolio.read_result("5")["changes"]["exceeds_max_rate_change"]
    assert list_held_names(result) == ["4"] * bool(exit_code)


def test_reverted_removal_needs_no_file_that_another_delivery_has_replaced(portfolio):
    portfolio.client.update_model(portfolio.get_name("a"), max_delivery_ratio=1e6)
    portfolio.run_delivery("2", create_rows(2, 6000, rate=1.2))
    portfolio.run_delivery("3", create_rows(3, 1500))
    portfolio.client.update_model(portfolio.get_name("a"), max_rate_change=0.05)
    portfolio.commit_delivery("4", create_rows(4, 1500), remove=["3"])
    portfolio.run_delivery("5", remove=["2"], exit_code=3)
    portfolio.client.revert_delivery(portfolio.dataset, "5")
    fit = portfolio.client.fit(portfolio.dataset, FORMULA)
    assert "5" not in [item.delivery for item in fit.result.held_deliveries or ()]


def test_revert_of_a_rewrite_does_not_release_the_unjudged_files(portfolio):
    portfolio.commit_delivery("2", BAD_ROWS)
    rows = pd.concat([BAD_ROWS, create_rows(3, 300)])
    portfolio.run_delivery("3", rows, remove=["2"], exit_code=3)
    portfolio.client.revert_delivery(portfolio.dataset, "3")
    result = portfolio.run("--snapshot", "latest", exit_code=3)["a"]
    assert "2" in list_held_names(result)


def test_backfill_before_an_accepted_update_stops_no_later_night(portfolio):
    portfolio.commit_delivery("2", create_later_rows(2))
    portfolio.client.update_model(portfolio.get_name("a"), max_rate_change=0.05)
    portfolio.run_delivery("3", create_later_rows(3))
    portfolio.client.update_model(portfolio.get_name("a"), "claims ~ 1")
    result = portfolio.run_delivery("4", create_later_rows(4), exit_code=3)["a"]
    portfolio.client.accept_job(result["job_id"])
    portfolio.run("--snapshot", "2", exit_code=3)
    portfolio.run_delivery("5", create_later_rows(5))
