"""Checks of durability, idempotency and real-time order. Each yields a message per violation."""

import bisect
import itertools
from collections import defaultdict

from tests.history.history import is_final
from tests.history.statements import get_commit_name


def check_immutable_results(history):
    """A job has one final status, and its result has the same bytes in every read."""
    for job in history.jobs.values():
        statuses = {body["status"] for _, body in job.observations if is_final(body)}
        if len(statuses) > 1:
            yield f"Job {job.id} had the final statuses {sorted(statuses)}"
        if len(job.result_texts) > 1:
            yield f"Job {job.id} had {len(job.result_texts)} different results"


def check_durable_jobs(history):
    """From its acknowledgement until a request to delete it, a job is found and listed."""

    def must_exist(job, call):
        delete_time = history.delete_times.get(job.id, float("inf"))
        return job.acknowledged_at < call["start"] and call["end"] < delete_time

    for call in history.list_calls("get_job", "get_result", "get_compact_result", "cancel_job"):
        job = history.jobs.get(call["request"]["job_id"])
        if call["error"] == "not_found" and job and must_exist(job, call):
            yield f"Job {job.id} was acknowledged, and not found at {call['end']:.3f}"
    for call, response in history.list_responses("list_jobs"):
        listed_ids = {status["job_id"] for status in response["jobs"]}
        for job in history.jobs.values():
            if job.id not in listed_ids and must_exist(job, call):
                yield f"Job {job.id} was acknowledged, and not listed at {call['end']:.3f}"


def check_durable_snapshots(history):
    """A dataset's description lists every snapshot that was acknowledged before, in order."""
    for call, response in history.list_responses("get_dataset"):
        expected = [
            entry["snapshot"] for entry in history.deliveries if entry["end"] < call["start"]
        ]
        listed = [snapshot["id"] for snapshot in response["snapshots"]]
        if [name for name in listed if name in expected] not in (expected, expected[::-1]):
            yield f"At {call['end']:.3f} the snapshots were {listed}, expected {expected}"


def check_idempotency(history):
    """A key has a further job only after a cancellation, deletion or retryable refusal."""
    jobs_by_key = defaultdict(list)
    for job in history.jobs.values():
        jobs_by_key[job.submission["idempotency_key"]].append(job)

    def can_precede(job, successor):
        is_replaceable = (
            job.status in ("cancelled", "failed")
            or job.id in history.delete_times
            or (job.status == "refused" and job.final_body["reason"]["retryable"])
            or (job.status == "refused" and job.snapshots != successor.snapshots)
        )
        return is_replaceable and not any(
            call["start"] > successor.acknowledged_at and "status" in body and not is_final(body)
            for call, body in job.observations
        )

    for key, jobs in jobs_by_key.items():
        for first, second in itertools.combinations(jobs, 2):
            if not can_precede(first, second) and not can_precede(second, first):
                yield f"Key {key} has the jobs {first.id} and {second.id}"


def list_regressions(observations):
    """Yield each (call, value) whose value is below one that a call had returned before."""
    observations = sorted(observations, key=lambda pair: pair[0]["end"])
    ends = [call["end"] for call, _ in observations]
    maxima = list(itertools.accumulate((value for _, value in observations), max))
    for call, value in observations:
        earlier_count = bisect.bisect_left(ends, call["start"])
        if earlier_count and value < maxima[earlier_count - 1]:
            yield call, value


def describe_call(call):
    return f"{call['operation']} by {call['client']} at {call['start']:.3f}"


def check_fresh_reads(history):
    """No call returns a job state, epoch or latest snapshot older than an earlier call did."""
    deletions = {
        call["request"]["job_id"]: call for call, _ in history.list_responses("delete_job")
    }
    for job in history.jobs.values():
        stages = [
            (call, int(is_final(body))) for call, body in job.observations if "status" in body
        ]
        stages += [(deletions[job.id], 2)] if job.id in deletions else []
        for call, _ in list_regressions(stages):
            yield f"{describe_call(call)} returned an earlier state of job {job.id}"
    epochs = [(call, status["epoch"]) for call, status in history.list_responses("get_status")]
    for call, epoch in list_regressions(epochs):
        yield f"{describe_call(call)} returned the earlier epoch {epoch}"
    for call, index in list_regressions(list_latest_snapshots(history)):
        yield f"{describe_call(call)} used the earlier snapshot of delivery {index}"


def list_latest_snapshots(history):
    """Return (call, delivery index) for each call that read or set the latest snapshot.

    A repeated commit may return the snapshot that its name or key first returned.
    """
    created = defaultdict(set)  # by key, the snapshots that it may have made
    for call in history.list_calls("commit_dataset"):
        if call["error"] or call["response"]["status"] == "committed":
            created[get_commit_name(call["request"])].update(
                delivery["snapshot"]
                for delivery in history.deliveries
                if delivery["start"] < call["end"] and call["start"] < delivery["end"]
            )
        key = get_commit_name(call["request"])
        if call["error"]:  # it may have recorded the snapshot that was the latest
            earlier = [each for each in history.deliveries if each["end"] <= call["start"]]
            created[key].update(each["snapshot"] for each in earlier[-1:])
    created.pop(None, None)
    responses = history.list_responses("commit_dataset", "get_dataset")
    pairs = []
    for call, response in sorted(responses, key=lambda pair: pair[0]["end"]):
        key, snapshot = get_commit_name(call["request"]), response["snapshot"]
        if snapshot not in created[key]:
            pairs.append((call, snapshot))
        if key and response["status"] == "unchanged":
            created[key].add(snapshot)
    for job in history.jobs.values():
        if job.submission["snapshot"] in (None, "latest") and "commit" not in job.submission:
            call = {"operation": f"job {job.id}", "client": job.observations[0][0]["client"]}
            call |= {"start": job.submitted_at, "end": job.acknowledged_at}
            pairs += [(call, snapshot) for snapshot in job.snapshots]
    indices = history.snapshot_indices
    return [
        (call, indices[snapshot]) for call, snapshot in pairs if snapshot and snapshot in indices
    ]


def check_snapshots(history):
    """Every snapshot is a whole delivery, and a job keeps the one snapshot that it asked for."""
    for call, response in history.list_responses("commit_dataset", "get_dataset"):
        snapshot = response["snapshot"]
        if response.get("status") == "refused" and snapshot != response["previous_snapshot"]:
            yield f"{describe_call(call)} was refused, and changed the snapshot"
        if snapshot and snapshot not in history.snapshot_indices:
            yield f"{describe_call(call)} returned {snapshot}, which matches no delivery"
        elif snapshot and response.get("status") != "refused":
            row_count = sum(block["row_count"] for block in history.get_descriptions(snapshot))
            if response["row_count"] != row_count:
                yield f"{describe_call(call)}: {response['row_count']} rows, expected {row_count}"
    for job in history.jobs.values():
        requested = {job.submission["snapshot"]} - {None, "latest"}
        if (commit := (job.result or {}).get("commit")) and commit["status"] != "refused":
            requested.add(commit["snapshot"])
        snapshots = job.snapshots | requested
        if len(snapshots) > 1 or not snapshots <= history.snapshot_indices.keys():
            yield f"Job {job.id} has the snapshots {sorted(snapshots)}"


def check_old_store(history):
    """While running workers know a later store, no call is answered, and some are told why."""
    for period in history.events["old_store"]:
        calls = [
            call
            for call in history.events["call"]
            if period["start"] < call["start"] and call["end"] < period["end"]
        ]
        for call in calls:
            if call["error"] in (None, "unfinished", "not_found"):
                yield f"{describe_call(call)} was answered from an old or empty store"
        if not any(call["error"] == "store_behind" for call in calls):
            yield f"The store of {period['start']:.3f} was not reported as store_behind"


def check_termination(history):
    """After the faults are healed, the cluster recovers and every job ends."""
    for event in history.events["timeout"]:
        yield event["message"]
    for job in history.jobs.values():
        if not job.status and job.id not in history.delete_times:
            yield f"Job {job.id} never ended"


CHECKS = [
    check_immutable_results,
    check_durable_jobs,
    check_durable_snapshots,
    check_idempotency,
    check_fresh_reads,
    check_snapshots,
    check_old_store,
    check_termination,
]
