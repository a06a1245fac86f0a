"""Checks of the nightly fits, limits and refusals. Each yields a message per violation."""

from collections import Counter

import numpy as np

from tests.history import answer_checks, cause_checks, commit_checks, consistency_checks
from tests.history.answer_checks import ORACLE_PRECISION
from tests.history.nightly import oracle, run_checks
from tests.history.refit_checks import TOTAL_PRECISION, list_refits
from tests.history.statements import get_commit_name

# The main dataset's checks that do not depend on its rows or on its job clients.
SHARED_CHECKS = [
    *(x for x in answer_checks.CHECKS if x not in answer_checks.ORACLE_CHECKS),
    *(x for x in consistency_checks.CHECKS if x is not consistency_checks.check_old_store),
    *commit_checks.CHECKS,
    cause_checks.check_errors,
]
RMS_PRECISION = 0.02  # relative


def get_job_days(history, job):
    snapshots = job.snapshots & history.snapshot_indices.keys()
    return oracle.list_days(history.get_descriptions(snapshots.pop())) if snapshots else None


def lacks_estimate(job, periods):
    """A refit merges a month that awaits its first claim. A fit does not."""
    if job.is_refit:
        return periods.pending_claim_count > oracle.MAXIMUM_PENDING_CLAIM_COUNT
    return bool(periods.pending)


def check_nightly_fits(history):
    """A fit is that of the intended rows, with a month without claims merged into the latest."""
    for job, descriptions in history.list_fits():
        result, days = job.result, oracle.list_days(descriptions)
        periods, drift = oracle.find_periods(days), oracle.measure_drift(result, days)
        drift_bound = result["manifest"]["diagnostics"]["drift_bound"]
        if lacks_estimate(job, periods):
            yield f"Job {job.id} is complete, although the months {periods.pending} have no claim"
        elif not drift - ORACLE_PRECISION <= drift_bound <= job.submission["options"]["tolerance"]:
            names = [row["name"] for row in result["coefficients"]]
            yield f"Job {job.id}: drift {drift}, drift_bound {drift_bound}, coefficients {names}"
        merged = {int(x["level"]): int(x["fallback"]) for x in result.get("merged_levels", [])}
        if merged != dict.fromkeys(periods.pending, periods.fitted[-1]):
            yield f"Job {job.id} merged {merged}, and its months are {periods}"


def check_limits(history):
    """The limits have the pooled rows' values. Exactly the bad deliveries break one, by name."""
    for job, descriptions, previous in list_refits(history):
        days, changes = oracle.list_days(descriptions), job.result["changes"]
        previous_days = get_job_days(history, history.jobs[previous["job_id"]])
        try:
            means = oracle.predict_means(job.result, days, days)
            previous_means = oracle.predict_means(previous, previous_days, days)
        except KeyError as error:
            yield f"Job {job.id}: it or its previous fit has a coefficient for {error}"
            continue
        previous_ids = {x["id"] for x in history.get_descriptions(previous["manifest"]["snapshot"])}
        new_parts = [x for x in descriptions if x["id"] not in previous_ids]
        if changes["new_blocks"]["row_count"] != sum(part["row_count"] for part in new_parts):
            yield f"Job {job.id}: new_blocks is {changes['new_blocks']}, expected {new_parts}"
        mean_change = means.sum() / previous_means.sum() - 1
        rms_change = np.average(np.log(means / previous_means) ** 2, weights=means) ** 0.5
        limits = {limit["name"]: limit for limit in changes["limits"]}
        for name, expected, precision in (
            ("mean_rate_change", abs(mean_change), TOTAL_PRECISION),
            ("rms_rate_change", rms_change, TOTAL_PRECISION + RMS_PRECISION * rms_change),
        ):
            value, is_broken = abs(limits[name]["value"]), limits[name]["status"] == "broken"
            is_exceeded = value > oracle.MAXIMUM_RATE_CHANGE
            if not abs(value - expected) <= precision or is_broken != is_exceeded:
                yield f"Job {job.id}: {limits[name]}, expected the value {expected}"
        ratio, paths = (
            limits["delivery_ratio"],
            oracle.list_defective_paths(descriptions, "no_claims"),
        )
        if oracle.list_defective_paths(descriptions, "thousands"):
            if "mileage" not in str(limits["rms_rate_change"].get("terms")):
                yield f"Job {job.id}: {limits['rms_rate_change']} does not name mileage"
        elif ratio["status"] != ("broken" if paths else "passed"):
            yield f"Job {job.id}: {ratio}, and the files without claims are {paths}"
        elif not all(path in str(ratio.get("files")) for path in paths):
            yield f"Job {job.id}: {ratio} does not name {paths}"
        if changes["exceeds_max_rate_change"] != any(
            x["status"] == "broken" for x in limits.values()
        ):
            yield f"Job {job.id}: exceeds_max_rate_change contradicts {limits}"


def explain_false_refusal(history, job):
    reason, days = job.final_body["reason"], get_job_days(history, job)
    if reason["code"] == "commit_refused":
        return cause_checks.explain_false_refusal(history, job)
    if days is None:
        return "it has no snapshot of a delivery"
    if reason["code"] in cause_checks.BLOCK_CODES:
        return cause_checks.explain_false_refusal(history, job)
    if reason["code"] != "separation" or not lacks_estimate(job, oracle.find_periods(days)):
        return "the model has an estimate"
    if job.is_refit and ("missing" not in reason["message"] or "fallback" in reason["message"]):
        return "it must say that the claims are missing, and not advise a fallback"
    return None


def check_nightly_refusals(history):
    """Only unreachable rows or a month without claims refuse a job, and no job fails."""
    for job in history.list_jobs("refused"):
        if explanation := explain_false_refusal(history, job):
            yield f"Job {job.id}: false refusal, as {explanation}: {job.final_body['reason']}"
    for job in history.list_jobs("failed") + history.list_jobs("cancelled"):
        yield f"Job {job.id} is {job.status}: {job.final_body.get('error')}"


CHECKS = [check_nightly_fits, check_limits, check_nightly_refusals, *run_checks.CHECKS]


def summarize_nights(history):
    commits, refused = history.list_responses("commit_dataset"), history.list_jobs("refused")
    keys = [get_commit_name(call["request"]) for call, x in commits if not x["obstacles"]]
    finished = [call for _, call in commit_checks.list_finished_commits(history)]
    refits = [job.result for job, _, _ in list_refits(history)]
    return {
        "deliveries": Counter(delivery.get("kind", "initial") for delivery in history.deliveries),
        "commits": Counter(outcome["status"] for _, outcome in commits),
        "commit_obstacles": Counter(
            x["code"] for _, outcome in commits for x in outcome["obstacles"]
        ),
        "repeated_keys": sum(count - 1 for key, count in Counter(keys).items() if key),
        "faults_during_finished_commits": Counter(
            action
            for call in finished
            for action in {x["action"] for x in history.list_faults(call["start"], call["end"])}
        ),
        "results_of_runs": run_checks.summarize_runs(history),
        "checked_fits": len(history.list_fits()),
        "checked_refits": len(refits),
        "refits_with_a_merged_month": sum(bool(result.get("merged_levels")) for result in refits),
        "broken_limits": Counter(
            x["name"]
            for result in refits
            for x in result["changes"]["limits"]
            if x["status"] == "broken"
        ),
        "refusals": Counter(job.final_body["reason"]["code"] for job in refused),
        "largest_drift": max(
            (
                oracle.measure_drift(job.result, oracle.list_days(x))
                for job, x in history.list_fits()
            ),
            default=None,
        ),
    }
