"""A short run of the history checker on a table in MinIO, and edits that its checks must detect."""

import copy

from tests.history.checker import find_violations, summarize_history
from tests.history.history import History
from tests.history.runs import MINIMUM_FIT_COUNT
from tests.history.shared.checks import check_storage_causes, check_uncommitted_versions
from tests.history.shared.runs import run_shared


def test_promises_hold_under_faults_and_the_checks_detect_violations(tmp_path):
    events = run_shared(tmp_path, 1, 15, coordinator_count=1, worker_count=3, base_row_count=50_000)
    history = History(events)
    assert find_violations(history) == {}, f"The history and the logs are in {tmp_path}"
    summary = summarize_history(history)
    assert summary["checked_fits"] >= MINIMUM_FIT_COUNT and summary["fits_during_a_fault"] > 0
    assert summary["faults"]["fail_store"] and summary["snapshots"] > 1

    edited = History(copy.deepcopy([event for event in events if event["type"] != "fault"]))
    job = next(job for job, _ in edited.list_fits() if not job.ignores_uncommitted_files)
    job.result["manifest"]["snapshot"] = edited.deliveries[0]["snapshot"]
    edited.deliveries[1]["finished_at"] = 0
    assert any(job.id in message for message in check_uncommitted_versions(edited))
    job.final_body.update(status="refused", reason={"code": "unreachable_blocks"})
    assert any(job.id in message for message in check_storage_causes(edited))
