"""The causes of refusals in shared storage, where no row depends on a particular worker."""

from tests.history import cause_checks
from tests.history.commit_checks import PRODUCER_PREFIX
from tests.history.consistency_checks import describe_call

STORE_ACTION = "fail_store"
# A worker's last failure stands until its next attempt, and it needs time to connect.
RECOVERY_SECONDS = 10.0
STORAGE_CODES = (*cause_checks.BLOCK_CODES, "uncommitted_changes")


def has_outage(history, start, end):
    """Return whether the store has failed, or no worker was free of faults throughout."""
    faults = history.list_faults(start - RECOVERY_SECONDS, end)
    actions = {STORE_ACTION, "damage_worker_state", *cause_checks.DISCONNECTING_ACTIONS}
    faulty_nodes = {name for fault in faults for name in fault["nodes"]}
    has_worker = set(history.events["location"][0]["workers"]) - faulty_nodes
    return not has_worker or any(fault["action"] in actions for fault in faults)


def explain_false_refusal(history, job):
    code = job.final_body["reason"]["code"]
    if code not in STORAGE_CODES:
        return cause_checks.explain_false_refusal(history, job)
    if code == "unreadable_block":
        return "no object was deleted or overwritten"
    if code == "unreachable_blocks":
        is_true = has_outage(history, job.submitted_at, job.finished_at)
        return None if is_true else "the store and a worker were healthy"
    is_pending = any(
        delivery["start"] < job.finished_at and job.submitted_at < delivery["end"]
        for delivery in history.deliveries
    )
    return None if is_pending and not job.ignores_uncommitted_files else "all was committed"


def check_storage_causes(history):
    """Each refusal of a job, or of the producer's commit, has a true cause. No job fails."""
    for job in history.list_jobs("refused"):
        if explanation := explain_false_refusal(history, job):
            yield f"Job {job.id}: false refusal, as {explanation}: {job.final_body['reason']}"
    for job in history.list_jobs("failed"):
        yield f"Job {job.id} failed: {job.final_body.get('error')}"
    for call, outcome in history.list_responses("commit_dataset"):
        codes = {obstacle["code"] for obstacle in outcome["obstacles"]}
        if has_outage(history, call["start"], call["end"]):
            codes -= {"storage_unavailable", "comparison_failed"}
        if not call["client"].startswith(PRODUCER_PREFIX):  # it may repeat an earlier version
            codes -= {"table_conflict"}
        if codes:
            yield f"{describe_call(call)} refused a correct version: {outcome['obstacles']}"


def check_uncommitted_versions(history):
    """A job that names no snapshot gets every version that was written before its submission."""
    for job, _ in history.list_fits():
        index = history.snapshot_indices[job.result["manifest"]["snapshot"]]
        later = history.deliveries[index + 1 : index + 2]
        is_stale = any(delivery["finished_at"] < job.submitted_at for delivery in later)
        is_checked = not has_outage(history, job.submitted_at, job.acknowledged_at)
        if is_stale and is_checked and not job.ignores_uncommitted_files:
            yield f"Job {job.id} is complete, but the table had a later version"


CHECKS = [check_storage_causes, check_uncommitted_versions]


def adapt_checks(checks):
    """Return `checks` without the one that explains refusals by the workers' disks."""
    return [check for check in checks if check is not cause_checks.check_true_causes] + CHECKS
