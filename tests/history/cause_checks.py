"""Checks that each refusal, cancellation and error had a true cause, and each cause its refusal."""

import math

from tests.history.history import covers_rows
from tests.history.oracle import FORMER_REFUSAL_CODES, REFUSAL_CODES
from tests.history.workload import TRANSIENT_ERRORS

RECONNECTION_SECONDS = 1.0
QUORUM_RECOVERY_SECONDS = 10.0  # a fault's record ends before a restarted process has connected
BLOCK_CODES = ("unreachable_blocks", "unreadable_block")
# A restarted coordinator has no connection to any worker at first.
DISCONNECTING_ACTIONS = (
    *("kill_leader", "kill_coordinators", "replace_store", "upgrade"),
    *("stop_leader", "zone_failover"),
    *("kill_relays", "pause_relays"),  # their workers have no other connection to the leader
)
WRITE_FAILURE_ACTIONS = ("fill_disk", "fail_writes")


def list_reachable_workers(history, job):
    """Return the workers that no fault separated from the leader at any time during `job`."""
    faults = history.list_faults(job.submitted_at - RECONNECTION_SECONDS, job.finished_at)
    if any(fault["action"] in DISCONNECTING_ACTIONS for fault in faults):
        return []
    faulty_nodes = {name for fault in faults for name in fault["nodes"]}
    return [worker for worker in history.list_workers() if worker not in faulty_nodes]


def list_uncommitted_paths(history, snapshot, files):
    """Return the paths in `files` that are neither in `snapshot` nor tombstones.

    A damaged file has no identity. At a path of the snapshot it is a lost copy of that block.
    """
    deliveries = history.deliveries[: history.snapshot_indices[snapshot] + 1]
    ids = {block["id"] for delivery in deliveries for block in delivery["blocks"]}
    paths = {block["path"] for block in history.get_descriptions(snapshot)}
    return [path for path, rows in files.items() if not (rows[0] in ids if rows else path in paths)]


def list_unobserved_changes(history, job, snapshot):
    """Without a record of the disks, any later delivery that has begun may be on some of them."""
    later = history.deliveries[history.snapshot_indices[snapshot] + 1 :]
    ids = {block["id"] for block in history.get_descriptions(snapshot)}
    return {
        block["path"]
        for delivery in ([] if history.list_workers() else later)
        for block in delivery["blocks"]
        if delivery["start"] < job.finished_at and block["id"] not in ids
    }


def has_damaged_or_changing_copy(history, job, path):
    """A file that is being overwritten is damaged until the write ends."""
    for worker in history.list_workers():
        states = history.list_disk_states(worker, job.submitted_at, job.finished_at)
        versions = [files[path] for files in states if path in files]
        if None in versions or any(rows != versions[0] for rows in versions):
            return True
    return False


def may_be_committed(history, delivery, time):
    """Return whether a commit that began before `time` may have made `delivery` a snapshot."""
    return any(
        call["start"] < min(time, delivery["end"])
        and call["end"] > delivery["start"]
        and (call["error"] or call["response"]["snapshot"] == delivery["snapshot"])
        for call in history.list_calls("commit_dataset")
    )


def are_removed_everywhere(history, job, snapshot, paths):
    """Return whether a commit removed the blocks at `paths`, and even silent workers lack them."""
    blocks = [block for block in history.get_descriptions(snapshot) if block["path"] in paths]
    files = list_constant_rows(history, job, history.list_workers())
    ids = {block["id"] for block in blocks}
    return not any(has_whole_block(files, block) for block in blocks) and any(
        ids.isdisjoint(block["id"] for block in delivery["blocks"])
        and may_be_committed(history, delivery, job.finished_at)
        for delivery in history.deliveries[history.snapshot_indices[snapshot] + 1 :]
    )


def list_constant_rows(history, job, workers):
    """Return (block id, start, stop) of each intact file that `workers` had throughout `job`."""
    return [
        rows
        for worker in workers
        for rows in history.get_constant_files(worker, job.submitted_at, job.finished_at).values()
        if rows
    ]


def has_whole_block(held_rows, block):
    ranges = [rows[1:] for rows in held_rows if rows[0] == block["id"]]
    return covers_rows(ranges, block["row_count"])


def explain_false_block_refusal(history, job, snapshot, paths):
    is_early = job.finished_at - job.submitted_at < job.submission["delay_timeout"]
    if is_early and not are_removed_everywhere(history, job, snapshot, paths):
        return "it came before delay_timeout"
    blocks = {block["path"]: block for block in history.get_descriptions(snapshot)}
    if not paths or not set(paths) <= blocks.keys():
        return "its terms are not paths of the snapshot"
    held_rows = list_constant_rows(history, job, list_reachable_workers(history, job))
    for path in paths:
        if has_whole_block(held_rows, blocks[path]):
            return f"{path} had a reachable holder throughout"
    changed_paths = list_unobserved_changes(history, job, snapshot)
    if job.final_body["reason"]["code"] == "unreadable_block" and not any(
        path in changed_paths or has_damaged_or_changing_copy(history, job, path) for path in paths
    ):
        return "no worker had a damaged copy"
    return None


def explain_false_uncommitted_refusal(history, job, snapshot, paths):
    if job.ignores_uncommitted_files:
        return "the job named its snapshot"
    uncommitted_paths = {
        path
        for worker in history.list_workers()
        for files in history.list_disk_states(worker, job.submitted_at, job.acknowledged_at)
        for path in list_uncommitted_paths(history, snapshot, files)
    }
    uncommitted_paths |= list_unobserved_changes(history, job, snapshot)
    if not paths or not set(paths) <= uncommitted_paths:
        return f"the uncommitted paths were {sorted(uncommitted_paths)}"
    return None


def precedes_upgrade(history, job):
    """Use the coordinator's finish time, since a client may observe the final status late."""
    times = [body["finished_at"] for _, body in job.observations if body.get("finished_at")]
    faults = history.list_faults(min(times, default=job.finished_at), math.inf)
    return any(fault["action"] == "upgrade" for fault in faults)


def explain_false_refusal(history, job):
    """Return why the refusal of `job` is false, or None if the history supports it."""
    reason = job.final_body["reason"]
    if not reason["message"] or "coefficients" in (job.result or {}):
        return "it has coefficients or no message"
    if reason["code"] == "commit_refused":  # `check_finished_deliveries` checks the obstacles
        is_valid = "commit" in job.submission and reason["retryable"] and not job.snapshots
        return None if is_valid else "it has a snapshot or no commit, or is not retryable"
    if reason["code"] not in (*BLOCK_CODES, "uncommitted_changes"):
        formula = job.submission["model"]["formula"]
        if precedes_upgrade(history, job) and reason["code"] == FORMER_REFUSAL_CODES.get(formula):
            return None
        expected_code = REFUSAL_CODES.get(formula)
        return None if reason["code"] == expected_code else f"expected {expected_code or 'a fit'}"
    if not reason["retryable"]:
        return "it is not retryable"
    for snapshot in job.snapshots & history.snapshot_indices.keys():
        if reason["code"] in BLOCK_CODES:
            return explain_false_block_refusal(history, job, snapshot, reason["terms"])
        return explain_false_uncommitted_refusal(history, job, snapshot, reason["terms"])
    return None


def check_true_causes(history):
    """A job that is not complete was refused for a true reason, or cancelled on request."""
    for job in history.list_jobs("refused"):
        if explanation := explain_false_refusal(history, job):
            yield f"Job {job.id}: false refusal, as {explanation}: {job.final_body['reason']}"
    for job in history.list_jobs("cancelled"):
        if history.cancel_times.get(job.id, float("inf")) > job.finished_at:
            yield f"Job {job.id} was cancelled without a request"
    for job in history.list_jobs("failed"):
        yield f"Job {job.id} failed: {job.final_body.get('error')}"


def check_required_refusals(history):
    """No fit is returned for a model without an estimate, or despite a forgotten commit."""
    for job in history.list_jobs("complete"):
        if code := REFUSAL_CODES.get(job.submission["model"]["formula"]):
            yield f"Job {job.id} is complete, expected the refusal {code}"
    for job, _ in history.list_fits():
        manifest = job.result["manifest"]
        if job.ignores_uncommitted_files:
            continue
        contributors = {x["worker"] for entry in manifest["rounds"] for x in entry["contributions"]}
        # Only a fault lets a worker answer a task and omit its scan.
        responsive_workers = contributors.intersection(list_reachable_workers(history, job))
        silent_workers = set(manifest["silent_workers"]) - responsive_workers
        for worker in set(history.list_workers()) - silent_workers:
            files = history.get_constant_files(worker, job.submitted_at, job.acknowledged_at)
            for path in list_uncommitted_paths(history, manifest["snapshot"], files):
                yield f"Job {job.id} is complete, but {worker} had the uncommitted {path}"


def may_lack_quorum(history, call):
    """Return whether a fault may have separated the leader from at least two workers.

    Every block has two replicas, so a write never needs a particular worker.
    """
    faults = history.list_faults(call["start"] - QUORUM_RECOVERY_SECONDS, call["end"])
    nodes = {name for fault in faults for name in fault["nodes"]}
    workers = {name for name in nodes if not name.startswith(("coordinator", "etcd"))}
    may_change_leader = any(
        fault["action"] in DISCONNECTING_ACTIONS
        or (fault["action"] != "lose_zone" and not workers.issuperset(fault["nodes"]))
        for fault in faults
    )
    return may_change_leader or len(workers) > 1


def check_errors(history):
    """Calls fail only with transient errors, or with a cause in the history."""
    for call in history.events["call"]:
        source_id = call["request"].get("submission", {}).get("fit")
        is_job_missing = call["error"] == "not_found" and (
            "job_id" in call["request"]
            or history.delete_times.get(source_id, float("inf")) < call["end"]
        )
        is_store_full = call["error"] == "store_full" and any(
            fault["action"] in WRITE_FAILURE_ACTIONS
            for fault in history.list_faults(call["start"], call["end"])
        )
        is_store_old = call["error"] == "store_behind" and any(
            period["start"] < call["end"] and call["start"] < period["end"]
            for period in history.events["old_store"]
        )
        lacks_quorum = call["error"] == "too_few_workers" and may_lack_quorum(history, call)
        has_cause = is_job_missing or is_store_old or is_store_full or lacks_quorum
        if call["error"] not in (None, *TRANSIENT_ERRORS) and not has_cause:
            yield f"{call['operation']} at {call['end']:.3f}: {call['error']}: {call['message']}"


CHECKS = [check_true_causes, check_required_refusals, check_errors]
