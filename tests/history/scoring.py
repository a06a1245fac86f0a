"""A history of scoring jobs under all faults, in which clients also read the workers' outputs.

An `output` event has the `name`, the `job_id` that was complete at its `start` or None, the `paths`
on all disks, and whether their rows are exactly the expected ones (`is_exact`).
"""

import contextlib
import glob
import json
import time
import uuid
from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fewround import Fit
from tests.history import data, runs
from tests.history.clients import HttpClient
from tests.history.cluster import LocalCluster
from tests.history.disks import Disks
from tests.history.faults import FaultInjector
from tests.history.oracle import MODELS
from tests.history.recorder import read_events
from tests.history.workload import Workload

CLIENT_COUNT = 4
NAME_COUNT = 6  # of each client
CLEANUP_TIMEOUT = 30


class ScoringClient(HttpClient):
    def submit_job(self, submission):
        return json.loads(self.send_request("POST", "jobs", submission))


class ScoringWorkload:
    def __init__(self, workload, output_root, blocks):
        self.workload, self.output_root = workload, output_root
        submission = workload.create_submission(MODELS[0].specification)
        workload.run_final_job(submission)
        self.fit_id = workload.complete_job_ids.pop()
        fit = Fit.load(workload.results_directory / f"{self.fit_id}.json")
        table = pa.concat_tables(pq.read_table(pa.BufferReader(block.content)) for block in blocks)
        self.table = table.append_column("prediction", [fit.predict(table)]).sort_by(
            data.IDENTIFIER
        )
        self.latest = {}  # by name, the result of its last complete job

    def run_job(self, client, generator):
        """Only this client uses its names, so no output changes while it is read."""
        workload, name = self.workload, f"{client.name}-{generator.randrange(NAME_COUNT)}"
        submission = {
            "kind": "predict",
            "dataset": data.DATASET,
            "snapshot": "latest",
            "fit": self.fit_id,
            "output_dataset": name,
            "keep": [data.IDENTIFIER],
            "overwrite": generator.random() < 0.8,
            "delay_timeout": generator.choice([0, 20]),
            "where": f"power >= {generator.randrange(4, 8)}",
            "idempotency_key": uuid.uuid4().hex,
            "request_id": uuid.uuid4().hex,
        }
        if generator.random() < 0.2:
            workload.recorder.call(client, "submit_job", submission=submission)
        job_id = workload.retry_call(client, "submit_job", submission=submission)["job_id"]
        if generator.random() < 0.25:
            time.sleep(generator.uniform(0, 0.3))
            workload.recorder.call(client, "cancel_job", job_id=job_id)
        result = json.loads(workload.retry_call(client, "get_result", job_id=job_id))
        with workload.recorder.record_event("scoring", submission=submission, result=result):
            pass
        if result["status"] == "complete":
            self.latest[name] = result
            workload.complete_job_ids.append(job_id)
            self.read_output(name, is_final=False)
        if generator.random() < 0.3:
            workload.recorder.call(client, "delete_job", job_id=job_id)

    def find_paths(self, pattern):
        return sorted(glob.glob(f"{self.output_root}/{pattern}"))  # noqa: PTH207

    def read_output(self, name, is_final):
        result = self.latest.get(name)
        fields = {"name": name, "job_id": result and result["job_id"], "is_final": is_final}
        with self.workload.recorder.record_event("output", **fields, is_exact=False) as event:
            event["paths"] = paths = self.find_paths(f"*/{name}/*.parquet")
            if result and paths:
                rows = pa.concat_tables(pq.read_table(x, use_threads=False) for x in paths)
                rows, power = rows.sort_by(data.IDENTIFIER), int(result["where"][-1])
                expected = self.table.filter(self.table["power"].to_numpy() >= power)
                event["is_exact"] = rows[data.IDENTIFIER].equals(
                    expected[data.IDENTIFIER]
                ) and bool(np.allclose(rows["prediction"], expected["prediction"], 1e-12, 0))

    def read_final_state(self, client_names):
        """Removals are retried each second."""
        time.sleep(5)
        deadline = time.monotonic() + CLEANUP_TIMEOUT
        while (staged := self.find_paths("*/.staging/*/")) and time.monotonic() < deadline:
            time.sleep(0.2)
        with self.workload.recorder.record_event("staging", paths=staged):
            for name in (f"{x}-{index}" for x in client_names for index in range(NAME_COUNT)):
                self.read_output(name, is_final=True)


def run_scoring(
    output_directory,
    seed,
    seconds,
    coordinator_count,
    worker_count,
    base_row_count,
    has_small_limits=False,
):
    data_root, state = output_directory / "data", output_directory / "state"
    cluster = LocalCluster(data_root, state, coordinator_count, has_small_limits)
    with runs.open_recorder(output_directory) as recorder, contextlib.ExitStack() as cleanup:
        for index in range(worker_count):
            (data_root / data.get_worker_name(index)).mkdir(parents=True)
        cleanup.callback(cluster.stop_nodes)
        cluster.start_nodes()
        blocks = data.list_initial_blocks(worker_count, base_row_count, "key")
        disks = Disks(recorder, data_root, worker_count, blocks)
        workload = Workload(recorder, cluster.configuration_path, seed, delay_timeout=3)
        cleanup.callback(workload.abort_clients)
        runs.create_dataset(workload, worker_count)
        runs.commit_initial_blocks(workload, blocks)
        scoring = ScoringWorkload(workload, state.resolve() / "output", blocks)
        workload.deadline, names = float("inf"), [f"scorer-{i}" for i in range(CLIENT_COUNT)]
        for name in names:
            workload.start_loop(
                name, scoring.run_job, ScoringClient(name, cluster.configuration_path)
            )
        injector = FaultInjector(recorder, cluster, disks, seed)
        runs.inject_faults(injector, workload, seconds, [])
        workload.stop_clients()
        injector.run_episode([injector.inject_total_kill])
        scoring.read_final_state(names)
        events = (*runs.LOG_EVENTS, "output_attempt_lost", "output_not_written")
        with recorder.record_event("log", counts=cluster.count_log_events(events)):
            pass
    return read_events(recorder.path)


def select_events(events, event_type):
    return [event for event in events if event["type"] == event_type]


def list_later_jobs(events, output):
    """Return the jobs with the output's name that followed its last complete one."""
    jobs = select_events(events, "scoring")
    jobs = [x for x in jobs if x["submission"]["output_dataset"] == output["name"]]
    job_ids = [None, *(job["result"]["job_id"] for job in jobs)]
    return jobs[job_ids.index(output["job_id"]) :]


def check_outputs(events):
    """An output has the rows and files of its last complete job, unless an overwrite failed."""
    results = {x["result"]["job_id"]: x["result"] for x in select_events(events, "scoring")}
    for output in select_events(events, "output"):
        entries = results[output["job_id"]]["outputs"] if output["job_id"] else []
        listed = sorted(f"{x['directory']}/{file['name']}" for x in entries for file in x["files"])
        later = list_later_jobs(events, output) if output["is_final"] else []
        may_be_removed = not listed or any(job["submission"]["overwrite"] for job in later)
        if (output["paths"] or not may_be_removed) and not (
            output["is_exact"] and output["paths"] == listed
        ):
            yield f"The output {output['name']} differs from that of job {output['job_id']}"


def check_output_names(events):
    """Without `overwrite`, no job replaces an output, and only a name that was written is taken."""
    states = {}
    for job in select_events(events, "scoring"):
        submission, result = job["submission"], job["result"]
        name, is_complete = submission["output_dataset"], result["status"] == "complete"
        if is_complete and states.get(name) == "present" and not submission["overwrite"]:
            yield f"Job {result['job_id']} replaced {name} without `overwrite`"
        is_taken = result.get("reason", {}).get("code") == "output_exists"
        if is_taken and (submission["overwrite"] or name not in states):
            yield f"Job {result['job_id']} was refused the name {name}"
        if is_complete or (submission["overwrite"] and name in states):
            states[name] = "present" if is_complete else "unknown"


def check_cleanup(events):
    yield from (event["message"] for event in select_events(events, "timeout"))
    for event in select_events(events, "staging"):
        yield from (f"{path} was not removed" for path in event["paths"])


CHECKS = [check_outputs, check_output_names, check_cleanup]


def find_violations(events):
    return {check.__name__: messages for check in CHECKS if (messages := list(check(events)))}


def summarize_history(events):
    results = [job["result"] for job in select_events(events, "scoring")]
    return {
        "jobs": Counter(result["status"] for result in results),
        "refusals": Counter(result["reason"]["code"] for result in results if "reason" in result),
        "failures": Counter(result["error"] for result in results if "error" in result),
        "checked_outputs": len(select_events(events, "output")),
        "faults": Counter(fault["action"] for fault in select_events(events, "fault")),
        "log_events": sum((Counter(x["counts"]) for x in select_events(events, "log")), Counter()),
    }
