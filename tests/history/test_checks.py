"""Each check fails on a real history that was edited to violate its promise."""

import copy
import json
import random

import pytest

from tests.history import data
from tests.history.checker import CHECKS, find_violations
from tests.history.clients import HttpClient, PythonClient
from tests.history.commit_checks import PRODUCER_PREFIX, check_finished_deliveries
from tests.history.deliveries import Producer
from tests.history.history import History, create_blocks
from tests.history.oracle import MODELS, fit_pooled
from tests.history.recorder import read_events

WORKERS = [data.get_worker_name(index) for index in range(2)]


@pytest.fixture(scope="module")
def recorded_events(system):
    """Every model is fitted and refitted before and after one restatement."""
    workload = system.workload
    workload.read_final_state()
    client = HttpClient(PRODUCER_PREFIX, system.cluster.configuration_path)
    producer = Producer(workload, system.disks, [client], random.Random(1), base_row_count=20_000)
    producer.file_share = 0
    producer.run_delivery(producer.deliver_restatement)
    workload.refit_models()
    workload.read_final_state()
    workload.retry_call(workload.client, "get_status")
    return read_events(system.recorder.path)


class Editor:
    """Edits the first job of a history, which fitted the first of two snapshots."""

    def __init__(self, events):
        self.events = copy.deepcopy(events)
        self.history = History(self.events)
        self.job, *_, self.last_job = self.history.jobs.values()
        self.result = copy.deepcopy(self.job.result)
        self.manifest = self.result["manifest"]
        self.contribution = self.manifest["rounds"][-1]["contributions"][0]
        self.blocks = create_blocks(self.history.deliveries[0]["blocks"])
        self.snapshots = list(self.history.snapshot_indices)

    def select_refit(self, index):
        """Edit a refit of the first model instead: 0 is before the restatement, and 1 after it."""
        model = self.job.submission["model"]
        jobs = self.history.jobs.values()
        self.job = [x for x in jobs if x.is_refit and x.submission["model"] == model][index]
        self.result = copy.deepcopy(self.job.result)
        self.manifest = self.result["manifest"]
        return self.result

    def append_call(self, operation, response, error=None, **request):
        start = self.events[-1]["end"] + 1
        call = {"type": "call", "client": "editor", "start": start, "end": start + 0.1}
        call |= {"operation": operation, "request": request, "response": response}
        self.events.append(call | {"error": error, "message": ""})

    def get_last_response(self, operation):
        return self.history.list_responses(operation)[-1][1]

    def get_exchange(self, name):
        return next(entry for entry in self.manifest["exchanges"] if entry["name"] == name)

    def use_estimates(self, blocks):
        estimates = fit_pooled(MODELS[0], blocks).estimates
        for row in self.result["coefficients"]:
            row["estimate"] = estimates[row["name"]]

    def end_job(self, status, **fields):
        self.result = {"job_id": self.job.id, "status": status, **fields}
        for call, body in self.job.observations:
            if call["operation"] == "list_jobs" or body["status"] == "complete":
                body.update(status=status, **fields)

    def refuse_job(self, code, terms=(), **submission_fields):
        self.job.submission.update(submission_fields)
        reason = {"code": code, "message": "Retry.", "retryable": True, "terms": list(terms)}
        self.end_job("refused", reason=reason)

    def create_history(self):
        replace_result(self.job, self.result)
        return History(self.events)


def replace_result(job, result):
    for call, _ in job.observations:
        if call["operation"] == "get_result" and not call["error"]:
            call["response"] = json.dumps(result)


def update_manifest(job, **fields):
    replace_result(job, job.result | {"manifest": job.result["manifest"] | fields})


def add_to(mapping, key, amount):
    mapping[key] += amount


def scale_by(mapping, key, factor):
    mapping[key] *= factor


def shift_estimate(editor):
    """The drift stays within the tolerance, but not within the stated bound."""
    row = editor.result["coefficients"][1]
    editor.use_estimates(editor.blocks)
    row["estimate"] += 0.002 * row["standard_error"]
    editor.manifest["diagnostics"]["drift_bound"] = 0.001


def overlap_ranges(editor):
    """The row total stays right: one row is counted twice and one is dropped."""
    index = editor.contribution["blocks"].pop()
    row_count = editor.manifest["blocks"][index]["row_count"]
    editor.contribution["ranges"] += [[index, 0, 10], [index, 9, row_count - 1]]


def reuse_token(editor):
    entry = editor.manifest["rounds"][-1]
    for holder in (entry, *entry["contributions"]):
        holder["token"] = editor.last_job.result["manifest"]["rounds"][-1]["token"]


def empty_disks(editor):
    for event in editor.history.events["disk"]:
        event["files"].clear()


def change_result_bytes(editor):
    response = json.dumps(editor.last_job.result, indent=1)
    editor.append_call("get_result", response, job_id=editor.last_job.id)


def duplicate_job(editor):
    status = editor.job.observations[0][1] | {"job_id": "other", "status": "complete"}
    editor.append_call("submit_job", status, submission=editor.job.submission)


def read_running_status(editor):
    editor.append_call("get_job", {"job_id": editor.job.id, "status": "running"}, job_id="")


def read_deleted_job(editor):
    editor.append_call("delete_job", {}, job_id=editor.job.id)
    editor.append_call("get_job", editor.job.observations[-1][1], job_id=editor.job.id)


def read_earlier_snapshot(editor):
    editor.append_call("get_dataset", editor.history.list_responses("get_dataset")[0][1])


def leave_job_unfinished(editor):
    status = {"job_id": "other", "status": "running"}
    editor.append_call("submit_job", status, submission={**editor.job.submission})


def add_file(editor, rows):
    editor.history.events["disk"][0]["files"]["new.parquet"] = rows


def damage_copies(editor, worker_count):
    for event in editor.history.events["disk"][:worker_count]:
        event["files"][editor.blocks[0].path] = None


def refuse_damaged_copy(editor):
    damage_copies(editor, worker_count=1)
    editor.refuse_job("uncommitted_changes", [editor.blocks[0].path])


def refuse_new_piece(editor):
    first = editor.history.events["disk"][0]
    files = first["files"] | {"piece.parquet": [editor.blocks[0].id, 0, 1]}
    times = dict.fromkeys(("start", "end"), editor.job.submitted_at)
    editor.events.insert(editor.events.index(first) + 1, first | times | {"files": files})
    editor.refuse_job("uncommitted_changes", ["piece.parquet"])


def refuse_despite_intact_copy(editor):
    damage_copies(editor, worker_count=1)
    editor.refuse_job("unreadable_block", [editor.blocks[0].path], delay_timeout=0)


def refuse_absent_block_as_unreadable(editor):
    empty_disks(editor)
    editor.refuse_job("unreadable_block", [editor.blocks[0].path], delay_timeout=0)


def refuse_last_commit(editor, code, **fields):
    editor.get_last_response("commit_dataset").update(
        status="refused", obstacles=[{"code": code}], **fields
    )


def repeat_unchanged_commit(editor):
    for snapshot in editor.snapshots:
        outcome = {"status": "unchanged", "snapshot": snapshot}
        editor.append_call("commit_dataset", outcome, idempotency_key="night")


def refuse_commit_during_fault(editor, action, node=WORKERS[0], code="comparison_failed", **fields):
    call, _ = editor.history.list_responses("commit_dataset")[-1]
    times = {"start": call["start"], "end": call["start"] + 5}
    editor.events.append({"type": "fault", "action": action, "nodes": [node], **times})
    refuse_last_commit(editor, code, **fields)


def refuse_delivery_file(editor, code, workers):
    """`workers` are killed and silent. Both workers hold the added block."""
    call, _ = editor.history.list_responses("commit_dataset")[-1]
    call["request"] = {"deliveries": [{"name": "night"}]}
    for worker in workers:
        refuse_commit_during_fault(editor, "kill_workers", worker, code, silent_workers=workers)


def replace_store(editor, *errors):
    """Append one call for each of `errors` while the store is old. None is a response."""
    start = editor.events[-1]["end"]
    for error in errors:
        editor.append_call("get_status", None if error else {"jobs": []}, error)
    editor.events.append({"type": "old_store", "start": start, "end": editor.events[-1]["end"] + 1})


def omit_read_block(editor):
    """Every worker loses its stored sums just before the first refit."""
    manifest, time = editor.select_refit(0)["manifest"], editor.job.submitted_at - 1e-6
    entry = manifest["rounds"][0]
    for worker in {contribution["worker"] for contribution in entry["contributions"]}:
        editor.events.append({"type": "empty_state", "worker": worker, "start": time, "end": time})
    entry["read_blocks"] = list(range(1, len(manifest["blocks"])))
    entry["read_row_count"] = sum(block["row_count"] for block in manifest["blocks"][1:])


def omit_restated_block(editor):
    """All earlier jobs end just before the refit, so no idle work has had the restated block."""
    manifest = editor.select_refit(1)["manifest"]
    for job in editor.history.jobs.values():
        for call, _ in job.observations:
            call["end"] = max(call["end"], editor.job.finished_at - 1)
        update_manifest(job, finished_at=job.finished_at)
    claim_no_reads(manifest)


def claim_unprepared_sums(editor):
    """The only earlier job is a fit that ended long before, and had no basis to prepare."""
    update_manifest(editor.job, next_basis=None)
    for call, _ in editor.job.observations:
        if call["operation"] == "get_result":
            call["end"] -= 60
    claim_no_reads(editor.select_refit(0)["manifest"])


def claim_no_reads(manifest):
    manifest["exchanges"] = [x for x in manifest["exchanges"] if x["name"] != "stored_sums"]
    manifest["rounds"][0].update(read_blocks=[], read_row_count=0)


def hide_file_by_silence(editor):
    add_file(editor, ["0" * 32, 0, 1])
    editor.manifest["silent_workers"] = WORKERS
    for job in editor.history.jobs.values():
        update_manifest(job, silent_workers=WORKERS)


def get_new_blocks(editor):
    return editor.select_refit(1)["changes"]["new_blocks"]


def submit_refit_of_present_job(editor):
    submission = {"fit": editor.job.id, "idempotency_key": "other"}
    editor.append_call("submit_job", None, "not_found", submission=submission)


EDITS = {
    "check_pooled_fit": {
        "dropped_block": lambda e: e.use_estimates(e.blocks[1:]),
        "doubled_block": lambda e: e.use_estimates(e.blocks + e.blocks[:1]),
        "stale_block": lambda e: e.use_estimates(create_blocks(e.history.deliveries[1]["blocks"])),
        "understated_bound": shift_estimate,
        "bound_above_tolerance": lambda e: e.manifest["diagnostics"].update(drift_bound=0.011),
        "standard_error": lambda e: scale_by(e.result["coefficients"][2], "standard_error", 1.021),
        "deviance": lambda e: scale_by(e.result, "deviance", 1.00003),
        "null_deviance": lambda e: scale_by(e.result, "null_deviance", 1 + 3e-7),
        "row_count": lambda e: add_to(e.result, "row_count", 1),
        "missing_coefficient": lambda e: e.result["coefficients"].pop(),
    },
    "check_row_totals": {
        "observation_count": lambda e: add_to(e.result, "observation_count", -1),
        "degrees_of_freedom": lambda e: add_to(e.result, "residual_degrees_of_freedom", -1),
        "actual_over_expected": lambda e: scale_by(e.result, "actual_over_expected", 1.0003),
        "log_likelihood": lambda e: add_to(e.result, "log_likelihood", 1),
    },
    "check_manifest": {
        "other_block": lambda e: e.manifest["blocks"][0].update(id="0" * 32),
        "no_pilot": lambda e: e.manifest.pop("pilot"),
        "missing_round": lambda e: e.manifest["rounds"].pop(),
        "excluded_rows": lambda e: add_to(e.manifest, "excluded_row_count", 1),
        "other_worker": lambda e: e.manifest["blocks"][0].update(workers=["other"]),
        "other_pilot": lambda e: add_to(e.manifest["pilot"]["estimate"], 0, 1e-6),
    },
    "check_exactly_once": {
        "dropped_contribution": lambda e: e.manifest["rounds"][0]["contributions"].pop(),
        "doubled_row": lambda e: e.contribution["ranges"].append([0, 0, 1]),
        "overlap_and_gap": overlap_ranges,
        "round_row_count": lambda e: add_to(e.manifest["rounds"][0], "row_count", -1),
        "pilot_below_quorum": lambda e: scale_by(e.get_exchange("pilot"), "row_count", 0.74),
        "summary_below_quorum": lambda e: scale_by(e.get_exchange("summary"), "row_count", 0.74),
        "levels_row_count": lambda e: add_to(e.get_exchange("levels"), "row_count", -1),
    },
    "check_current_contributions": {
        "stale_token": lambda e: e.contribution.update(token="earlier"),
        "reused_token": reuse_token,
    },
    "check_shared_results": {
        "other_request": lambda e: e.manifest.update(computed_by=e.last_job.id),
        "unknown_job": lambda e: e.manifest.update(computed_by="unknown"),
    },
    "check_holders": {
        "served_from_cache": empty_disks,
        "served_from_damaged_file": lambda e: damage_copies(e, worker_count=2),
    },
    "check_verification": {
        "foreign_token": lambda e: e.contribution.update(token="earlier"),
        "unreadable": lambda e: e.result.pop("design"),
    },
    "check_refit_changes": {
        "other_origin": lambda e: e.select_refit(1)["manifest"]["refit"].update(job_id="other"),
        "rate_change": lambda e: add_to(e.select_refit(1)["changes"], "rate_change", 3e-4),
        "new_block_count": lambda e: add_to(get_new_blocks(e), "block_count", 1),
        "new_actual": lambda e: add_to(get_new_blocks(e), "actual", 1),
        "new_expected": lambda e: scale_by(get_new_blocks(e), "expected", 1.0003),
    },
    "check_read_blocks": {
        "fit_from_stored_sums": lambda e: e.manifest["rounds"][0].update(
            read_blocks=[], read_row_count=0
        ),
        "unlisted_read": omit_read_block,
        "unread_restated_block": omit_restated_block,
        "unprepared_sums": claim_unprepared_sums,
        "more_rows_than_blocks": lambda e: add_to(
            e.select_refit(0)["manifest"]["rounds"][0], "read_row_count", 1
        ),
    },
    "check_immutable_results": {"other_bytes": change_result_bytes},
    "check_durable_jobs": {
        "not_found": lambda e: e.append_call("get_job", None, "not_found", job_id=e.job.id),
        "not_listed": lambda e: e.get_last_response("list_jobs")["jobs"].pop(),
    },
    "check_durable_snapshots": {
        "not_listed": lambda e: e.get_last_response("get_dataset")["snapshots"].pop(0),
    },
    "check_idempotency": {"second_job": duplicate_job},
    "check_fresh_reads": {
        "running_after_complete": read_running_status,
        "found_after_deletion": read_deleted_job,
        "earlier_epoch": lambda e: e.append_call("get_status", {"epoch": 0, "jobs": []}),
        "earlier_snapshot": read_earlier_snapshot,
    },
    "check_snapshots": {
        "partial_delivery": lambda e: e.get_last_response("commit_dataset").update(snapshot="new"),
        "fewer_rows": lambda e: add_to(e.get_last_response("commit_dataset"), "row_count", -1),
        "other_than_requested": lambda e: e.job.submission.update(snapshot=e.snapshots[1]),
    },
    "check_finished_deliveries": {
        "false_repetition": lambda e: refuse_last_commit(e, "repeated_rows"),
        "silent_without_a_fault": lambda e: refuse_last_commit(e, "other", silent_workers=["a"]),
        "paused_children": lambda e: refuse_commit_during_fault(e, "pause_children"),
        "briefly_paused_worker": lambda e: refuse_commit_during_fault(e, "pause_workers"),
        "comparison_during_etcd_pause": lambda e: refuse_commit_during_fault(
            e, "pause_etcd", "etcd-1"
        ),
        "repetition_during_etcd_pause": lambda e: refuse_commit_during_fault(
            e, "pause_etcd", "etcd-1", "repeated_rows", silent_workers=WORKERS[:1]
        ),
        "silence_of_another_worker": lambda e: refuse_commit_during_fault(
            e, "kill_workers", WORKERS[0], "silent_members", silent_workers=WORKERS[1:]
        ),
        "file_with_one_silent_holder": lambda e: refuse_delivery_file(
            e, "missing_blocks", WORKERS[:1]
        ),
        "file_with_one_failed_holder": lambda e: refuse_delivery_file(
            e, "comparison_failed", WORKERS[:1]
        ),
        "file_with_silent_members": lambda e: refuse_delivery_file(e, "silent_members", WORKERS),
        "delivery_left_out": lambda e: e.get_last_response("commit_dataset").update(
            snapshot=e.snapshots[0]
        ),
    },
    "check_snapshot_sequence": {
        "partial_delivery": lambda e: e.get_last_response("get_dataset")["snapshots"].insert(
            1, {"id": "new"}
        ),
        "other_order": lambda e: e.get_last_response("get_dataset")["snapshots"].reverse(),
    },
    "check_repeated_commits": {"later_snapshot": repeat_unchanged_commit},
    "check_refit_commits": {
        "refit_after_refused_commit": lambda e: e.result.update(commit={"status": "refused"}),
        "refusal_without_refused_commit": lambda e: e.refuse_job("commit_refused", commit={}),
        "omitted_commit": lambda e: e.job.submission.update(commit={}),
    },
    "check_termination": {
        "unfinished_job": leave_job_unfinished,
        "timeout": lambda e: e.events.append({"type": "timeout", "end": 0, "message": "No leader"}),
    },
    "check_true_causes": {
        "valid_model": lambda e: e.refuse_job("separation"),
        "before_timeout": lambda e: e.refuse_job("unreachable_blocks", [e.blocks[0].path]),
        "reachable_block": lambda e: e.refuse_job(
            "unreachable_blocks", [e.blocks[0].path], delay_timeout=0
        ),
        "committed_file": lambda e: e.refuse_job("uncommitted_changes", [e.blocks[0].path]),
        "damaged_copy_as_uncommitted": refuse_damaged_copy,
        "piece_as_uncommitted": refuse_new_piece,
        "intact_copy_as_unreadable": refuse_despite_intact_copy,
        "absent_as_unreadable": refuse_absent_block_as_unreadable,
        "unrequested_cancellation": lambda e: e.end_job("cancelled"),
        "failure": lambda e: e.end_job("failed", error="No memory"),
    },
    "check_required_refusals": {
        "aliased_model": lambda e: e.job.submission["model"].update(
            formula="claims ~ age + power + I(age + power)"
        ),
        "forgotten_commit": lambda e: add_file(e, ["0" * 32, 0, 1]),
        "silent_contributors": hide_file_by_silence,
        "partial_file": lambda e: add_file(e, None),
    },
    "check_errors": {
        "internal_error": lambda e: e.append_call("get_status", None, "internal_error"),
        "current_store_as_old": lambda e: e.append_call("get_status", None, "store_behind"),
        "full_without_a_fault": lambda e: e.append_call("get_status", None, "store_full"),
        "quorum_without_a_fault": lambda e: e.append_call("get_status", None, "too_few_workers"),
        "undeleted_source": submit_refit_of_present_job,
    },
    "check_compact_results": {
        "other_bytes": lambda e: e.append_call("get_compact_result", "{}", job_id=e.job.id),
        "other_rows": lambda e: e.contribution["blocks"].append(0),
        "other_block": lambda e: e.manifest["blocks"][0].update(id="0" * 32),
    },
    "check_old_store": {
        "answered": lambda e: replace_store(e, "store_behind", None),
        "denied_job": lambda e: replace_store(e, "store_behind", "not_found"),
        "undetected": lambda e: replace_store(e, "starting"),
    },
}


def test_unedited_history_passes(recorded_events):
    history = Editor(recorded_events).create_history()
    assert len(history.list_fits()) == 5 * len(MODELS)
    assert find_violations(history) == {}


@pytest.mark.parametrize("check", CHECKS, ids=lambda check: check.__name__)
def test_check_detects_each_edit(recorded_events, check):
    for name, apply_edit in EDITS[check.__name__].items():
        editor = Editor(recorded_events)
        apply_edit(editor)
        assert list(check(editor.create_history())), name


@pytest.mark.parametrize("code", ["silent_members", "comparison_failed"])
def test_killed_worker_justifies_a_refused_commit(recorded_events, code):
    editor = Editor(recorded_events)
    refuse_commit_during_fault(editor, "kill_workers", WORKERS[0], code, silent_workers=WORKERS[:1])
    assert list(check_finished_deliveries(editor.create_history())) == []


@pytest.mark.parametrize("code", ["missing_blocks", "comparison_failed"])
def test_loss_of_all_holders_justifies_a_refused_delivery_file(recorded_events, code):
    editor = Editor(recorded_events)
    refuse_delivery_file(editor, code, WORKERS)
    assert list(check_finished_deliveries(editor.create_history())) == []


@pytest.mark.parametrize("client_type", [HttpClient, PythonClient])
@pytest.mark.usefixtures("recorded_events")
def test_recorded_commit_of_a_refit_excludes_the_wait_for_its_result(system, client_type):
    workload, client = system.workload, client_type("joint", system.cluster.configuration_path)
    refit = workload.create_refit(workload.saved_fits[MODELS[0].specification["formula"]][-1])
    assert workload.commit_and_refit(client, refit, {})["status"] == "unchanged"
    history = History(read_events(system.recorder.path))
    commit, result = (history.list_calls(name)[-1] for name in ("commit_dataset", "get_result"))
    assert commit["end"] <= result["start"]


@pytest.mark.parametrize("model", MODELS, ids=lambda model: model.specification["formula"])
def test_one_wrong_block_moves_the_estimate_by_half_a_standard_error(model):
    blocks = tuple(data.list_initial_blocks(worker_count=3, base_row_count=100_000))
    pooled = fit_pooled(model, blocks)
    for block in blocks:
        others = tuple(other for other in blocks if other != block)
        for wrong in (others, (*blocks, block), (*others, block.restate_rows())):
            drifts = [
                abs(estimate - pooled.estimates[name]) / pooled.standard_errors[name]
                for name, estimate in fit_pooled(model, wrong).estimates.items()
            ]
            assert max(drifts) > 0.5
