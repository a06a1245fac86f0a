"""Checks of commits against what the producer meant. Each yields a message per violation."""

from collections import Counter

from tests.history.consistency_checks import describe_call
from tests.history.data import REPLICA_COUNT
from tests.history.statements import get_commit_name

PRODUCER_PREFIX = "producer"  # of the names of the clients that send sufficient options
ORDER_CODES = {"stale_parent"}  # of a request whose delivery another commit has taken
# The globs of `remove` then match the corrected files themselves.
REPEATED_REMOVAL_CODES = {"unexpected_row_count", "missing_blocks"}
WORKER_FAILURE_CODES = {"comparison_failed"}
# The files of a silent member are unknown, so they may seem absent. They never seem repeated.
SILENCE_CODES = {
    *("silent_members", "missing_blocks", "unfinished_delivery", "ambiguous_changes"),
    *("unexpected_row_count", "unknown_column"),
}
RELAY_ACTIONS = ("kill_relays", "pause_relays")
RECONNECTION_SECONDS = 3.0
CHILD_STALL_ACTIONS = ("pause_children", "slow_worker")
WORKER_PAUSE_ACTIONS = ("pause_workers", "stall_workers")
BRIEF_PAUSE_SECONDS = 12.0  # a commit waits until a worker has been silent for 15 s


def has_exact_files(history, delivery, call):
    """Return whether the disks had all replicas of `delivery`, and nothing else, during `call`."""
    copies = Counter()
    for worker in history.list_workers():
        first, *others = history.list_disk_states(worker, call["start"], call["end"])
        if None in first.values() or any(files != first for files in others):
            return False
        copies.update((path, *rows) for path, rows in first.items())
    return copies == {
        (block["path"], block["id"], 0, block["row_count"]): REPLICA_COUNT
        for block in delivery["blocks"]
    }


def list_added_holders(history, delivery, call):
    """Return, for each block that `delivery` adds, the workers that had it throughout `call`."""
    previous = history.deliveries[history.deliveries.index(delivery) - 1]
    added = [block for block in delivery["blocks"] if block not in previous["blocks"]]
    held_rows = {
        worker: history.get_constant_files(worker, call["start"], call["end"]).values()
        for worker in history.list_workers()
    }
    return [
        {name for name, rows in held_rows.items() if [block["id"], 0, block["row_count"]] in rows}
        for block in added
    ]


def is_delivered(history, delivery, call):
    """A delivery file needs one holder of each added block, whatever else the disks have."""
    if "deliveries" in call["request"]:
        return all(list_added_holders(history, delivery, call))
    return has_exact_files(history, delivery, call)


def list_finished_commits(history):
    """Yield (delivery, call) for each commit that the producer sent for a correct delivery."""
    calls = [
        call
        for call, _ in history.list_responses("commit_dataset")
        if call["client"].startswith(PRODUCER_PREFIX)
    ]
    for delivery in history.deliveries:
        finished_at = delivery.get("finished_at", delivery["end"])
        for call in calls:
            is_after_delivery = finished_at < call["start"] and call["end"] < delivery["end"]
            if is_after_delivery and is_delivered(history, delivery, call):
                yield delivery, call


def can_refuse_commit(fault):
    """A commit waits for a briefly paused worker, and for the replacement of a paused child."""
    is_brief = fault["end"] - fault["start"] < BRIEF_PAUSE_SECONDS
    if fault["action"] in CHILD_STALL_ACTIONS + WORKER_PAUSE_ACTIONS * is_brief:
        return False
    return bool(fault["nodes"])


def list_justified_codes(history, delivery, call):
    """Return the codes of the obstacles that the faults during the commit `call` can cause."""
    workers = set(history.list_workers())
    failed_workers, disconnected_workers = set(), set()
    faults = history.list_faults(call["start"] - RECONNECTION_SECONDS, call["end"])
    for fault in filter(can_refuse_commit, faults):
        nodes = set(fault["nodes"])
        failed_workers |= workers if fault["action"] in RELAY_ACTIONS else nodes & workers
        # After a fault of a coordinator or of etcd, a new leader may lack any worker's connection.
        disconnected_workers |= nodes if nodes <= workers else workers
    silent_workers = disconnected_workers.intersection(call["response"]["silent_workers"])
    if "deliveries" in call["request"]:  # only the holders of its added blocks matter
        groups = list_added_holders(history, delivery, call)
        codes = {"missing_blocks"} if any(x <= silent_workers for x in groups) else set()
        has_failed = any(holders <= failed_workers | silent_workers for holders in groups)
        return codes | WORKER_FAILURE_CODES if has_failed else codes
    codes = WORKER_FAILURE_CODES if failed_workers else set()
    return codes | SILENCE_CODES if silent_workers else codes


def check_finished_deliveries(history):
    """A finished, correct delivery commits, unless a node fails or another commit has taken it."""
    for delivery, call in list_finished_commits(history):
        outcome = call["response"]
        codes = {obstacle["code"] for obstacle in outcome["obstacles"]}
        if outcome["snapshot"] == delivery["snapshot"]:
            codes -= ORDER_CODES | (
                REPEATED_REMOVAL_CODES if "remove" in call["request"] else set()
            )
        if outcome["status"] != "refused":
            if delivery["snapshot"] not in (None, outcome["snapshot"]):
                yield f"{describe_call(call)} returned {outcome['snapshot']}, not its delivery"
        elif not outcome["obstacles"] or codes - list_justified_codes(history, delivery, call):
            yield f"{describe_call(call)} refused a correct delivery: {outcome['obstacles']}"


def check_snapshot_sequence(history):
    """A dataset has one snapshot for each delivery, in their order, and no other."""
    expected = [delivery["snapshot"] for delivery in history.deliveries]
    for call, response in history.list_responses("get_dataset"):
        listed = [snapshot["id"] for snapshot in reversed(response["snapshots"])]
        if listed != expected[: len(listed)]:
            unexpected = [name for name in listed if name not in expected]
            yield f"{describe_call(call)} listed {unexpected or listed}, unlike the deliveries"


def check_repeated_commits(history):
    """All accepted commits with one name or key return one snapshot, changed or not."""
    snapshots = {}
    for call, outcome in history.list_responses("commit_dataset"):
        key, snapshot = get_commit_name(call["request"]), outcome["snapshot"]
        is_accepted = key and outcome["status"] != "refused"
        if is_accepted and snapshots.setdefault(key, snapshot) != snapshot:
            yield f"{describe_call(call)} returned {snapshot}, expected {snapshots[key]}"


def check_refit_commits(history):
    """A job is refused as `commit_refused` exactly if its result has a refused commit."""
    for job in history.jobs.values():
        if not job.result:
            continue
        commit_status = (job.result.get("commit") or {}).get("status")
        code = (job.result.get("reason") or {}).get("code")
        is_missing = "commit" in job.submission and job.status == "complete" and not commit_status
        if is_missing or (commit_status == "refused") != (code == "commit_refused"):
            yield f"Job {job.id} is {job.status} with code {code} and commit status {commit_status}"


CHECKS = [
    check_finished_deliveries,
    check_snapshot_sequence,
    check_repeated_commits,
    check_refit_commits,
]
