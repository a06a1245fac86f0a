"""Concurrent clients that submit, repeat, cancel, delete, commit and read."""

import contextlib
import itertools
import json
import random
import threading
import time
import uuid
from collections import defaultdict
from concurrent.futures import Future

from tests.history.clients import CommandClient, HttpClient, PythonClient
from tests.history.data import DATASET
from tests.history.oracle import MODELS, REFUSAL_CODES, REFUSAL_FILTERS

TRANSIENT_ERRORS = {"unreachable", "not_leader", "starting", "store_unavailable", "unfinished"}
# Each of these needs a cause in the history.
RETRIED_ERRORS = {"store_behind", "store_full", "too_few_workers"}
FINAL_STATUSES = {"complete", "refused", "cancelled", "failed"}
RECOVERY_TIMEOUT = 180
LIST_LIMIT = 1_000_000
EARLY_COMMIT_OPTIONS = {"availability_timeout": 0.3}  # for files that may not have been written
JOB_CLIENT_TYPES = [HttpClient, PythonClient] * 4 + [CommandClient]


class Workload:
    def __init__(self, recorder, configuration_path, seed, delay_timeout, dataset=DATASET):
        self.recorder, self.configuration_path = recorder, configuration_path
        self.seed, self.delay_timeout = seed, delay_timeout
        self.client = HttpClient("main", configuration_path, dataset=dataset)
        self.key_prefix = uuid.uuid4().hex[:8]
        self.stopping = threading.Event()
        self.deadline = time.monotonic() + RECOVERY_TIMEOUT
        self.futures = {}
        self.job_ids = []
        self.complete_job_ids = []
        self.results_directory = recorder.path.with_name("results")
        self.results_directory.mkdir(exist_ok=True)
        self.saved_fits = defaultdict(list)  # (job id, submission) by formula, oldest first
        self.models = MODELS
        self.refit_share = 0.5
        self.is_paused = False
        self.is_current_release = True  # earlier ones lack compact manifests and `refit --commit`
        self.snapshots = []
        self.commit_requests = []  # for each delivery, the requests that state its result

    def retry_call(self, client, operation, **request):
        """Return the first response, or None after an error that a repetition cannot resolve."""
        while time.monotonic() < self.deadline:
            event = self.recorder.call(client, operation, **request)
            if event["error"] in RETRIED_ERRORS:
                time.sleep(0.1)
            elif event["error"] not in TRANSIENT_ERRORS:
                return event["response"]
        raise TimeoutError(f"{client.name}: {operation}({request}) did not succeed in time")

    def commit_blocks(self, client, event, blocks):
        """Commit exactly `blocks`, and add the snapshot's id to the delivery `event`."""
        files = {block.path: block.id for block in blocks}
        while True:
            outcome = self.retry_call(client, "commit_dataset", files=files)
            if outcome and outcome["status"] != "refused":
                event["snapshot"] = outcome["snapshot"]
                self.snapshots.append(outcome["snapshot"])
                return
            time.sleep(0.2)

    @contextlib.contextmanager
    def record_delivery(self, blocks):
        """Record `blocks` as they are when the delivery ends."""
        with self.recorder.record_event("delivery", snapshot=None) as event:
            try:
                yield event
            finally:
                event["blocks"] = [block.describe() for block in blocks]

    def create_submission(self, model, **fields):
        return {
            "dataset": self.client.dataset,
            "model": model,
            "options": {"tolerance": 0.01},
            "snapshot": None,
            "idempotency_key": f"{self.key_prefix}-{uuid.uuid4().hex[:12]}",
            "delay_timeout": self.delay_timeout,
            **fields,
        }

    def create_refit(self, saved_fit, is_file=True, **fields):
        """`model`, `options` and `previous_job_id` are recorded for the checks, and not sent."""
        job_id, previous = saved_fit
        fit = str(self.results_directory / f"{job_id}.json") if is_file else job_id
        fields |= {"options": previous["options"], "fit": fit, "previous_job_id": job_id}
        return self.create_submission(previous["model"], **fields)

    def draw_refit(self, generator):
        """Most continue from a recent refit, whose sums the workers may have stored."""
        model = generator.choice(self.models + [x for x in self.models if x.family == "poisson"])
        saved_fits = self.saved_fits[model.specification["formula"]]
        refits = [(job_id, submission) for job_id, submission in saved_fits if "fit" in submission]
        candidates = generator.choice([saved_fits, refits[-1:], refits[-3:], refits[-3:]])
        if not (candidates := candidates or saved_fits):
            return None
        is_file, fields = generator.random() < 0.6, self.draw_job_settings(generator)
        return self.create_refit(generator.choice(candidates), is_file, **fields)

    def draw_job_settings(self, generator):
        snapshots = [None, "latest", self.snapshots[-1], self.snapshots[-2:][0]]
        return {
            "snapshot": generator.choices(snapshots, weights=[30, 50, 18, 2])[0],
            "priority": generator.choice([0, 0, 0, 1]),
        }

    @contextlib.contextmanager
    def pause_jobs(self):
        """Keep the job clients from submitting, so that the workers become idle."""
        self.is_paused = True
        try:
            yield True
        finally:
            self.is_paused = False

    def draw_submission(self, generator):
        while self.is_paused:
            time.sleep(0.05)
        if generator.random() < self.refit_share and (refit := self.draw_refit(generator)):
            return refit
        model = generator.choice(self.models).specification
        if generator.random() < 0.06:
            formula = generator.choice(list(REFUSAL_CODES))
            model = {"formula": formula, "where": REFUSAL_FILTERS.get(formula)}
        return self.create_submission(
            model,
            options={
                "tolerance": generator.choice([0.01, 0.01, 0.001, 0.00001]),
                "order": generator.randrange(3),
            },
            **self.draw_job_settings(generator),
        )

    def save_result(self, client, job_id, submission):
        """Wait for the job, and offer a complete fit to later refits."""
        result_text = self.retry_call(client, "get_result", job_id=job_id)
        if result_text and json.loads(result_text)["status"] == "complete":
            saved_text = result_text
            if self.is_current_release and int(job_id, 16) % 2:
                saved_text = self.retry_call(client, "get_compact_result", job_id=job_id)
            (self.results_directory / f"{job_id}.json").write_text(saved_text or result_text)
            self.saved_fits[submission["model"]["formula"]].append((job_id, submission))
            self.complete_job_ids.append(job_id)
        return result_text

    def commit_and_refit(self, client, submission, options):
        """Return the outcome of a refit's commit, and record it as a call of `commit_dataset`.

        The call ends with the commit, so that a fault during the refit excuses no refusal.
        """
        submission = submission | {"commit": options}
        request = options | {"idempotency_key": submission["idempotency_key"]}
        fields = {"client": client.name, "operation": "commit_dataset", "request": request}
        with self.recorder.record_event(
            "call", **fields, response=None, error="unreachable"
        ) as event:
            if status := self.retry_call(client, "submit_job", submission=submission):
                while not (status["snapshot"] or status["status"] in FINAL_STATUSES):
                    time.sleep(0.02)
                    status = self.retry_call(client, "get_job", job_id=status["job_id"])
                event["end"] = self.recorder.get_time()
                result_text = self.save_result(client, status["job_id"], submission)
                event.update(response=json.loads(result_text)["commit"], error=None)
        return event["response"]

    def commit_and_run(self, client, options):
        """Return the outcome of a run's commit, and the run. Record it like `commit_and_refit`.

        The outcome is None if only a retransmission got a response.
        """
        fields = {"client": client.name, "operation": "commit_dataset", "request": options}
        with self.recorder.record_event(
            "call", **fields, response=None, error="unreachable"
        ) as event:
            run = self.retry_call(client, "submit_run", commit=options, request_id=uuid.uuid4().hex)
            if run and run["commit"]:
                event.update(response=run["commit"], error=None)
        return event["response"], run

    def run_job(self, client, generator):
        submission = self.draw_submission(generator)
        if generator.random() < 0.2:
            self.recorder.call(client, "submit_job", submission=submission)
        if not (status := self.retry_call(client, "submit_job", submission=submission)):
            return
        job_id = status["job_id"]
        self.job_ids.append(job_id)
        if generator.random() < 0.07:
            time.sleep(generator.uniform(0, 0.4))
            self.recorder.call(client, "cancel_job", job_id=job_id)
        self.save_result(client, job_id, submission)
        draw = generator.random()
        if draw < 0.1:
            self.recorder.call(client, "submit_job", submission=submission)
        elif draw < 0.15:
            self.recorder.call(client, "delete_job", job_id=job_id)

    def run_duplicates(self, clients, generator):
        """Send one submission through all `clients` at once."""
        submission = self.draw_submission(generator)
        futures = [
            start_thread(self.retry_call, client, "submit_job", submission=submission)
            for client in clients
        ]
        for status in filter(None, [future.result() for future in futures]):
            self.retry_call(clients[0], "get_result", job_id=status["job_id"])

    def read_state(self, client, generator):
        """Read from one coordinator, whether or not it leads, to expose stale answers."""
        operation = generator.choice(["get_job", "get_job", "get_result", "get_status"])
        if operation == "get_status":
            self.recorder.call(client, operation)
        elif self.job_ids:
            job_ids = generator.choice([self.job_ids, self.job_ids[-8:], self.job_ids[-8:]])
            self.recorder.call(client, operation, job_id=generator.choice(job_ids))
        self.stopping.wait(0.05)

    def poll_status(self, client, generator):
        self.recorder.call(client, "get_status")
        self.stopping.wait(generator.uniform(0.05, 0.15))

    def commit_changes(self, client, generator):
        """Commit without any confirmation, at arbitrary moments of deliveries and faults."""
        self.recorder.call(client, generator.choice(["commit_dataset", "get_dataset"]))
        self.stopping.wait(generator.uniform(0, 0.8))

    def commit_out_of_order(self, client, generator):
        """Send the commit of a delivery in progress, or retry, delay or rerun an earlier one."""
        if self.commit_requests:
            requests = generator.choice(self.commit_requests[-generator.choice([1, 1, 3, 30]) :])
            request = generator.choice(requests) | EARLY_COMMIT_OPTIONS
            if "idempotency_key" in request and generator.random() < 0.5:
                request["idempotency_key"] = uuid.uuid4().hex  # its first copy never arrived
            # Without its parent, a commit with `reinstate` would be a new request to roll back.
            is_identified = any(request.get("files", {}).values()) and "reinstate" not in request
            if is_identified and generator.random() < 0.7:
                del request["parent"]  # a script runs again, and knows only its list of hashes
            self.recorder.call(client, "commit_dataset", **request)
        self.stopping.wait(generator.uniform(0, 0.8))

    def repeat_step(self, name, run_step, *arguments):
        def run_loop():
            while not self.stopping.is_set():
                run_step(*arguments)

        self.futures[name] = start_thread(run_loop)

    def start_loop(self, name, run_step, client):
        self.repeat_step(name, run_step, client, random.Random(f"{self.seed}/{name}"))

    def start_committers(self):
        steps = {"committer": self.commit_changes, "scheduler": self.commit_out_of_order}
        for name, run_step in steps.items():
            client = HttpClient(name, self.configuration_path, dataset=self.client.dataset)
            self.start_loop(name, run_step, client)

    def start_clients(self, job_client_count=None):
        path = self.configuration_path
        self.deadline = float("inf")
        count = job_client_count or len(JOB_CLIENT_TYPES)
        for index, client_type in zip(range(count), itertools.cycle(JOB_CLIENT_TYPES)):
            name = f"{client_type.__name__}-{index}"
            self.start_loop(name, self.run_job, client_type(name, path))
        clients = [HttpClient("duplicate-0", path), PythonClient("duplicate-1", path)]
        self.start_loop("duplicates", self.run_duplicates, clients)
        self.start_committers()
        self.start_loop("monitor", self.poll_status, HttpClient("monitor", path, timeout=1.0))
        for index in range(len(self.client.urls)):
            name = f"reader-{index}"
            self.start_loop(name, self.read_state, HttpClient(name, path, index, timeout=1.0))

    def stop_clients(self):
        """Wait for the clients' last jobs. The faults must be healed, or heal in time."""
        self.stopping.set()
        self.deadline = time.monotonic() + RECOVERY_TIMEOUT
        for name, future in self.futures.items():
            try:
                future.result(max(0, self.deadline - time.monotonic()))
            except TimeoutError as error:
                raise TimeoutError(f"Client {name} did not finish. {error}") from error

    def abort_clients(self):
        self.stopping.set()
        self.deadline = 0

    def run_final_job(self, submission):
        self.deadline = time.monotonic() + RECOVERY_TIMEOUT
        submission["delay_timeout"] = 1800
        if status := self.retry_call(self.client, "submit_job", submission=submission):
            self.save_result(self.client, status["job_id"], submission)

    def refit_models(self):
        """Refit the latest fit of each model, one after another."""
        for saved_fits in filter(None, list(self.saved_fits.values())):
            self.run_final_job(self.create_refit(saved_fits[-1]))

    def read_final_state(self):
        """Fit and refit each model once more, then read every job and snapshot of this run."""
        for model in self.models:
            self.run_final_job(self.create_submission(model.specification))
        self.refit_models()
        self.read_jobs_and_snapshots()

    def read_jobs_and_snapshots(self):
        self.deadline = time.monotonic() + RECOVERY_TIMEOUT
        self.retry_call(self.client, "get_dataset")
        for status in self.retry_call(self.client, "list_jobs", limit=LIST_LIMIT)["jobs"]:
            if (status["idempotency_key"] or "").startswith(self.key_prefix):
                self.deadline = time.monotonic() + RECOVERY_TIMEOUT
                self.retry_call(self.client, "get_result", job_id=status["job_id"])
                self.retry_call(self.client, "get_compact_result", job_id=status["job_id"])


def start_thread(function, *arguments, **keywords):
    """Run `function` in a daemon thread, so that a call that never returns cannot block exit."""
    future = Future()

    def run_function():
        try:
            future.set_result(function(*arguments, **keywords))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future
