"""Run every check on a history, and summarize what the history exercised."""

from collections import Counter

from tests.history import (
    answer_checks,
    cause_checks,
    commit_checks,
    compact_checks,
    consistency_checks,
    refit_checks,
)
from tests.history.history import History
from tests.history.nightly import checks as nightly_checks
from tests.history.nightly.tables import DATASET as NIGHTLY_DATASET
from tests.history.shared import checks as shared_checks

CHECKS = (
    answer_checks.CHECKS
    + compact_checks.CHECKS
    + refit_checks.CHECKS
    + consistency_checks.CHECKS
    + commit_checks.CHECKS
    + cause_checks.CHECKS
)


def find_violations(history):
    """Return the messages of each check that fails, by the check's name."""
    checks = shared_checks.adapt_checks(CHECKS) if history.events["location"] else CHECKS
    messages = {check.__name__: list(check(history)) for check in checks}
    nightly = History(history.all_events, NIGHTLY_DATASET)
    for check in nightly_checks.SHARED_CHECKS + nightly_checks.CHECKS:
        messages[f"{NIGHTLY_DATASET}/{check.__name__}"] = list(check(nightly))
    return {name: violations for name, violations in messages.items() if violations}


def summarize_history(history):
    fits = [job for job, _ in history.list_fits()]
    manifests = [job.result["manifest"] for job in fits]
    pairs = [
        (job.result, pooled)
        for job, pooled in answer_checks.list_pooled_fits(history)
        if answer_checks.has_expected_names(job.result, pooled)
    ]
    discarded = Counter()
    for entry in (e for manifest in manifests for e in manifest["exchanges"] + manifest["rounds"]):
        discarded.update(entry.get("discarded", {}))
    summary = {
        "calls": len(history.events["call"]),
        "call_errors": Counter(call["error"] for call in history.events["call"] if call["error"]),
        "jobs": Counter(job.status for job in history.jobs.values()),
        "refusals": Counter(
            job.final_body["reason"]["code"] for job in history.list_jobs("refused")
        ),
        "snapshots": len(history.deliveries),
        "deliveries": Counter(delivery.get("kind", "initial") for delivery in history.deliveries),
        "commits": Counter(
            outcome["status"] for _, outcome in history.list_responses("commit_dataset")
        ),
        "commits_of_finished_deliveries": len(list(commit_checks.list_finished_commits(history))),
        "commit_obstacles": Counter(
            obstacle["code"]
            for _, outcome in history.list_responses("commit_dataset")
            for obstacle in outcome["obstacles"]
        ),
        "leader_epochs": len(
            {status["epoch"] for _, status in history.list_responses("get_status")}
        ),
        "checked_fits": len(pairs),
        "compact_results": sum(bool(job.compact_texts) for job in fits),
        "jobs_with_commits": Counter(
            job.status for job in history.jobs.values() if "commit" in job.submission
        ),
        "fits_by_release": Counter(manifest["version"] for manifest in manifests),
        "refits_by_rows_read": Counter(refit_checks.classify_reads(x) for x in fits if x.is_refit),
        "fits_with_silent_workers": sum(bool(manifest["silent_workers"]) for manifest in manifests),
        "fits_across_leaders": sum(has_changed_leader(history, job) for job in fits),
        "resumed_fits": sum(map(has_replayed_exchange, manifests)),
        "shared_fits": sum("computed_by" in manifest for manifest in manifests),
        "discarded_contributions": discarded,
        "largest_drift": max((answer_checks.measure_drift(*pair) for pair in pairs), default=None),
        "largest_standard_error_deviation": max(
            (answer_checks.measure_standard_error_deviation(*pair) for pair in pairs), default=None
        ),
    }
    if faults := history.events["fault"]:
        summary |= {
            "faults": Counter(fault["action"] for fault in faults),
            "log_events": sum((Counter(e["counts"]) for e in history.events["log"]), Counter()),
            "old_stores": len(history.events["old_store"]),
            "fits_during_a_fault": sum(
                bool(history.list_faults(job.acknowledged_at, job.finished_at)) for job in fits
            ),
            "fits_running_when_a_fault_began": sum(is_interrupted(job, faults) for job in fits),
        }
    if (nightly := History(history.all_events, NIGHTLY_DATASET)).deliveries:
        summary["nightly"] = nightly_checks.summarize_nights(nightly)
    return summary


def has_changed_leader(history, job):
    """Return whether the job existed under an epoch before the one that completed it."""
    return any(
        status["epoch"] < job.result["manifest"]["epoch"] and call["start"] > job.acknowledged_at
        for call, status in history.list_responses("get_status")
    )


def has_replayed_exchange(manifest):
    tokens = (entry.get("token") for entry in manifest["exchanges"] + manifest["rounds"])
    return any(int(token.partition("/")[0]) < manifest["epoch"] for token in filter(None, tokens))


def is_interrupted(job, faults):
    """Compare the coordinator's times with the faults'; on a local cluster they share a clock."""
    manifest = job.result["manifest"]
    return any(
        manifest["submitted_at"] < fault["start"] < manifest["finished_at"] for fault in faults
    )
