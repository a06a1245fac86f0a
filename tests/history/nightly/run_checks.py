"""Checks of the registered models' runs. Each yields a message per violation."""

import json
from collections import Counter, defaultdict

from tests.history.answer_checks import ORACLE_PRECISION
from tests.history.nightly import oracle


def list_run_results(history):
    """Yield (call, result) for each final result of a model in a run's status."""
    for call, run in history.list_responses("submit_run", "get_run"):
        yield from ((call, result) for result in run["results"] if result["status"] != "running")


def index_documents(history):
    """Return the texts of the models' results, by job id."""
    documents = defaultdict(set)
    for _, text in history.list_responses("get_model_result"):
        documents[json.loads(text)["job_id"]].add(text)
    return documents


def has_defect(descriptions):
    return any(oracle.list_defective_paths(descriptions, x) for x in ("no_claims", "thousands"))


def has_inherited_hold(history, result):
    """Return whether each of its holds is on a defective delivery that was not accepted before."""
    accepted = [
        (item["model"], item["position"])
        for _, body in history.list_responses("accept_job")
        for item in body["results"]
        if item["position"] < result["position"]
    ]
    open_ids = {
        holder["job_id"]
        for _, holder in list_run_results(history)
        if holder["hold"]
        and has_defect(history.get_descriptions(holder["snapshot"]))
        and not any(name == holder["model"] and at >= holder["position"] for name, at in accepted)
    }
    job_ids = {item["job_id"] for item in result["held_deliveries"]}
    return bool(job_ids) and job_ids <= open_ids


def explain_wrong_verdict(result, descriptions, document, is_inherited):
    """Return why `result` must have another status, or None."""
    days, status, message = oracle.list_days(descriptions), result["status"], result["message"]
    is_defective = has_defect(descriptions)
    if status == "published":
        return "its delivery is defective" if is_defective else None
    if status == "held":
        limits = document["changes"]["limits"]
        broken = {limit["name"] for limit in limits if limit["status"] == "broken"}
        if not is_defective and "delivery_ratio" in broken:
            return "its delivery is correct"
        if is_defective or broken or is_inherited:
            return None
        return "it breaks no limit, and has neither a defective block nor the hold of one"
    lacks_claims = (
        oracle.find_periods(days).pending_claim_count > oracle.MAXIMUM_PENDING_CLAIM_COUNT
    )
    if status == "refused" and lacks_claims and message.startswith("separation"):
        return None
    return "the model has an estimate, and the run waits for its rows"


def check_run_results(history):
    """A model's result is the pooled fit of its delivery. No defective delivery is published."""
    documents = index_documents(history)
    results = {(item["job_id"], item["status"]): item for _, item in list_run_results(history)}
    for result in results.values():
        name = f"Job {result['job_id']} of model {result['model']}"
        if result["snapshot"] not in history.snapshot_indices:
            yield f"{name} has the snapshot {result['snapshot']}, which matches no delivery"
            continue
        descriptions, document = history.get_descriptions(result["snapshot"]), None
        if result["status"] in ("published", "held"):
            if len(texts := documents[result["job_id"]]) != 1:
                yield f"{name} has {len(texts)} documents"
                continue
            document = json.loads(next(iter(texts)))
            drift = oracle.measure_drift(document, oracle.list_days(descriptions))
            drift_bound = document["manifest"]["diagnostics"]["drift_bound"]
            is_pooled = drift - ORACLE_PRECISION <= drift_bound <= 0.01
            if not is_pooled or document["manifest"]["snapshot"] != result["snapshot"]:
                yield f"{name}: drift {drift} from {result['snapshot']}, drift_bound {drift_bound}"
        is_inherited = result["status"] == "held" and has_inherited_hold(history, result)
        if explanation := explain_wrong_verdict(result, descriptions, document, is_inherited):
            yield f"{name} is {result['status']}, but {explanation}: {result['message']}"


def check_published_results(history):
    """A published result stays that of its model and delivery, in every later run and history."""
    published = {}  # the job and the time at which a client first saw it
    observations = list(list_run_results(history))
    listings = history.list_responses("list_model_results")
    observations += [(call, item) for call, body in listings for item in body["results"]]
    for call, result in sorted(observations, key=lambda pair: pair[0]["end"]):
        key = result["model"], result["delivery"]
        if result["status"] == "published":
            published.setdefault(key, (result["job_id"], call["end"]))
        job_id, time = published.get(key, (None, call["start"]))
        if time < call["start"] and (result["status"], result["job_id"]) != ("published", job_id):
            yield f"Job {job_id} was published for {key}, which later had {result}"
    for call, body in listings:
        listed = {(item["model"], item["delivery"]) for item in body["results"]}
        for key, (job_id, time) in published.items():
            if key[0] == call["request"]["name"] and time < call["start"] and key not in listed:
                yield f"Job {job_id} was published for {key}, and is not in the model's history"


CHECKS = [check_run_results, check_published_results]


def summarize_runs(history):
    results = {(item["job_id"], item["status"]) for _, item in list_run_results(history)}
    return Counter(status for _, status in results)
