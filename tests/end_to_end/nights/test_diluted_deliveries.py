"""A delivery is judged alone, although a compaction has mixed it with others before any run."""

import shutil

import pandas as pd
import pytest
from deltalake import DeltaTable, write_deltalake

from fewround import DeliveryWriter
from tests.support.cluster import run_cluster, wait_until
from tests.support.runs import FORMULA, Portfolio, create_rows

CORRECT_ROWS = create_rows(2, 1500)
FAULTY_ROWS = {
    "claims": create_rows(2, 1500, rate=0),
    "unit": CORRECT_ROWS.assign(age=CORRECT_ROWS.age / 1000),
    "bounds": CORRECT_ROWS.assign(age=CORRECT_ROWS.age + 10),
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("diluted")
    (root / "data/worker").mkdir(parents=True)
    locations = [(root / "lake").as_uri()]
    with run_cluster(root / "data", root / "state", allowed_locations=locations) as running:
        yield running


@pytest.fixture
def portfolio(cluster, tmp_path):
    created = Portfolio(cluster, tmp_path)
    created.create_model()
    return created


def compact_missed_deliveries(portfolio, rows, commits="each", row_count=12_000):
    """Return the paths of the uncommitted deliveries. The last one compacts "2" and "3"."""
    portfolio.run_delivery("1", create_rows(1, 60_000))
    paths = [portfolio.deliver("2", rows), portfolio.deliver("3", create_rows(3, row_count))]
    for delivery in {"each": paths, "backlog": [paths], "none": []}[commits]:
        portfolio.client.commit_dataset(portfolio.dataset, delivery=delivery)
    merged = pd.concat([portfolio.rows[name] for name in "23"]).sample(frac=1, random_state=0)
    return [*paths * (commits == "none"), portfolio.deliver("4", merged, remove=["2", "3"])]


def list_causes(result):
    return list(result["hold"]["deliveries"]) if result["hold"] else []


@pytest.mark.parametrize("commits", ["each", "backlog", "none"])
@pytest.mark.parametrize("fault", [None, *FAULTY_ROWS])
def test_retained_files_decide(portfolio, fault, commits):
    if fault in (None, "bounds"):
        portfolio.client.update_model(portfolio.get_name("a"), mean_bounds={"age": [50, 57]})
    paths = compact_missed_deliveries(portfolio, FAULTY_ROWS.get(fault, CORRECT_ROWS), commits)
    result = portfolio.run("--delivery", *paths, exit_code=3 if fault else 0)["a"]
    assert list_causes(result) == (["2"] if fault else [])
    fit = portfolio.client.get_model_fit(portfolio.get_name("a"), "4")
    assert (fit.verify(), fit.nobs) == ([], 73_500)
    assert fit.result.changes.new_blocks.deliveries["2/replaced files"].row_count == 1500
    portfolio.run_delivery("5", create_rows(5), exit_code=3 if fault else 0)


@pytest.mark.parametrize("rate", [0, 0.6])
def test_each_model_and_each_call_has_the_same_verdict(portfolio, rate):
    portfolio.create_model("b")
    paths = compact_missed_deliveries(portfolio, create_rows(2, 1500, rate=rate))
    for _ in range(2):
        portfolio.run("--delivery", *paths, exit_code=0 if rate else 3)
    expected = {"1": "published", "4": "published" if rate else "held"}
    assert portfolio.get_history() == portfolio.get_history("b") == expected


@pytest.mark.parametrize("factor", [1, 2])
def test_diluted_delivery_is_held_if_it_would_move_the_rates_alone(portfolio, factor):
    portfolio.client.update_model(portfolio.get_name("a"), max_rate_change=0.05)
    rows = create_rows(2, 10_000)
    rows["claims"] *= rows.area.map({"A": factor, "B": 1, "C": 2 - factor})
    paths = compact_missed_deliveries(portfolio, rows, "none", 300_000)
    result = portfolio.run("--delivery", *paths, exit_code=3 * (factor - 1))["a"]
    assert list_causes(result) == ["2"] * (factor - 1)


@pytest.mark.parametrize("fault", [None, "claims", "unit"])
def test_merged_files_decide_if_the_others_are_deleted(portfolio, fault):
    paths = compact_missed_deliveries(portfolio, FAULTY_ROWS.get(fault, CORRECT_ROWS))
    shutil.rmtree(portfolio.root / "_retained")
    result = portfolio.run("--delivery", *paths, exit_code=3 if fault else 0)["a"]
    assert "2" in list_causes(result) if fault else result["status"] == "published"


@pytest.mark.parametrize("cause", ["noise", "bounds"])
def test_deleted_delivery_that_nothing_can_judge_needs_an_acceptance(portfolio, cause):
    if cause == "bounds":
        portfolio.client.update_model(portfolio.get_name("a"), mean_bounds={"age": [50, 57]})
    paths = compact_missed_deliveries(portfolio, CORRECT_ROWS[: 100 if cause == "noise" else None])
    shutil.rmtree(portfolio.root / "_retained")
    result = portfolio.run("--delivery", *paths, exit_code=3)["a"]
    assert "no worker can read its own files" in result["message"]
    portfolio.client.accept_job(result["job_id"])
    portfolio.run_delivery("5", create_rows(5))


@pytest.mark.parametrize("rate", [0, 0.6])
def test_backlog_of_an_overwritten_month_is_judged_by_equal_shares(portfolio, rate):
    portfolio.run_delivery("1", create_rows(1, 60_000))
    rows, paths = create_rows(2, rate=rate), []
    for day in range(2, 7):
        paths.append(portfolio.deliver(str(day), rows, remove=[str(day - 1)] * (day > 2)))
        rows = pd.concat([rows, create_rows(day + 1)])
    shutil.rmtree(portfolio.root / "_retained")
    portfolio.run("--delivery", *paths, exit_code=0 if rate else 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no worker has had the small file")
def test_small_faulty_file_that_is_overwritten_before_its_commit_is_held(portfolio):
    paths = compact_missed_deliveries(portfolio, FAULTY_ROWS["claims"], "none", 30_000)
    shutil.rmtree(portfolio.root / "_retained")
    portfolio.run("--delivery", *paths, exit_code=3)


@pytest.fixture
def shared_portfolio(cluster, portfolio):
    portfolio.dataset += "-shared"
    portfolio.root = cluster.data_root.parent / "lake" / portfolio.dataset
    portfolio.root.mkdir(parents=True)
    cluster.client.create_dataset(portfolio.dataset, key="record", location=portfolio.root.as_uri())
    portfolio.create_model()
    return portfolio


@pytest.mark.parametrize("fault", [None, "claims", "bounds"])
def test_retained_files_of_a_backlog_in_shared_storage_decide(shared_portfolio, fault):
    portfolio, name = shared_portfolio, shared_portfolio.get_name("a")
    if fault != "claims":
        portfolio.client.update_model(name, mean_bounds={"age": [50, 57]})
    rows = FAULTY_ROWS.get(fault, CORRECT_ROWS)
    paths = compact_missed_deliveries(portfolio, rows, "none", 30_000)
    result = portfolio.run("--delivery", *paths, exit_code=3 if fault else 0)["a"]
    assert list_causes(result) == (["2"] if fault else [])
    fit = portfolio.client.get_model_fit(name, "4")
    assert (fit.verify(), fit.nobs) == ([], 91_500)
    assert fit.result.changes.new_blocks.deliveries["2/replaced files"].row_count == 1500


@pytest.mark.parametrize("directory", ["3", "backup"])
def test_overwritten_file_in_shared_storage_is_judged_after_a_later_commit(
    shared_portfolio, directory
):
    """The later commit makes the workers drop the file, so the run needs its stored source."""
    portfolio = shared_portfolio
    portfolio.run_delivery("1", create_rows(1, 60_000))
    merged, paths = pd.concat([FAULTY_ROWS["claims"], create_rows(3, 30_000)]), []
    for name, rows in {"2": FAULTY_ROWS["claims"], "3": merged}.items():
        rows.to_parquet(source := portfolio.directory / "part", index=False)
        with DeliveryWriter(
            portfolio.root, portfolio.dataset, name, previous=portfolio.previous
        ) as writer:
            writer.remove_files("month.parquet", missing_ok=True)
            writer.add_file("month.parquet", source)
        paths.append(writer.path)
        portfolio.previous = name
    (portfolio.root / "_retained/3").rename(portfolio.root / "_retained" / directory)
    portfolio.client.commit_dataset(portfolio.dataset, delivery=paths)
    assert list_causes(portfolio.run_delivery("4", create_rows(4), exit_code=3)["a"]) == ["2"]


@pytest.mark.parametrize("damage", ["deleted", "truncated"])
def test_correct_backlog_in_shared_storage_needs_no_retained_file(shared_portfolio, damage):
    paths = compact_missed_deliveries(shared_portfolio, CORRECT_ROWS, "none")
    for path in list((shared_portfolio.root / "_retained").rglob("*.parquet")):
        path.unlink() if damage == "deleted" else path.write_bytes(path.read_bytes()[:100])
    assert shared_portfolio.run("--delivery", *paths)["a"]["status"] == "published"


def test_delivery_that_a_mistaken_update_has_excluded_is_judged_again(portfolio):
    name = portfolio.get_name("a")
    portfolio.run_delivery("1", create_rows(1, 60_000))
    portfolio.client.update_model(name, "claims ~ 1", where="record < 2e7", max_rate_change=0.05)
    portfolio.run_delivery("2", FAULTY_ROWS["claims"], exit_code=3)
    portfolio.client.update_model(name, FORMULA, where=None)
    rows = pd.concat([FAULTY_ROWS["claims"], create_rows(3, 12_000)])
    result = portfolio.run_delivery("3", rows, remove=["2"], exit_code=3)["a"]
    assert list_causes(result) == ["2"]


def write_files(portfolio, name, tables, remove=()):
    """`tables` and `remove` are by directory."""
    with DeliveryWriter(
        portfolio.root, portfolio.dataset, name, previous=portfolio.previous
    ) as writer:
        for directory in remove:
            writer.remove_files(f"{directory}/*")
        for directory, rows in tables.items():
            writer.write_table(rows.reset_index(drop=True), directory)
    portfolio.previous = name
    return writer.path


@pytest.mark.parametrize("rate", [0, 0.6])
def test_compaction_of_only_the_small_files(portfolio, rate):
    old, small = create_rows(1, 20_000), create_rows(2, 1500, rate)
    portfolio.run(
        "--delivery", write_files(portfolio, "1", {"1": create_rows(0, 60_000), "a": old})
    )
    paths = [
        write_files(portfolio, "2", {"2": create_rows(3, 30_000), "b": small}),
        write_files(portfolio, "3", {"3": pd.concat([old, small])}, "ab"),
    ]
    portfolio.run("--delivery", *paths, exit_code=0 if rate else 3)


AMBIGUOUS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a restatement has the same row counts"
)


@pytest.mark.parametrize(
    ("rate", "is_deleted"), [(0, False), (0.6, False), pytest.param(0, True, marks=AMBIGUOUS)]
)
def test_rewrite_with_older_files_into_files_of_equal_size(portfolio, rate, is_deleted):
    old, small = create_rows(1, 6000), create_rows(2, 1500, rate)
    merged = pd.concat([old, small]).sample(frac=1, random_state=0)
    portfolio.run(
        "--delivery", write_files(portfolio, "1", {"1": create_rows(0, 60_000), "a": old})
    )
    paths = [
        write_files(portfolio, "2", {"2": create_rows(3, 30_000), "b": small}),
        write_files(portfolio, "3", {f"3-{index}": merged[index::5] for index in range(5)}, "ab"),
    ]
    if is_deleted:
        portfolio.client.commit_dataset(portfolio.dataset, delivery=paths)
        shutil.rmtree(portfolio.root / "_retained")
    portfolio.run("--delivery", *paths, exit_code=0 if rate else 3)


def test_deleted_small_file_that_is_restated_beside_a_large_one_is_published(portfolio):
    portfolio.client.update_model(portfolio.get_name("a"), mean_bounds={"age": [50, 57]})
    portfolio.run_delivery("1", create_rows(1, 60_000))
    for name, remove in [("2", []), ("3", ["late"])]:
        tables = {name: create_rows(int(name), 20_000), "late": create_rows(int(name) + 2, 200)}
        path = write_files(portfolio, name, tables, remove)
        portfolio.client.commit_dataset(portfolio.dataset, delivery=path)
    shutil.rmtree(portfolio.root / "_retained")
    portfolio.run("--snapshot", "latest")


def test_published_file_that_a_revert_has_restored_is_not_judged_again(portfolio):
    tables = {"1": create_rows(1, 60_000), "month": create_rows(2, 1000, rate=0.1)}
    portfolio.run("--delivery", write_files(portfolio, "1", tables))
    path = write_files(portfolio, "2", {"month": create_rows(2, 2000, rate=0)}, ["month"])
    portfolio.run("--delivery", path, exit_code=3)
    portfolio.client.revert_delivery(portfolio.dataset, "2")
    path = write_files(portfolio, "3", {"month": create_rows(2, 3000)}, ["month"])
    portfolio.run("--delivery", path)


def test_revert_of_a_later_rewrite_restores_the_diluted_rows(portfolio):
    paths = compact_missed_deliveries(portfolio, FAULTY_ROWS["claims"])
    portfolio.client.commit_dataset(portfolio.dataset, delivery=paths)
    portfolio.commit_delivery("5", portfolio.rows["4"], remove=["4"])
    portfolio.client.revert_delivery(portfolio.dataset, "5")
    assert list_causes(portfolio.run("--snapshot", "latest", exit_code=3)["a"]) == ["2"]


def test_later_fault_does_not_excuse_unread_bounds(portfolio):
    portfolio.client.update_model(portfolio.get_name("a"), mean_bounds={"age": [50, 57]})
    paths = compact_missed_deliveries(portfolio, FAULTY_ROWS["bounds"])
    shutil.rmtree(portfolio.root / "_retained")
    portfolio.client.commit_dataset(portfolio.dataset, delivery=paths)
    result = portfolio.run_delivery("5", create_rows(5, rate=0), exit_code=3)["a"]
    assert list_causes(result) == ["2", "5"]


@pytest.mark.parametrize("replaced", [["2-True", "2-False"], ["2-True"]])
def test_rewritten_files_that_are_divided_by_claims_are_published(portfolio, replaced):
    portfolio.run_delivery("1", create_rows(1, 60_000))
    first, paths = create_rows(2), []
    kept = first[(first.claims > 0) | (len(replaced) > 1)]
    for name, rows, remove in [
        ("2", first, []),
        ("3", pd.concat([kept, create_rows(3)]), replaced),
    ]:
        tables = {f"{name}-{key}": part for key, part in rows.groupby(rows.claims > 0)}
        paths.append(write_files(portfolio, name, tables, remove))
    portfolio.run("--delivery", *paths)


def test_retained_file_that_appears_after_its_commit_is_judged(portfolio):
    paths = compact_missed_deliveries(portfolio, FAULTY_ROWS["claims"], "none", 30_000)
    (portfolio.root / "_retained").rename(portfolio.directory / "_retained")
    portfolio.client.commit_dataset(portfolio.dataset, delivery=paths)
    (portfolio.directory / "_retained").rename(portfolio.root / "_retained")
    result = portfolio.run_delivery("5", create_rows(5), exit_code=3)["a"]
    assert list_causes(result) == ["2"]


def test_invalid_replaced_file_refuses_no_run(portfolio):
    portfolio.run_delivery("1", create_rows(1, 60_000))
    paths = [
        portfolio.deliver("2", CORRECT_ROWS.assign(claims=-1)),
        portfolio.deliver("3", create_rows(3, 12_000), remove=["2"]),
    ]
    portfolio.run("--delivery", *paths)


@pytest.mark.parametrize("rate", [0, 0.6])
@pytest.mark.parametrize("is_vacuumed", [False, True])
@pytest.mark.parametrize("is_shared", [False, True])
def test_optimized_table(cluster, portfolio, rate, is_vacuumed, is_shared):
    name, root = portfolio.dataset, portfolio.root
    if is_shared:
        name, root = f"{name}-shared", cluster.data_root.parent / "lake" / name
        cluster.run_command("dataset", "create", name, "--key=record", "--location", root.as_uri())
        cluster.client.create_model(name, name, FORMULA, exposure="exposure", max_rate_change=0.2)
    write_deltalake(root, create_rows(1, 60_000))
    cluster.run_command("run", name, "--name", "1")
    write_deltalake(root, create_rows(2, 4000, rate), mode="append")
    cluster.run_command("dataset", "commit", name, "--name", "2")
    DeltaTable(root).optimize.compact()
    if is_vacuumed:
        DeltaTable(root).vacuum(0, dry_run=False, enforce_retention_duration=False)
    (result,) = cluster.run_json("run", name, "--name=3", exit_code=0 if rate else 3)["results"]
    assert list_causes(result) == ([] if rate else ["2"])
    figures = cluster.client.get_model_fit(result["model"], "3").result.changes.new_blocks
    assert is_vacuumed or "2/replaced files" in figures.deliveries


def start_delayed_run(portfolio):
    def find_delayed_job():
        jobs = portfolio.client.list_jobs()
        return next((job["job_id"] for job in jobs if job["status"] == "delayed"), None)

    run = portfolio.client.submit_run(portfolio.dataset, snapshot="latest")
    wait_until(find_delayed_job)
    return run, find_delayed_job()


def test_run_waits_for_unreachable_retained_files(tmp_path):
    for name in "abc":
        (tmp_path / "data" / name).mkdir(parents=True)
        (tmp_path / name).mkdir()
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        portfolio, other = (Portfolio(cluster, tmp_path / name, name) for name in "ac")
        other.commit_delivery("1", create_rows(1))  # its worker confirms writes during the outage
        portfolio.create_model()
        client, paths = cluster.client, compact_missed_deliveries(portfolio, FAULTY_ROWS["claims"])
        ignore = shutil.ignore_patterns("_*")
        shutil.copytree(portfolio.root, tmp_path / "data/b" / portfolio.dataset, ignore=ignore)
        client.commit_dataset(portfolio.dataset, delivery=paths)
        cluster.kill("a")
        result = portfolio.run("--snapshot", "latest", "--delay-timeout", "1", exit_code=75)["a"]
        assert "need retained files" in result["message"]
        run, job_id = start_delayed_run(portfolio)
        (job,) = (job for job in client.list_jobs() if job["job_id"] == job_id)
        assert "need retained files" in job["reason"]["message"]
        client.cancel_job(job_id)
        assert client.wait_for_run(run)["results"][0]["status"] == "failed"
        run, _ = start_delayed_run(portfolio)
        cluster.restart("a")
        assert list_causes(client.wait_for_run(run)["results"][0]) == ["2"]
