"""Every nightly delivery passes without faults, and each check fails on an edited history."""

import copy
import json
import time

import pytest

from tests.history.checker import find_violations
from tests.history.history import History
from tests.history.nightly import checks, oracle, run_checks
from tests.history.nightly.producer import NightlyProducer
from tests.history.nightly.tables import DATASET
from tests.history.recorder import read_events
from tests.history.runs import create_nightly_producer
from tests.history.workload import RECOVERY_TIMEOUT

KINDS = {name.removeprefix("deliver_") for name in vars(NightlyProducer) if "deliver_" in name}


def run_delivery(producer):
    """Each has its own timeout, since a fit of removed files waits 15 s for a missing volume."""
    producer.workload.deadline = time.monotonic() + RECOVERY_TIMEOUT
    producer.run_next_delivery()


@pytest.fixture(scope="module")
def recorded_events(system):
    producer = create_nightly_producer(system.recorder, system.cluster, 2, seed=0, identity="key")
    for _ in range(2):  # the first months, and then one delivery of every kind
        run_delivery(producer)
        while producer.pending_deliveries:
            run_delivery(producer)
    producer.workload.read_jobs_and_snapshots()
    return read_events(system.recorder.path)


def test_every_kind_of_delivery_passes(recorded_events):
    assert find_violations(History(recorded_events)) == {}
    summary = checks.summarize_nights(History(recorded_events, DATASET))
    assert summary["deliveries"].keys() == KINDS | {"initial"}
    assert {"repeated_rows", "unfinished_delivery"} <= summary["commit_obstacles"].keys()
    assert summary["refusals"].keys() == {"separation", "unreachable_blocks"}
    assert summary["repeated_keys"] > 0
    assert summary["results_of_runs"].keys() == {"published", "held", "refused"}


def get_limit(result, name):
    return next(limit for limit in result["changes"]["limits"] if limit["name"] == name)


def get_coefficient(result, parsed_name):
    return next(x for x in result["coefficients"] if oracle.parse_name(x["name"]) == parsed_name)


def shift_estimate(result):
    row = get_coefficient(result, "age")
    row["estimate"] += 0.02 * row["standard_error"]


def refuse_job(result, code):
    result.update(status="refused", reason={"code": code, "message": "The claims are missing."})


# The kind of the delivery whose first refit is edited, the edit, and the check that must fail.
EDITS = {
    "drift": ("compaction", shift_estimate, checks.check_nightly_fits),
    "number_as_factor": (
        "day_as_text",
        lambda x: get_coefficient(x, "age").update(name="age[T.19]"),
        checks.check_nightly_fits,
    ),
    "order_of_text": (
        "month",
        lambda x: get_coefficient(x, "high").update(name="C(band)[T.low]"),
        checks.check_nightly_fits,
    ),
    "merged_into_december": (
        "pending_month",
        lambda x: x["merged_levels"][0].update(fallback="12"),
        checks.check_nightly_fits,
    ),
    "missed_delivery_ratio": (
        "day_without_claims",
        lambda x: get_limit(x, "delivery_ratio").update(status="passed"),
        checks.check_limits,
    ),
    "unnamed_file": (
        "day_without_claims",
        lambda x: get_limit(x, "delivery_ratio").update(files=[]),
        checks.check_limits,
    ),
    "missed_unit": (
        "day_in_thousands",
        lambda x: get_limit(x, "rms_rate_change").update(status="passed"),
        checks.check_limits,
    ),
    "false_alarm": (
        "month",
        lambda x: get_limit(x, "delivery_ratio").update(status="broken"),
        checks.check_limits,
    ),
    "wrong_rate_change": (
        "new_window",
        lambda x: get_limit(x, "mean_rate_change").update(value=0.049),
        checks.check_limits,
    ),
    "refused_window": (
        "new_window",
        lambda x: refuse_job(x, "invalid_value"),
        checks.check_nightly_refusals,
    ),
    "refused_pending_month": (
        "pending_month",
        lambda x: refuse_job(x, "separation"),
        checks.check_nightly_refusals,
    ),
    "advised_fallback": (
        "month_without_claims",
        lambda x: x["reason"].update(message="Claims are missing. Name a fallback."),
        checks.check_nightly_refusals,
    ),
}


@pytest.mark.parametrize(("kind", "apply_edit", "check"), EDITS.values(), ids=EDITS)
def test_check_detects_each_edit(recorded_events, kind, apply_edit, check):
    events = copy.deepcopy(recorded_events)
    history = History(events, DATASET)
    snapshot = next(x["snapshot"] for x in history.deliveries if x.get("kind") == kind)
    job = next(x for x in history.jobs.values() if x.is_refit and x.snapshots == {snapshot})
    apply_edit(job.result)
    for call, _ in job.observations:
        if call["operation"] == "get_result" and not call["error"]:
            call["response"] = json.dumps(job.result)
    assert any(job.id in message for message in check(History(events, DATASET)))


def find_run_result(history, kind):
    """Return the last observation of the first model's result for the first delivery of `kind`."""
    snapshot = next(x["snapshot"] for x in history.deliveries if x.get("kind") == kind)
    results = [result for _, result in run_checks.list_run_results(history)]
    return [x for x in results if (x["snapshot"], x["model"]) == (snapshot, "model-0")][-1]


def shift_documents(history):
    for call, text in history.list_responses("get_model_result"):
        if call["request"]["name"] == "model-0":
            shift_estimate(document := json.loads(text))
            call["response"] = json.dumps(document)


def get_last_listing(history):
    return history.list_responses("list_model_results")[-1][1]["results"]


RUN_EDITS = {
    "drift": (shift_documents, run_checks.check_run_results),
    "published_defect": (
        lambda x: find_run_result(x, "day_without_claims").update(status="published"),
        run_checks.check_run_results,
    ),
    "other_snapshot": (
        lambda x: find_run_result(x, "month").update(snapshot=x.deliveries[0]["snapshot"]),
        run_checks.check_run_results,
    ),
    "held_after_correction": (
        lambda x: find_run_result(x, "timestamps").update(status="held"),
        run_checks.check_run_results,
    ),
    "refused_delivery": (
        lambda x: find_run_result(x, "month").update(status="refused", message="separation"),
        run_checks.check_run_results,
    ),
    "lost_result": (lambda x: get_last_listing(x).pop(), run_checks.check_published_results),
    "replaced_result": (
        lambda x: get_last_listing(x)[-1].update(job_id="other"),
        run_checks.check_published_results,
    ),
}


@pytest.mark.parametrize(("apply_edit", "check"), RUN_EDITS.values(), ids=RUN_EDITS)
def test_check_detects_each_edit_of_a_run(recorded_events, apply_edit, check):
    history = History(copy.deepcopy(recorded_events), DATASET)
    apply_edit(history)
    assert list(check(history))
