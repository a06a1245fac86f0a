"""Each alert rule, evaluated by promtool on scrapes of a cluster that has its failure."""

import json
import re
import shutil
import subprocess
import time
import urllib.request
from contextlib import suppress
from datetime import timedelta
from pathlib import Path

import pytest

from benchmarks.slowdowns import throttle_process
from fewround import CommitRefusedError, RefusalError
from fewround.cli.main import main
from fewround.cluster import certificates
from fewround.cluster.ports import reserve_ports
from fewround.protocol.messages import CONNECT_PATH
from fewround.tls import create_client_context
from tests.coordinator.processes import (
    TABLE,
    get_worker_states,
    launch_faulty_node,
    restart_with_faults,
    send_request,
    set_faults,
    submit_fit,
    wait_for_state,
)
from tests.end_to_end.portfolio import (
    FORMULA,
    assert_matches_pooled_fit,
    create_table,
    write_blocks,
    write_table,
)
from tests.support.cluster import COMMAND, run_cluster, run_command, wait_until
from tests.support.etcd import find_program
from tests.support.named_tokens import get_token_path, run_cluster_with_tokens
from tests.support.runs import Portfolio, create_rows

RULES_PATH = Path(__file__).parents[3] / "deploy" / "alerts.yml"
PHASE_MINUTES = 35  # longer than every `for` of the rules
FIRING_ALERTS = 'count by (alertname, dataset, model, setting) (ALERTS{alertstate="firing"})'
DATASET = "motor.claims-1"
DELIVERY = create_table(3000, seed=1)


def parse_samples(content, instance):
    lines = re.findall(r"^(fewround_\w+)(?:\{(.*)\})? (\S+)$", content.decode(), re.M)
    return {f'{name}{{instance="{instance}",{labels}}}': value for name, labels, value in lines}


def scrape_cluster(cluster):
    samples = {}
    for name in cluster.local.topology.coordinator_ports:
        if cluster.get_node(name).is_running():
            samples |= parse_samples(send_request(cluster, "/metrics", node=name)[1], name)
    return samples


def assert_alerts(*phases, last_phase_minutes=PHASE_MINUTES):
    """Each phase is a scrape, which is repeated each minute, and the alerts that fire at its end.

    An alert is its name without the prefix, followed by any of the labels in `FIRING_ALERTS`.
    """

    def format_values(series):
        return " ".join(
            f"{samples[series]}+0x{PHASE_MINUTES - 1}"
            if series in samples
            else f"stale _x{PHASE_MINUTES - 1}"
            for samples, _ in phases
        )

    def format_labels(alert):
        name, _, label = alert.partition(" ")
        return f'{{alertname="Fewround{name}",{label}}}'

    end_minute = (len(phases) - 1) * PHASE_MINUTES + last_phase_minutes
    all_series = sorted({series for samples, _ in phases for series in samples})
    test = {
        "interval": "1m",
        "input_series": [{"series": x, "values": format_values(x)} for x in all_series],
        "promql_expr_test": [
            {
                "expr": FIRING_ALERTS,
                "eval_time": f"{min((index + 1) * PHASE_MINUTES, end_minute) - 1}m",
                "exp_samples": [{"labels": format_labels(x), "value": 1} for x in alerts],
            }
            for index, (_, alerts) in enumerate(phases)
        ],
    }
    process = subprocess.run(
        [find_program("promtool"), "test", "rules", "/dev/stdin"],
        input=json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}),
        capture_output=True,
        text=True,
    )
    assert process.returncode == 0, process.stdout + process.stderr


def name_alert(name):
    return f'{name} dataset="{DATASET}"'


def wait_for_count(cluster, block_count):
    expected = {DATASET: block_count}
    wait_until(lambda: cluster.client.get_status()["under_replicated_counts"] == expected)


def deliver_file(cluster, table, workers=("w0", "w1")):
    for worker in workers:
        write_table(table, cluster.data_root / worker / DATASET / "new.parquet")


def refuse_commit(cluster, **options):
    with pytest.raises(CommitRefusedError):
        cluster.client.commit_dataset(DATASET, expect_rows=1, **options)


@pytest.fixture
def cluster(request, tmp_path):
    write_blocks(TABLE, tmp_path / "data", DATASET, replicas=2)
    options = getattr(request, "param", {})
    with run_cluster(tmp_path / "data", tmp_path / "state", replica_count=2, **options) as running:
        yield running


def test_every_rule_has_a_test():
    source = Path(__file__).read_text()
    names = re.findall(r"alert: Fewround(\w+)", RULES_PATH.read_text())
    assert names and [name for name in names if not re.search(f"[\"']{name}\\b", source)] == []


def test_no_alert_fires_for_an_accepted_night_or_a_refused_dry_run(cluster):
    before = scrape_cluster(cluster)
    fit = cluster.client.fit(DATASET, FORMULA, exposure="exposure")
    deliver_file(cluster, DELIVERY)
    refuse_commit(cluster, dry_run=True)
    night = cluster.run_command("refit", fit.job_id, "--commit", "--max-rate-change", 0.2)
    assert "Under-replicated" not in night.stdout + cluster.run_command("status").stdout
    assert_alerts((before, []), (scrape_cluster(cluster), []))


def test_a_slow_worker_loses_its_rows_until_it_has_recovered(cluster):
    def fit_until(is_slow):
        def has_state():
            document = cluster.client.fit(DATASET, FORMULA, exposure="exposure").document
            assert_matches_pooled_fit(document, TABLE)
            contributions = document["manifest"]["rounds"][-1]["contributions"]
            has_rows = "w1" in {item["worker"] for item in contributions}
            worker = cluster.client.get_status()["workers"][1]
            return (worker["state"], worker["is_slow"], has_rows) == ("ready", is_slow, not is_slow)

        wait_until(has_state)
        assert ("slow: w1" in cluster.run_command("status").stdout) == is_slow
        return scrape_cluster(cluster)

    healthy = fit_until(is_slow=False)
    with throttle_process(cluster.get_node("w1").read_pid()):
        slow = fit_until(is_slow=True)
    assert_alerts((healthy, []), (slow, ["WorkerSlow"]), (fit_until(is_slow=False), []))


def test_a_worker_that_missed_a_night(cluster):
    healthy = scrape_cluster(cluster)
    fit = cluster.client.fit(DATASET, FORMULA, exposure="exposure")
    cluster.kill("w1")
    wait_for_count(cluster, 4)
    missing = scrape_cluster(cluster)

    deliver_file(cluster, DELIVERY, ["w0"])
    night = ("refit", fit.job_id, "--commit", "--expect-rows", len(TABLE) + len(DELIVERY))
    assert "Under-replicated blocks: 5;" in cluster.run_command(*night).stdout
    cluster.recover()
    wait_for_count(cluster, 1)
    status = cluster.run_command("status").stdout
    assert "3 ready" in status and f"Under-replicated blocks of {DATASET}: 1\n" in status
    returned = scrape_cluster(cluster)
    for _ in range(2):  # the second is a repeated request
        options = ("--idempotency-key", "key", *night[-2:])
        commit = cluster.run_command("dataset", "commit", DATASET, *options)
        assert "Under-replicated blocks: 1;" in commit.stdout.splitlines()[-2]

    cluster.restart("coordinator-1")
    wait_for_count(cluster, 1)
    deliver_file(cluster, DELIVERY, ["w1"])
    cluster.client.get_dataset(DATASET)
    assert_alerts(
        (healthy, []),
        (missing, ["WorkerMissing", name_alert("UnderReplicated")]),
        (returned, [name_alert("UnderReplicated")]),
        (scrape_cluster(cluster), []),
    )


def test_a_disk_that_is_emptied_while_its_worker_runs(cluster):
    set_faults(cluster, replica_scan_seconds=1)
    launch_faulty_node(cluster, "coordinator-1")
    cluster.recover()
    wait_for_count(cluster, 0)
    healthy = scrape_cluster(cluster)
    shutil.rmtree(cluster.data_root / "w2" / DATASET)
    wait_for_count(cluster, 4)
    assert_alerts((healthy, []), (scrape_cluster(cluster), [name_alert("UnderReplicated")]))


def test_a_job_that_waits_for_paused_workers(cluster):
    healthy = scrape_cluster(cluster)
    cluster.pause("w0")
    cluster.pause("w1")
    wait_for_count(cluster, 6)
    wait_for_state(cluster, submit_fit(cluster, DATASET), "delayed")
    assert get_worker_states(cluster)["w0"] != "ready"
    alerts = ["JobDelayed", "WorkerMissing", name_alert("UnderReplicated")]
    assert_alerts((healthy, []), (scrape_cluster(cluster), alerts))


@pytest.mark.parametrize("cluster", [{"coordinator_count": 3}], indirect=True)
def test_a_refused_commit_between_two_failovers(cluster):
    def replace_leader():
        cluster.restart(cluster.get_leader())
        cluster.recover()
        wait_for_count(cluster, 0)

    healthy = scrape_cluster(cluster)
    replace_leader()
    refuse_commit(cluster)
    refused = scrape_cluster(cluster)
    counts = sorted(value for series, value in refused.items() if "failures_total" in series)
    assert counts == ["0.0", "0.0", "0.0", "1.0"]
    assert [healthy[series] for series in healthy if "failures_total" in series] == ["0.0"] * 4
    replace_leader()
    later, alerts = scrape_cluster(cluster), [name_alert("CommitRefused")]
    (age_series,) = (series for series in later if "failure_age" in series)
    aged, expired = (later | {age_series: float(later[age_series]) + x} for x in (5400, 7200))
    assert_alerts((healthy, []), (refused, alerts), (later, alerts), (aged, alerts), (expired, []))
    assert_alerts((healthy, []), (aged, alerts))  # no scrape saw the leader of the refusal


def test_a_refused_commit_updates_the_count_of_under_replicated_blocks(cluster):
    cluster.restart("coordinator-1")
    wait_for_count(cluster, 0)  # the count that follows the workers' arrival
    next((cluster.data_root / "w0" / DATASET).glob("*.parquet")).unlink()
    refuse_commit(cluster)
    wait_for_count(cluster, 1)


def test_a_coordinator_with_an_unconfirmed_store_is_no_leader(cluster):
    for name in cluster.worker_names:
        cluster.kill(name)
    cluster.restart("coordinator-1")
    assert not cluster.client.get_status()["is_store_confirmed"]
    assert_alerts((scrape_cluster(cluster), ["NoLeader", "WorkerMissing"]))


def test_failed_nights_and_a_refused_job(cluster):
    phases = [(scrape_cluster(cluster), [])]

    def expect_further_alert(name):
        phases.append((scrape_cluster(cluster), [*phases[-1][1], name_alert(name)]))

    fit = cluster.client.fit(DATASET, FORMULA, exposure="exposure")
    claims = DELIVERY["claims"].to_numpy()
    deliver_file(cluster, DELIVERY.set_column(0, "claims", [3 * claims]))
    night = ("refit", fit.job_id, "--commit", "--max-rate-change", 0.05)
    cluster.run_command(*night, "--expect-rows", 1, exit_code=3)
    expect_further_alert("CommitRefused")
    cluster.run_command(*night, exit_code=3)
    expect_further_alert("LimitBroken")
    with pytest.raises(RefusalError):
        cluster.client.fit(DATASET, "claims ~ unknown")
    expect_further_alert("JobUnsuccessful")
    assert_alerts(*phases)


def test_a_job_whose_tasks_fail_on_every_holder(cluster):
    for worker in cluster.worker_names:
        restart_with_faults(cluster, worker)
    wait_for_count(cluster, 0)
    healthy = scrape_cluster(cluster)
    set_faults(cluster, is_task_failing=True)
    wait_for_state(cluster, submit_fit(cluster, DATASET), "failed")
    assert_alerts((healthy, []), (scrape_cluster(cluster), [name_alert("JobUnsuccessful")]))


@pytest.mark.parametrize("cluster", [{"coordinator_count": 3}], indirect=True)
def test_a_held_and_then_a_stale_model_through_failovers(cluster, tmp_path):
    def scrape_models(added_seconds=0):
        samples = scrape_cluster(cluster).items()
        return {
            series: float(value) + added_seconds * ("age" in series)
            for series, value in samples
            if series.startswith(("fewround_model", "fewround_leader"))
        }

    def get_age(samples):
        (age,) = (value for series, value in samples.items() if "publication_age" in series)
        return age

    (tmp_path / "fire").mkdir()
    portfolio, labels = Portfolio(cluster, tmp_path / "fire"), 'dataset="fire",model="fire.a"'
    portfolio.create_model()
    never_run = scrape_models(27 * 3600)
    portfolio.run_delivery("1", create_rows(1))
    published = scrape_models()
    held_id = portfolio.run_delivery("2", create_rows(2, rate=3), exit_code=3)["a"]["job_id"]
    held = scrape_models()
    cluster.restart(cluster.get_leader())
    cluster.recover()
    stale = scrape_models(27 * 3600)
    assert get_age(published) < get_age(held) < get_age(stale) - 27 * 3600
    accepted_at = time.time()
    cluster.client.accept_job(held_id)
    accepted = scrape_models()
    assert get_age(accepted) < time.time() - accepted_at
    alerts = [f"ModelUnpublished {labels}", f"ModelStale {labels}"]
    assert_alerts(
        (never_run, alerts[1:]),
        (published, []),
        (held, alerts[:1]),
        (stale, alerts),
        (accepted, []),
    )
    assert_alerts((stale, alerts), ({}, [*alerts, "NoLeader"]), last_phase_minutes=5)


def test_a_rejected_worker_and_an_invalid_token_file(tmp_path):
    write_blocks(TABLE, tmp_path / "data", worker_count=1)
    with run_cluster_with_tokens(tmp_path, []) as cluster:

        def scrape_coordinator():
            return parse_samples(send_request(cluster, "/metrics")[1], "coordinator-1")

        healthy = scrape_coordinator()
        send_request(cluster, f"{CONNECT_PATH}?name=w9", token="wrong")
        rejected = scrape_coordinator()
        get_token_path(cluster).write_text(get_token_path(cluster).read_text() + "\n[")
        wait_until(lambda: b"token_file_valid 0.0" in send_request(cluster, "/metrics")[1])
        invalid = scrape_coordinator() | {x: rejected[x] for x in rejected if "rejected" in x}
    alerts = ["WorkerRejected", "TokenFileInvalid"]
    assert_alerts((healthy, []), (rejected, alerts[:1]), (invalid, alerts))


def test_no_leader_and_then_a_day_without_a_commit(cluster):
    healthy = scrape_cluster(cluster)
    cluster.kill("coordinator-1")
    stopped = scrape_cluster(cluster)
    set_faults(cluster, clock_offset_seconds=27 * 3600)
    launch_faulty_node(cluster, "coordinator-1")
    cluster.recover()
    stale = scrape_cluster(cluster)
    deliver_file(cluster, DELIVERY)
    cluster.client.commit_dataset(DATASET)
    assert_alerts(
        (healthy, []),
        (stopped, ["NoLeader"]),
        (stale, [name_alert("SnapshotStale")]),
        (scrape_cluster(cluster), []),
    )


@pytest.mark.parametrize("setting", ["certificate_file", "etcd_certificate_file", "ca_file"])
def test_a_certificate_that_expires_in_ten_days(tmp_path, setting):
    directory = tmp_path / "coordinator-1"
    configuration_path = directory / "coordinator.toml"

    def scrape_coordinator():
        client = json.loads((tmp_path / "cluster.json").read_text())
        headers = {"Authorization": f"Bearer {client['token']}"}
        request = urllib.request.Request(f"{client['coordinators'][0]}/metrics", headers=headers)
        context = create_client_context(tmp_path / "ca.pem")
        with suppress(OSError), urllib.request.urlopen(request, context=context) as response:
            content = response.read()
            return b"fewround_leader 1.0" in content and parse_samples(content, "coordinator-1")

    def start_and_scrape(after_start=lambda: None):
        words = ["coordinator", "--config", configuration_path, "--state-dir", tmp_path / "state"]
        with subprocess.Popen([*COMMAND, *words]) as process:
            try:
                wait_until(
                    lambda: main(["store", "confirm", f"--config={tmp_path}/cluster.json"]) == 0
                )
                wait_until(scrape_coordinator)
                after_start()
                return scrape_coordinator()
            finally:
                process.kill()

    with reserve_ports(1) as (port,):
        run_command("init", tmp_path, "--coordinator", f"localhost:{port}")
        valid, path = (directory / "certificate.pem").read_bytes(), directory / "tested.pem"
        path.write_bytes(valid)
        settings = {"etcd_certificate_file": "certificate.pem", "etcd_key_file": "key.pem"}
        settings[setting] = path.name
        lines = [f'{key} = "{value}"' for key, value in settings.items()]
        lines += re.sub(rf"(?m)^{setting} .*", "", configuration_path.read_text()).splitlines()
        configuration_path.write_text("\n".join(lines))
        healthy = start_and_scrape()

        keys = [x.read_bytes() for x in (directory / "key.pem", tmp_path / "authority/ca.key")]
        expiring = certificates.create_node_certificate("x", "localhost", *keys, timedelta(days=10))
        path.write_bytes(expiring if setting == "certificate_file" else valid + expiring)
        renewed_on_disk = start_and_scrape(lambda: path.write_bytes(valid))
    assert_alerts((healthy, []), (renewed_on_disk, [f'CertificateExpiring setting="{setting}"']))


@pytest.mark.parametrize("cluster", [{"zone_count": 3}], indirect=True)
def test_a_lost_zone_leaves_blocks_in_one_zone(cluster):
    healthy = scrape_cluster(cluster)
    cluster.kill("w0")
    wait_until(lambda: cluster.client.get_status()["single_zone_counts"] == {DATASET: 4})
    degraded = scrape_cluster(cluster)
    cluster.recover()
    wait_until(lambda: cluster.client.get_status()["single_zone_counts"] == {DATASET: 0})
    alerts = ["ZoneLost", "WorkerMissing", name_alert("SingleZone"), name_alert("UnderReplicated")]
    assert_alerts((healthy, []), (degraded, alerts), (scrape_cluster(cluster), []))
