"""The exceptions of the refusal check apply only to the histories that justify them."""

import pytest

from tests.history.cause_checks import explain_false_refusal
from tests.history.history import History, Job
from tests.history.oracle import FORMER_REFUSAL_CODES


def create_refused_job(code, terms, *, finished_at, observed_at, formula="claims ~ power"):
    reason = {"code": code, "message": "refused", "retryable": True, "terms": terms}
    body = {"status": "refused", "snapshot": "second", "finished_at": finished_at, "reason": reason}
    submission = {"snapshot": None, "model": {"formula": formula}}
    return Job("job", [({"end": observed_at}, body)], submission, submitted_at=5)


@pytest.mark.parametrize(("finished_at", "is_allowed"), [(9, True), (50, False)])
def test_former_refusal_code_is_allowed_only_before_the_upgrade(finished_at, is_allowed):
    history = History([{"type": "fault", "action": "upgrade", "nodes": [], "start": 10, "end": 12}])
    [(formula, code)] = FORMER_REFUSAL_CODES.items()
    job = create_refused_job(code, [], finished_at=finished_at, observed_at=100, formula=formula)
    assert (explain_false_refusal(history, job) is None) == is_allowed


@pytest.mark.parametrize(
    ("block_id", "written_at", "is_allowed"), [("old", 0, False), ("b", 0, True), ("b", 21, False)]
)
def test_only_a_new_block_before_the_acceptance_is_a_cause(block_id, written_at, is_allowed):
    deliveries = [
        {"snapshot": "first", "blocks": [{"path": "a", "id": "old"}], "start": 0, "end": 1},
        {"snapshot": "second", "blocks": [{"path": "a", "id": "new"}], "start": 2, "end": 3},
    ]
    disk = {"type": "disk", "worker": "w", "start": written_at, "end": written_at}
    history = History(
        [
            *({"type": "delivery", **delivery} for delivery in deliveries),
            disk | {"files": {"a": [block_id, 0, 1]}},
        ]
    )
    job = create_refused_job("uncommitted_changes", ["a"], finished_at=30, observed_at=30)
    job.observations.insert(0, ({"end": 20}, {"status": "running"}))
    assert (explain_false_refusal(history, job) is None) == is_allowed


@pytest.mark.parametrize(
    ("commit_start", "files", "is_allowed"),
    [(19, {}, True), (30, {}, False), (19, {"a": ["old", 0, 1]}, False)],
    ids=["removed", "not committed yet", "on a silent worker"],
)
def test_early_refusal_needs_a_commit_and_no_copy(commit_start, files, is_allowed):
    old, new = ({"path": "a", "id": name, "row_count": 1} for name in ("old", "new"))
    commit = {"operation": "commit_dataset", "request": {}, "error": None}
    history = History(
        [
            {"type": "delivery", "snapshot": "second", "blocks": [old], "start": 2, "end": 3},
            {"type": "delivery", "snapshot": "third", "blocks": [new], "start": 4, "end": 60},
            {"type": "disk", "worker": "w", "start": 4, "end": 4, "files": files},
            {"type": "fault", "action": "pause_workers", "nodes": ["w"], "start": 6, "end": 9},
            {"type": "call", "start": commit_start, "end": 60, "response": {"snapshot": "third"}}
            | commit,
        ]
    )
    job = create_refused_job("unreachable_blocks", ["a"], finished_at=20, observed_at=20)
    job.submission["delay_timeout"] = 1800
    assert (explain_false_refusal(history, job) is None) == is_allowed


@pytest.mark.parametrize(("path", "is_allowed"), [("a", False), ("removed", False), ("b", True)])
def test_without_disks_only_a_later_delivery_is_a_cause(path, is_allowed):
    versions = {
        "first": {"a": "old", "removed": "other"},
        "second": {"a": "new"},
        "third": {"a": "new", "b": "added"},
    }
    history = History(
        [
            {"type": "delivery", "snapshot": name, "start": start, "end": start + 1}
            | {"blocks": [{"path": path, "id": block_id} for path, block_id in files.items()]}
            for start, (name, files) in enumerate(versions.items())
        ]
    )
    job = create_refused_job("uncommitted_changes", [path], finished_at=20, observed_at=20)
    assert (explain_false_refusal(history, job) is None) == is_allowed


@pytest.mark.parametrize(
    ("holder", "failover_end", "is_allowed"),
    [("lost", 3, True), ("other", 6, True), ("other", 3, False)],
    ids=["only in the lost zone", "during the failover", "after the failover"],
)
def test_zone_loss_excuses_no_refusal_for_rows_of_another_zone(holder, failover_end, is_allowed):
    block = {"path": "a", "id": "old", "row_count": 1}
    fault = {"type": "fault", "start": 2}
    history = History(
        [
            {"type": "delivery", "snapshot": "second", "blocks": [block], "start": 0, "end": 1},
            {"type": "disk", "worker": holder, "start": 0, "end": 0, "files": {"a": ["old", 0, 1]}},
            fault | {"action": "lose_zone", "nodes": ["lost"], "end": 60},
            fault | {"action": "zone_failover", "nodes": [], "end": failover_end},
        ]
    )
    job = create_refused_job("unreachable_blocks", ["a"], finished_at=20, observed_at=20)
    job.submission["delay_timeout"] = 3
    assert (explain_false_refusal(history, job) is None) == is_allowed
