"""Checks of what refits report beside their estimates. Each yields a message per violation."""

import math

from tests.history.answer_checks import list_ranges
from tests.history.history import create_blocks
from tests.history.oracle import MODELS_BY_FORMULA, compute_totals

TOTAL_PRECISION = 1e-4  # relative, of an expected total
IDLE_DELAY_SECONDS = 2.0  # after a fit, before workers compute the sums of its refit


def list_refits(history):
    """Return (job, snapshot's block descriptions, previous fit's result) of each complete one."""
    return [
        (job, descriptions, history.jobs[job.submission["previous_job_id"]].result)
        for job, descriptions in history.list_fits()
        if job.is_refit
    ]


def list_stored_exchanges(manifest):
    return [e for e in manifest["exchanges"] + manifest["rounds"] if "read_blocks" in e]


def check_refit_changes(history):
    """A refit names its previous fit, and has that fit's totals on the new and on all rows."""
    for job, descriptions, previous in list_refits(history):
        origin, changes = job.result["manifest"]["refit"], job.result["changes"]
        previous_snapshot = previous["manifest"]["snapshot"]
        if (origin["job_id"], origin["snapshot"]) != (previous["job_id"], previous_snapshot):
            yield f"Job {job.id} started from job {previous['job_id']}, not {origin['job_id']}"
        model = MODELS_BY_FORMULA[job.submission["model"]["formula"]]
        blocks = create_blocks(descriptions)
        own_total, previous_total = (
            compute_totals(model, result["coefficients"], blocks)[1]
            for result in (job.result, previous)
        )
        rate_change = own_total / previous_total - 1
        if not abs(changes["rate_change"] - rate_change) <= TOTAL_PRECISION:
            yield f"Job {job.id}: rate_change {changes['rate_change']}, expected {rate_change}"
        previous_ids = {block["id"] for block in previous["manifest"]["blocks"]}
        new = [block for block in descriptions if block["id"] not in previous_ids]
        totals = compute_totals(model, previous["coefficients"], create_blocks(new))
        expected = [len(new), sum(block["row_count"] for block in new), *totals]
        keys = ("block_count", "row_count", "actual", "expected")
        reported = [changes["new_blocks"][key] for key in keys]
        precisions = (0, 0, 1e-9, TOTAL_PRECISION)
        if not all(
            abs(value - reference) <= precision * abs(reference)
            for value, reference, precision in zip(reported, expected, precisions, strict=True)
        ):
            yield f"Job {job.id}: new_blocks has {reported}, expected {expected}"


def list_saved_bases(result):
    manifest = result["manifest"]
    bases = [(manifest.get(name) or {}).get("basis") for name in ("refit", "expected_jump")]
    return list(filter(None, [manifest.get("next_basis"), *bases]))


def may_store_sums(history, job, refit, block_id):
    """Return whether `job`, or the idle work after it, may store the block's sums for `refit`.

    Idle work has no deadline, and also covers the files that arrive after its job.
    """
    manifest = (job.result or {}).get("manifest", {})
    previous = history.jobs[refit.submission["previous_job_id"]].result
    is_complete_fit = manifest and not job.is_refit
    if is_complete_fit and manifest.get("next_basis") not in list_saved_bases(previous):
        return False
    finished_at = min(job.finished_at, manifest.get("finished_at", math.inf))
    if finished_at + IDLE_DELAY_SECONDS < refit.finished_at:
        return True
    snapshots = job.snapshots & history.snapshot_indices.keys()
    return job.is_refit and all(
        any(block["id"] == block_id for block in history.get_descriptions(snapshot))
        for snapshot in snapshots
    )


def may_have_stored_sums(history, job, worker, block_id):
    """Return whether the model's sums of the block were stored since `worker` last had no state."""
    if history.list_faults(job.submitted_at, job.finished_at):
        return True  # a fault repeats tasks, which then find what their first attempt stored
    emptied_at, restored_at = (
        max(
            (e["end"] for e in events if e["worker"] == worker and e["end"] < job.submitted_at),
            default=0,
        )
        for events in (history.events["empty_state"], history.events["old_state"])
    )
    return any(
        other is not job
        and other.submission["model"] == job.submission["model"]
        and other.submitted_at < job.finished_at
        and other.finished_at > (emptied_at if emptied_at > restored_at else 0)
        and may_store_sums(history, other, job, block_id)
        for other in history.jobs.values()
    )


def check_read_blocks(history):
    """Only refits use stored sums, and a block whose holder had none is listed as read."""
    for job, _ in history.list_fits():
        manifest = job.result["manifest"]
        entries = list_stored_exchanges(manifest)
        if entries and not job.is_refit:
            yield f"Job {job.id} is not a refit, and used stored sums"
        for entry in entries:
            counts = [manifest["blocks"][index]["row_count"] for index in entry["read_blocks"]]
            if not len(counts) <= entry["read_row_count"] <= sum(counts):
                yield f"Job {job.id} read {entry['read_row_count']} rows of blocks with {counts}"
        first = manifest["rounds"][0]
        if first not in entries or any(e["name"] == "stored_sums" for e in entries):
            continue
        for contribution in first["contributions"]:
            indices = {index for index, _, _ in list_ranges(manifest, contribution)}
            for index in sorted(indices - set(first["read_blocks"])):
                worker, block = contribution["worker"], manifest["blocks"][index]
                source = history.get_computing_job(job)
                if not may_have_stored_sums(history, source, worker, block["id"]):
                    yield f"Job {job.id}: {worker} had no stored sums of {block['path']}"


def classify_reads(job):
    """Return which rows the round that certified the refit `job` read."""
    last = job.result["manifest"]["rounds"][-1]
    if "read_blocks" not in last:
        return "without_stored_sums"
    return {0: "none", last["row_count"]: "all"}.get(last["read_row_count"], "some")


CHECKS = [check_refit_changes, check_read_blocks]
