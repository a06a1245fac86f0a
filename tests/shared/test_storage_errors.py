"""A store's errors delay or refuse a request with their cause, and show no credential."""

import math
import subprocess
import threading
import time

import pytest

from fewround import RefusalError
from fewround.cluster.formats import format_toml
from fewround.coordinator.core.worker_registry import SILENT_SECONDS
from fewround.resources import count_usable_cores
from tests.support.cluster import COMMAND, create_environment, wait_until
from tests.support.object_store import ACCESS_KEY, StoreProxy, create_error_response
from tests.support.shared_clusters import (
    FORMULA,
    check_fit,
    create_rows,
    encode_parquet,
    erase_workers,
    get_obstacle,
    list_copies,
)

FAULTS = {
    "throttling": create_error_response(503, "SlowDown"),
    "ExpiredToken": create_error_response(400, "ExpiredToken"),
    "denied": create_error_response(403, "AccessDenied"),
}


def create_dataset(cluster, store, name):
    rows = create_rows(0)
    for index in range(4):
        content = encode_parquet(rows.slice(1000 * index, 1000))
        store.write_object(f"s3://lake/{name}/{index}.parquet", content)
    cluster.client.create_dataset(name, location=f"s3://lake/{name}")
    return rows


def fail_downloads(store, response):
    store.proxy.fault = lambda _, path: response if ".parquet" in path else None


def start_worker(cluster, name, variables, **settings):
    """Replace the worker `name` with one that has further `variables` and `settings`."""
    cluster.kill(name)
    path = cluster.state_directory / f"{name}.toml"
    thread_count = math.ceil(count_usable_cores() / len(cluster.worker_names))  # as the others
    defaults = {"allowed_locations": ["s3://lake"], "thread_count": thread_count}
    path.write_bytes(format_toml(cluster.create_worker_settings(name, **defaults | settings)))
    command, environment = [*COMMAND, "worker", "--config", path], create_environment() | variables
    process = subprocess.Popen(command, env=environment, stderr=subprocess.DEVNULL)

    def has_state(state):
        workers = cluster.client.get_status()["workers"]
        return any((x["name"], x["state"]) == (name, state) for x in workers)

    wait_until(lambda: has_state("ready"))
    return process


@pytest.mark.parametrize("cause", FAULTS)
def test_a_commit_is_refused_with_the_cause_and_passes_later(cluster, store, name, cause):
    rows = create_dataset(cluster, store, name)
    fail_downloads(store, FAULTS[cause])
    code, message = get_obstacle(cluster, name)
    assert code == "storage_unavailable" and cause in message
    store.proxy.reset()
    cluster.client.commit_dataset(name, delivery_name="first", availability_timeout=0)
    store.proxy.fault = lambda *_: FAULTS[cause]
    assert cluster.client.commit_dataset(name, delivery_name="first")["status"] == "unchanged"
    with pytest.raises(RefusalError, match=f"{cause}.*--snapshot"):
        check_fit(cluster, name, rows, delay_timeout=0)
    check_fit(cluster, name, rows, snapshot="first")


def test_a_job_is_delayed_with_the_cause_until_the_store_recovers(cluster, store, name):
    create_dataset(cluster, store, name)
    cluster.client.commit_dataset(name)
    fail_downloads(store, FAULTS["ExpiredToken"])
    erase_workers(cluster)
    fit = cluster.start_command("fit", name, "--formula", FORMULA, "--exposure", "exposure")
    wait_until(lambda: "ExpiredToken" in str(cluster.client.get_status()["jobs"]))
    store.proxy.reset()
    output, errors = fit.communicate()
    assert fit.returncode == 0 and "4,000" in output, errors
    for path in cluster.state_directory.rglob("*"):
        content = path.read_bytes() if path.is_file() else b""
        assert ACCESS_KEY.encode() not in content and store.secret_key.encode() not in content


def test_a_throttled_listing_delays_a_submission(cluster, store, name):
    rows = create_dataset(cluster, store, name)
    cluster.client.commit_dataset(name)
    faults = [FAULTS["throttling"]] * 4  # a request has three attempts
    store.proxy.fault = lambda *_: faults.pop() if faults else None
    check_fit(cluster, name, rows)
    assert not faults


def test_a_worker_that_reports_its_loads_is_not_silent(cluster, store, name):
    file_count = 90
    for index in range(file_count):
        store.write_object(f"s3://lake/{name}/{index}", encode_parquet(create_rows(index, 10)))
    cluster.client.create_dataset(name, location=f"s3://lake/{name}")
    lock = threading.Lock()

    def delay_download(_, path):
        if "?" not in path:
            with lock:
                time.sleep(2 * SILENT_SECONDS / file_count)

    store.proxy.fault = delay_download
    outcome = cluster.client.commit_dataset(name, availability_timeout=0)
    assert outcome["row_count"] == 10 * file_count


def test_a_moved_file_is_awaited_for_an_earlier_snapshot(cluster, store, name):
    store.write_object(f"s3://lake/{name}/a", content := encode_parquet(rows := create_rows(0)))
    cluster.client.create_dataset(name, location=f"s3://lake/{name}")
    cluster.client.commit_dataset(name, delivery_name="first")
    store.delete_object(f"s3://lake/{name}/a")
    store.write_object(f"s3://lake/{name}/moved/a", content)
    store.write_object(f"s3://lake/{name}/b", encode_parquet(create_rows(1)))
    cluster.client.commit_dataset(name)
    store.proxy.fault = lambda _, path: time.sleep(5 * ("/moved/" in path))
    erase_workers(cluster)
    check_fit(cluster, name, rows, snapshot="first")


def test_a_file_that_has_changed_its_holder_needs_no_statement(cluster, store, name):
    create_dataset(cluster, store, name)
    cluster.client.commit_dataset(name)
    holder = cluster.client.get_dataset(name)["members"][0]
    cluster.run_command("worker", "drain", holder)
    try:
        wait_until(lambda: not list_copies(cluster, holder, name))
        store.write_object(f"s3://lake/{name}/new.parquet", encode_parquet(create_rows(1)))
        assert cluster.client.commit_dataset(name)["row_count"] == 8000
    finally:
        cluster.run_command("worker", "drain", holder, "--undo")


def test_a_truncated_response_is_never_a_block(cluster, store, name):
    rows = create_dataset(cluster, store, name)
    sizes = store.list_sizes(f"s3://lake/{name}")
    info = store.client.head_object(Bucket="lake", Key=f"{name}/0.parquet")
    headers = {"Content-Length": sizes[f"s3://lake/{name}/0.parquet"], "ETag": info["ETag"]}
    response = 200, headers | {"Connection": "close"}, b"PAR1"
    store.proxy.fault = lambda _, path: response if "0.parquet" in path else None
    code, message = get_obstacle(cluster, name)
    assert code == "storage_unavailable" and "connection" in message
    store.proxy.reset()
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, rows)


@pytest.mark.parametrize("status", [301, 302, 307])
def test_a_redirect_is_not_followed(cluster, store, name, status):
    create_dataset(cluster, store, name)
    target = StoreProxy(store.port)
    headers = {"Location": f"{target.endpoint}/private/a", "x-amz-bucket-region": "eu-west-1"}
    fail_downloads(store, (status, headers, b""))
    code, message = get_obstacle(cluster, name)
    target.close()
    assert code == "storage_unavailable" and "redirect" in message
    assert not target.requests and not any("private" in x[1] for x in store.proxy.requests)


@pytest.mark.parametrize("uri", ["s3://private/claims", "s3://lakehouse/claims", "file:///etc"])
def test_no_token_leads_a_worker_outside_its_allowed_locations(cluster, store, name, uri):
    cluster.client.create_dataset(name, location=uri)
    assert get_obstacle(cluster, name)[0] == "forbidden_location"
    assert all(path.startswith(("/lake/", "/lake?")) for _, path, _ in store.proxy.requests)


@pytest.mark.parametrize("target", ["private", "private/a.parquet"])
def test_a_link_does_not_lead_outside_the_allowed_locations(cluster, store, name, root, target):
    store.write_object(f"file://{root}/private/a.parquet", encode_parquet(create_rows(0)))
    (root / "mount" / name).mkdir(parents=True)
    (root / "mount" / name / "link").symlink_to(root / target)
    cluster.client.create_dataset(name, location=f"file://{root}/mount/{name}")
    assert get_obstacle(cluster, name)[0] == "forbidden_location"


@pytest.mark.parametrize(
    ("variables", "settings"),
    [
        ({"AWS_SECRET_ACCESS_KEY": "wrong"}, {}),
        ({}, {"allowed_locations": ["s3://versioned"]}),
        ({}, {"shared_copy_bytes": 0}),
    ],
    ids=["wrong secret", "other location", "no disk"],
)
def test_one_restricted_worker_stops_no_fit(cluster, store, name, variables, settings):
    process = start_worker(cluster, "worker-0", variables, **settings)
    try:
        rows = create_dataset(cluster, store, name)
        cluster.client.commit_dataset(name, availability_timeout=0)
        check_fit(cluster, name, rows)
        assert not list_copies(cluster, "worker-0", name)
        is_holder = "worker-0" in cluster.client.get_dataset(name)["members"]
        assert is_holder == ("shared_copy_bytes" in settings)
    finally:
        process.kill()
        process.wait()
