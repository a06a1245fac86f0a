"""Checks of complete results. Each check yields one message per violation."""

from collections import defaultdict

from fewround import ClientError, Fit
from tests.history.history import covers_rows, create_blocks
from tests.history.oracle import (
    MODELS_BY_FORMULA,
    compute_log_likelihood,
    compute_null_deviance,
    compute_totals,
    fit_pooled,
)

ORACLE_PRECISION = 1e-7  # standard errors
# These exchanges only select the starting point.
QUORUMS = dict.fromkeys(("summary", "pilot", "refinement", "partial_score"), 0.75)
NEW_BLOCK_EXCHANGES = ("new_blocks", "new_parts", "new_files")
MANIFEST_FIELDS = (
    "blocks",
    "pilot",
    "exchanges",
    "rounds",
    "diagnostics",
    "version",
    "finished_at",
)


def list_pooled_fits(history):
    for job, descriptions in history.list_fits():
        if model := MODELS_BY_FORMULA.get(job.submission["model"]["formula"]):
            yield job, fit_pooled(model, create_blocks(descriptions))


def measure_drift(result, pooled):
    return max(
        abs(row["estimate"] - pooled.estimates[row["name"]]) / pooled.standard_errors[row["name"]]
        for row in result["coefficients"]
    )


def measure_standard_error_deviation(result, pooled):
    return max(
        abs(row["standard_error"] / pooled.standard_errors[row["name"]] - 1)
        for row in result["coefficients"]
    )


def has_expected_names(result, pooled):
    return sorted(row["name"] for row in result["coefficients"]) == sorted(pooled.estimates)


def check_pooled_fit(history):
    """Estimates, standard errors, deviances and row count are those of the snapshot's rows."""
    for job, pooled in list_pooled_fits(history):
        result = job.result
        if not has_expected_names(result, pooled):
            yield f"Job {job.id}: the coefficients are not {list(pooled.estimates)}"
            continue
        drift, tolerance = measure_drift(result, pooled), job.submission["options"]["tolerance"]
        drift_bound = result["manifest"]["diagnostics"]["drift_bound"]
        if not drift <= drift_bound + ORACLE_PRECISION:
            yield f"Job {job.id}: drift {drift} exceeds drift_bound {drift_bound}"
        if not drift_bound <= tolerance:
            yield f"Job {job.id}: drift_bound {drift_bound} exceeds tolerance {tolerance}"
        if not (deviation := measure_standard_error_deviation(result, pooled)) <= 0.01:
            yield f"Job {job.id}: a standard error differs by {deviation:.2%}"
        if not abs(result["deviance"] - pooled.deviance) <= 1e-5 * pooled.deviance + 0.02:
            yield f"Job {job.id}: deviance {result['deviance']}, expected {pooled.deviance}"
        if result["row_count"] != pooled.row_count:
            yield f"Job {job.id}: row_count {result['row_count']}, expected {pooled.row_count}"
        null_deviance = compute_null_deviance(
            MODELS_BY_FORMULA[job.submission["model"]["formula"]],
            create_blocks(history.get_descriptions(result["manifest"]["snapshot"])),
        )
        if not abs(result["null_deviance"] - null_deviance) <= 1e-7 * null_deviance:
            yield f"Job {job.id}: null_deviance {result['null_deviance']}, expected {null_deviance}"


def check_row_totals(history):
    """No total of a result lacks the rows that an exchange of `QUORUMS` has omitted."""
    for job, descriptions in history.list_fits():
        result, blocks = job.result, create_blocks(descriptions)
        model = MODELS_BY_FORMULA.get(job.submission["model"]["formula"])
        if not model or "observation_count" not in result:  # 0.2.0 lacks these fields
            continue
        pooled = fit_pooled(model, blocks)
        if not has_expected_names(result, pooled):
            continue
        actual, expected = compute_totals(model, result["coefficients"], blocks)
        references = {
            "observation_count": (pooled.row_count, 0),
            "residual_degrees_of_freedom": (pooled.row_count - len(pooled.estimates), 0),
            "actual_over_expected": (actual / expected, 1e-4),
        }
        if model.family in ("poisson", "binomial"):
            precision = result["log_likelihood_error"] + 1e-9 * pooled.deviance
            references["log_likelihood"] = compute_log_likelihood(model, blocks), precision
        for name, (reference, precision) in references.items():
            if not abs(result[name] - reference) <= precision:
                yield f"Job {job.id}: {name} is {result[name]}, expected {reference}"


def check_manifest(history):
    """The manifest is whole, and lists exactly the blocks that were delivered for the snapshot."""
    for job, descriptions in history.list_fits():
        manifest = job.result["manifest"]
        if missing_fields := [name for name in MANIFEST_FIELDS if not manifest.get(name)]:
            yield f"Job {job.id}: the manifest lacks {missing_fields}"
            continue
        listed, expected = (
            sorted((block["path"], block["id"], block["row_count"]) for block in blocks)
            for blocks in (manifest["blocks"], descriptions)
        )
        if listed != expected:
            yield f"Job {job.id}: blocks differ from the delivery in {set(listed) ^ set(expected)}"
        if not manifest["diagnostics"]["round_count"] == len(manifest["rounds"]) <= 25:
            yield f"Job {job.id}: round_count differs from the {len(manifest['rounds'])} rounds"
        row_count = sum(block["row_count"] for block in descriptions)
        accounted_count = job.result["row_count"] + manifest["excluded_row_count"]
        if not accounted_count == manifest["snapshot_row_count"] == row_count:
            yield f"Job {job.id}: {accounted_count} rows are used or excluded, expected {row_count}"
        if manifest["pilot"]["estimate"] != manifest["rounds"][0]["estimate"]:
            yield f"Job {job.id}: the first round did not run at the pilot's estimate"
        workers = defaultdict(set)
        for contribution in manifest["rounds"][-1]["contributions"]:
            for index, _, _ in list_ranges(manifest, contribution):
                workers[index].add(contribution["worker"])
        for index, block in enumerate(manifest["blocks"]):
            if set(block["workers"]) != workers[index]:
                yield f"Job {job.id}: {block['path']} was covered by {sorted(workers[index])}"


def list_ranges(manifest, contribution):
    whole_blocks = [(i, 0, manifest["blocks"][i]["row_count"]) for i in contribution["blocks"]]
    return whole_blocks + [tuple(row_range) for row_range in contribution["ranges"]]


def check_exactly_once(history):
    """In each round, the contributions' ranges tile every block. Only `QUORUMS` omit rows."""
    for job, descriptions in history.list_fits():
        manifest = job.result["manifest"]
        for round_index, entry in enumerate(manifest["rounds"]):
            ranges = defaultdict(list)
            for contribution in entry["contributions"]:
                for index, start, stop in list_ranges(manifest, contribution):
                    ranges[index].append((start, stop))
            for index, block in enumerate(manifest["blocks"]):
                total = sum(stop - start for start, stop in ranges[index])
                if total != block["row_count"] or not covers_rows(ranges[index], total):
                    yield f"Job {job.id}, round {round_index}: {block['path']} has {ranges[index]}"
        row_count = sum(block["row_count"] for block in descriptions)
        for entry in manifest["exchanges"] + manifest["rounds"]:
            count = row_count
            if entry["name"] in NEW_BLOCK_EXCHANGES:  # `check_refit_changes` checks their count
                count = job.result["changes"]["new_blocks"]["row_count"]
            minimum_count = count * QUORUMS.get(entry["name"], 1)
            if entry["name"] != "holders" and not minimum_count <= entry["row_count"] <= count:
                yield f"Job {job.id}, {entry['name']}: row_count is {entry['row_count']}"


def check_current_contributions(history):
    """Each contribution has its round's token, which no other round of any computation has."""
    rounds = {}  # by token, the job that computed it, its index and its estimate
    for job, _ in history.list_fits():
        for index, entry in enumerate(job.result["manifest"]["rounds"]):
            identity = history.get_computing_job(job).id, index, entry["estimate"]
            if rounds.setdefault(entry["token"], identity) != identity:
                yield f"Job {job.id}: token {entry['token']} belongs to two rounds"
            for contribution in entry["contributions"]:
                if contribution["token"] != entry["token"]:
                    yield f"Job {job.id}: round {entry['token']} used {contribution['token']}"


def describe_request(job):
    """Return what must be equal in two jobs that share a computation."""
    fields = {key: job.submission.get(key) for key in ("model", "options", "previous_job_id")}
    return fields, job.snapshots, "commit" in job.submission


def check_shared_results(history):
    """A job gets only the result of a job with its request and snapshot that ran in its time."""
    for job, _ in history.list_fits():
        if source_id := job.result["manifest"].get("computed_by"):
            source = history.jobs.get(source_id)
            if source in (None, job) or describe_request(source) != describe_request(job):
                yield f"Job {job.id} has the result of {source_id}, which is no equal job"
            elif source.finished_at < job.submitted_at:
                yield f"Job {job.id} has the result of {source_id}, which had ended before"


def check_holders(history):
    """A worker contributes only rows that were on its disk at some time during the computation."""
    for job, _ in history.list_fits() if history.list_workers() else []:
        manifest, submitted_at = job.result["manifest"], history.get_computing_job(job).submitted_at
        for contribution in (c for entry in manifest["rounds"] for c in entry["contributions"]):
            worker = contribution["worker"]
            states = history.list_disk_states(worker, submitted_at, job.finished_at)
            held_rows = {tuple(rows) for files in states for rows in files.values() if rows}
            for index, start, stop in list_ranges(manifest, contribution):
                block = manifest["blocks"][index]
                ranges = [rows[1:] for rows in held_rows if rows[0] == block["id"]]
                if not covers_rows([(0, start), *ranges], stop):
                    yield f"Job {job.id}: {worker} did not hold {block['path']}[{start}:{stop}]"


def check_verification(history):
    """Every complete result of any release opens, and `verify` finds no problem in it."""
    for job, _ in history.list_fits():
        try:
            problems = Fit(job.result).verify()
        except ClientError as error:
            problems = [str(error)]
        yield from (f"Job {job.id}: {problem}" for problem in problems)


ORACLE_CHECKS = [check_pooled_fit, check_row_totals]  # of the main dataset's rows
CHECKS = [
    *ORACLE_CHECKS,
    check_manifest,
    check_exactly_once,
    check_current_contributions,
    check_shared_results,
    check_holders,
    check_verification,
]
