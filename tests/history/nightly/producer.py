"""A producer of partitioned deliveries in varying types, which refits the models after each."""

import json
import threading
import uuid
from dataclasses import replace
from pathlib import PurePath

from tests.history import data
from tests.history.clients import HttpClient, PythonClient
from tests.history.commit_checks import PRODUCER_PREFIX
from tests.history.deliveries import TEMPORARY_PATHS, Producer
from tests.history.disks import create_file
from tests.history.nightly.oracle import MAXIMUM_RATE_CHANGE, MODELS
from tests.history.nightly.tables import DATASET, DAY_ROW_COUNT, DAY_TYPES, Part, Rows
from tests.history.statements import count_rows

WINDOW_MONTH_COUNT = 4
DEFAULT_DELAY_TIMEOUT = 1800  # far beyond the recovery timeout, so such a wait fails the run
MODEL_NAMES = [f"model-{index}" for index in range(len(MODELS))]


def get_latest_month(parts):
    return max(part.month_index for part in parts)


class NightlyProducer(Producer):
    """A `deliver_` method may push the delivery that must follow it onto `pending_deliveries`."""

    def __init__(self, workload, disks, generator):
        path = workload.configuration_path
        clients, self.retry_clients = (
            [HttpClient(name, path, dataset=DATASET), PythonClient(f"{name}-1", path, DATASET)]
            for name in (PRODUCER_PREFIX, "retry")
        )
        super().__init__(workload, disks, clients, generator, DAY_ROW_COUNT)
        # January follows December, and February then has no claim yet.
        self.pending_deliveries = [self.deliver_pending_month, self.deliver_month]
        self.accepted_fits = []  # (job id, submission) for each model
        self.unchanged_requests = []
        self.is_committing = threading.Event()

    def fit_models(self):
        self.accepted_fits = self.run_jobs([self.workload.create_submission(x) for x in MODELS])
        for name, model in zip(MODEL_NAMES, MODELS, strict=True):
            settings = {
                "model": model,
                "max_rate_change": MAXIMUM_RATE_CHANGE,
                "keep_count": 10_000,
            }
            self.workload.retry_call(self.clients[0], "create_model", name=name, **settings)
        self.run_models()

    def run_models(self):
        """Run the registered models on the last snapshot, and accept a correct, held delivery."""
        workload, client = self.workload, self.clients[0]
        request = {"snapshot": workload.snapshots[-1], "atomic": self.generator.random() < 0.3}
        run = workload.retry_call(client, "submit_run", **request, request_id=uuid.uuid4().hex)
        for result in self.wait_for_run(run):
            if (
                result["status"] == "held"
                and self.deliver_correction not in self.pending_deliveries
            ):
                workload.retry_call(client, "accept_job", job_id=result["job_id"])
        workload.retry_call(client, "list_model_results", name=self.generator.choice(MODEL_NAMES))

    def wait_for_run(self, run):
        """Return the results of `run`, after reading the document of each one that has any."""
        workload, client = self.workload, self.clients[0]
        while run and run["status"] == "running":
            run = workload.retry_call(client, "get_run", run_id=run["run_id"])
        for result in (results := run["results"] if run else []):
            if result["status"] in ("published", "held"):
                request = {"name": result["model"], "delivery": result["delivery"]}
                workload.retry_call(client, "get_model_result", **request)
        return results

    def send_commit(self, client, request, version_count):
        """Two of three deliveries are committed by a run."""
        if version_count % 3 == 0:
            return super().send_commit(client, request, version_count)
        outcome, run = self.workload.commit_and_run(client, request)
        self.wait_for_run(run)
        return outcome or (run and {"status": "committed", "snapshot": run["snapshot"]})

    def start_clients(self):
        workload = self.workload
        workload.deadline = float("inf")
        workload.start_committers()
        client = HttpClient("analyst", workload.configuration_path, dataset=DATASET)
        workload.start_loop(client.name, self.fit_recent_snapshot, client)
        workload.repeat_step("producer", self.run_next_delivery)

    def fit_recent_snapshot(self, client, generator):
        workload = self.workload
        snapshot = generator.choice(["latest", *workload.snapshots[-2:]])
        submission = workload.create_submission(generator.choice(MODELS), snapshot=snapshot)
        if status := workload.retry_call(client, "submit_job", submission=submission):
            workload.retry_call(client, "get_result", job_id=status["job_id"])
        workload.stopping.wait(generator.uniform(0, 1))

    def draw_delivery(self):
        if not self.pending_deliveries:
            self.pending_deliveries = [
                *[self.deliver_month, self.deliver_pending_month, self.deliver_new_window],
                *[self.deliver_month_without_claims, self.deliver_day_without_claims],
                *[self.deliver_day_in_thousands, self.deliver_day_as_text],
                *[self.deliver_compaction, self.deliver_compaction, self.deliver_timestamps],
                *[self.deliver_padded_keys, self.deliver_decimal_keys],
                *[self.deliver_underscore_partition, self.deliver_databricks_retry],
            ]
            self.generator.shuffle(self.pending_deliveries)
        return self.pending_deliveries.pop()

    def run_next_delivery(self):
        self.run_delivery(self.draw_delivery())
        self.retry_unchanged_commit()
        self.run_models()
        self.refit_models()
        previous_parts, parts = self.disks.versions[-2:]
        if set(previous_parts) - set(parts):
            snapshot = self.workload.snapshots[-2]
            self.run_jobs([self.workload.create_submission(MODELS[0])], snapshot)
        self.commit_without_changes()
        is_valid = not any(rows.defect for rows in parts[-1].days)
        if is_valid and len({part.month_index for part in parts}) > WINDOW_MONTH_COUNT:
            self.pending_deliveries.append(self.deliver_month_removal)

    def run_jobs(self, submissions, snapshot=None):
        """Return (job id, submission) of each, once it is final. The default is the last commit."""
        workload, client, jobs = self.workload, self.generator.choice(self.clients), []
        for submission in submissions:
            submission["snapshot"] = snapshot or workload.snapshots[-1]
            submission["delay_timeout"] = DEFAULT_DELAY_TIMEOUT
            status = workload.retry_call(client, "submit_job", submission=submission)
            jobs.append((status["job_id"], submission))
        for job_id, submission in jobs:
            workload.save_result(client, job_id, submission)
        return jobs

    def refit_models(self):
        """Accept each complete refit, unless its delivery has a defect that will be corrected."""
        submissions = [
            self.workload.create_refit(
                fit, is_file=self.generator.random() < 0.5, max_rate_change=MAXIMUM_RATE_CHANGE
            )
            for fit in self.accepted_fits
        ]
        for index, job in enumerate(self.run_jobs(submissions)):
            is_complete = job[0] in self.workload.complete_job_ids
            if is_complete and self.deliver_correction not in self.pending_deliveries:
                self.accepted_fits[index] = job

    def create_nightly_refit(self):
        return self.workload.create_refit(
            self.accepted_fits[0], max_rate_change=MAXIMUM_RATE_CHANGE
        )

    def commit_without_changes(self):
        options = self.generator.choice([{}, {"expect_rows": count_rows(self.disks.versions[-1])}])
        request = options | {"idempotency_key": uuid.uuid4().hex}
        outcome = self.workload.retry_call(self.clients[0], "commit_dataset", **request)
        if outcome and outcome["status"] == "unchanged":
            self.unchanged_requests.append(request)

    def retry_unchanged_commit(self):
        if self.unchanged_requests:
            request = self.generator.choice(self.unchanged_requests[-3:])
            self.workload.retry_call(
                self.generator.choice(self.retry_clients), "commit_dataset", **request
            )

    def publish_statements(self):
        """The commit that adds the partition column `_batch` must declare its type."""
        had_column, has_column = (
            any(part.has_batch_directory for part in parts) for parts in self.disks.versions[-2:]
        )
        if has_column and not had_column:
            for statement in self.statements:
                for fields in statement.get("deliveries", [statement]):
                    fields["column_types"] = {"_batch": "number"}
        super().publish_statements()

    def commit_statement(self, version_count):
        self.retry_unchanged_commit()  # with the next night's files on the disks
        self.is_committing.set()
        try:
            return super().commit_statement(version_count)
        finally:
            self.is_committing.clear()

    def create_part(self, month_index, **fields):
        self.next_index += 1
        rows = Rows(self.next_index, month_index, self.generator.randint(1, 28), **fields)
        return Part(self.next_index, (rows,))

    def append_part(self, parts, part):
        parts.append(part)
        self.start_delivery(parts)
        self.write_replicas(part, create_file(part))
        return []

    def append_defective_part(self, parts, month_index, defect):
        self.pending_deliveries.append(self.deliver_correction)
        return self.append_part(parts, self.create_part(month_index, defect=defect))

    def deliver_day(self, parts, **fields):
        return self.append_part(parts, replace(self.create_part(get_latest_month(parts)), **fields))

    def deliver_day_as_text(self, parts):
        return self.deliver_day(parts, text_columns=("age", "mileage", "band"))

    def deliver_underscore_partition(self, parts):
        return self.deliver_day(parts, has_batch_directory=True)

    def deliver_month(self, parts):
        return self.append_part(parts, self.create_part(get_latest_month(parts) + 1))

    def deliver_pending_month(self, parts):
        """Begin a month with too few rows to expect a claim."""
        self.pending_deliveries.append(self.deliver_day)
        part = self.create_part(get_latest_month(parts) + 1, row_count=20, defect="no_claims")
        return self.append_part(parts, part)

    def deliver_month_without_claims(self, parts):
        return self.append_defective_part(parts, get_latest_month(parts) + 1, "no_claims")

    def deliver_day_without_claims(self, parts):
        return self.append_defective_part(parts, get_latest_month(parts), "no_claims")

    def deliver_day_in_thousands(self, parts):
        return self.append_defective_part(parts, get_latest_month(parts), "thousands")

    def deliver_correction(self, parts):
        part = replace(parts[-1], days=(replace(parts[-1].days[0], defect=None),))
        return self.overwrite_file(parts, -1, part)

    def deliver_padded_keys(self, parts, key_variant="padded"):
        """Append the rows of a committed day under keys that are distinct, but equal as floats."""
        days = {rows for part in self.disks.versions[-1] for rows in part.days}
        days = sorted((x for x in days if not x.defect and not x.key_variant), key=lambda x: x.seed)
        known = {rows for version in self.disks.versions for part in version for rows in part.days}
        variants = [replace(rows, key_variant=key_variant) for rows in days]
        self.next_index += 1
        rows = self.generator.choice([rows for rows in variants if rows not in known])
        return self.append_part(parts, Part(self.next_index, (rows,)))

    def deliver_decimal_keys(self, parts):
        return self.deliver_padded_keys(parts, "decimal")

    def deliver_month_removal(self, parts):
        month_index = min(part.month_index for part in parts)
        return self.replace_parts(parts, [x for x in parts if x.month_index == month_index], [])

    def deliver_new_window(self, parts):
        latest = get_latest_month(parts)
        new_parts = [self.create_part(latest + 1 + index // 2) for index in range(6)]
        return self.replace_parts(parts, list(parts), new_parts)

    def replace_parts(self, parts, old_parts, new_parts):
        parts[:] = [part for part in parts if part not in old_parts] + new_parts
        worker = self.disks.get_holders(old_parts[0])[0]
        with self.disks.hold_temporary_file(worker, TEMPORARY_PATHS[0]):
            self.start_delivery(parts)
            for part in old_parts:
                self.disks.delete_block(part)
            for part in new_parts:
                self.write_replicas(part, create_file(part))
        return []

    def deliver_compaction(self, parts, day_type=None, input_count=3):
        """Merge files of a month into one that stores `day`, and commit before each deletion.

        A file of `_batch=2` has one more column, so only a key would identify its rows.
        """
        inputs = [part for part in parts if not part.has_batch_directory]
        month_index = self.generator.choice(inputs).month_index
        inputs = [part for part in inputs if part.month_index == month_index][:input_count]
        self.next_index += 1
        merged = Part(
            self.next_index,
            tuple(rows for part in inputs for rows in part.days),
            day_type or self.generator.choice(list(DAY_TYPES)),
            text_columns=self.generator.choice([(), (), ("age",)]),
        )
        parts[:] = [merged, *(part for part in parts if part not in inputs)]
        self.write_before_deletion(parts, merged)
        for part in inputs:
            self.disks.delete_block(part)
            self.commit_unfinished_delivery()
        return []

    def deliver_timestamps(self, parts):
        return self.deliver_compaction(parts, "timestamp", input_count=1)

    def deliver_databricks_retry(self, parts):
        """A job fails after it has written its part. Its retry writes as many other rows."""
        failed = replace(self.create_part(get_latest_month(parts)), has_job_id=True)
        self.next_index += 1
        rows = replace(failed.days[0], seed=self.next_index)
        retried = replace(failed, index=self.next_index, days=(rows,))
        self.disks.holders[retried.path] = self.disks.get_holders(failed)
        self.disks.batch_paths = {retried.path}  # so that no fault moves it from its markers
        parts.append(retried)
        self.start_delivery(parts)
        for part in (failed, retried):
            for path in self.list_marker_paths(part, "started"):
                data.write_atomically(path, b"")
            self.write_replicas(part, create_file(part))
            self.commit_unfinished_delivery()
        marker = {"added": [PurePath(retried.path).name], "removed": []}
        for path in self.list_marker_paths(retried, "committed"):
            data.write_atomically(path, json.dumps(marker).encode())
        self.commit_unfinished_delivery()
        self.disks.delete_block(failed)  # VACUUM
        for path in self.list_marker_paths(failed, "started"):
            path.unlink()
        return []

    def list_marker_paths(self, part, state):
        paths = (
            self.disks.data_root / x / DATASET / part.path for x in self.disks.get_holders(part)
        )
        return [path.with_name(f"_{state}_{part.index}") for path in paths]
