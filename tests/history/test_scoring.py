"""A short history of scoring jobs, and edits that its checks must detect."""

import copy

from tests.history.scoring import find_violations, run_scoring, select_events


def test_outputs_are_exact_under_faults_and_the_checks_detect_violations(tmp_path):
    events = run_scoring(
        tmp_path, 1, 10, coordinator_count=1, worker_count=3, base_row_count=20_000
    )
    assert find_violations(events) == {}, f"The history and the logs are in {tmp_path}"

    edited = copy.deepcopy(events)
    select_events(edited, "output")[0]["is_exact"] = False
    select_events(edited, "staging")[0]["paths"] = ["part.tmp"]
    for job in select_events(edited, "scoring"):
        job["submission"]["overwrite"] = False
    assert find_violations(edited).keys() == {
        "check_outputs",
        "check_output_names",
        "check_cleanup",
    }
