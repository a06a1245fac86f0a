"""One cluster's months under an earlier release, its upgrade, its restore and its downgrade."""

import json
import signal
import time

import numpy as np
import pandas as pd
from upgrades.nodes import WORKERS
from upgrades.producer import MODELS, DeltaTables, Files, generate_rows, measure_drift
from upgrades.releases import PRESENT_RELEASE

# Each entry has the first release that supports it, a formula, and the other options of `fit`.
SAVED_FITS = [
    ("0.2.0", "I(claim_count > 0) ~ C(region) + poly(vehicle_age, 2)", "--family=binomial"),
    ("0.2.0", "claim_amount ~ C(month) + exposure", "--family=tweedie", "--power=1.5"),
    ("0.2.0", "claim_count ~ cut(vehicle_age, [-1, 5, inf])", "--where=hash(policy_id) % 5 > 0"),
    ("0.3.0", "claim_count ~ bs(vehicle_age, df=4) + C(region)", "--covariance=robust"),
    ("0.3.0", "claim_count ~ C(region) + vehicle_age", "--alpha=0.001", "--l1-ratio=0.5"),
    ("0.4.0", "claim_count ~ C(region, credibility=20)", "--holdout=hash(policy_id) % 5 == 0"),
    ("0.4.0", "claim_count ~ C(region) + vehicle_age", "--cluster=policy_id"),
]
TIGHT_LIMIT = "1e-9"
RESTATED_PATH = "month=2030-02/part-2.parquet"
SUBMIT_REFIT = """
from fewround import Client
print(Client().submit_refit("fits/local-frequency/2030-02-28.json", {})["job_id"])
"""


class Scenario:
    def __init__(self, deployment):
        self._deployment, self._directory = deployment, deployment.directory
        self._earlier_release, self._version = deployment.release, deployment.release.get_version()
        self._run_command, self._read_json = deployment.run_command, deployment.read_json
        data_root = self._directory / "data"
        self._claims = Files(data_root, "claims", has_local_paths=False)
        self._local = Files(data_root, "local", has_local_paths=True)
        self._tables = [
            DeltaTables(data_root, name, is_sharded=name == "shards")
            for name in ("travel", "shards")
            if self._version >= "0.4.0"
        ]
        self._datasets = [self._claims, self._local, *self._tables]
        self._documents, self._prices, self._snapshots, self._unfinished_jobs = {}, {}, {}, {}
        self._files, self._settings, self._overwritten_snapshots = {}, {}, set()
        self._held_job = None
        self._drifts, self._price_errors, self._upgrade_seconds = [], [], None

    def run_steps(self):
        self.publish_earlier_nights()
        self.save_earlier_results()
        self.leave_jobs_unfinished()
        self.upgrade_nodes()
        self.check_unfinished_jobs()
        self.check_stored_results()
        self.check_saved_files()
        self.check_snapshots()
        self.publish_later_nights()
        self.check_restored_backup()
        self.check_downgrade()
        return {
            "snapshots": len(self._snapshots),
            "results": len(self._documents),
            "priced files": len(self._prices),
            "unfinished jobs": len(self._unfinished_jobs),
            "pooled fits": len(self._drifts),
            "worst drift": float(f"{max(self._drifts):.2g}"),
            "worst price error": float(f"{max(self._price_errors):.2g}"),
            "upgrade seconds": round(self._upgrade_seconds),
        }

    def publish_earlier_nights(self):
        for name, model in MODELS.items():
            lines = [f"{key} = {json.dumps(value)}\n" for key, value in model.items()]
            (self._directory / f"{name}.toml").write_text("".join(lines))
        for dataset in self._datasets:
            dataset.append_month("2030-01")
        self._deployment.start_nodes()
        for dataset in self._datasets:
            has_key = self._version >= "0.3.0" and dataset.name in ("claims", "travel")
            key = ["--key", "policy_id", "month"] if has_key else []
            self._run_command("dataset", "create", dataset.name, *dataset.create_options, *key)
            self._publish_night(dataset, "2030-01-31")
            dataset.append_month("2030-02")
            self._publish_night(dataset, "2030-02-28")
        self._overwritten_snapshots = {key for key in self._snapshots if key[0] == "claims"}
        self._claims.write_file("2030-01", 0)
        self._claims.remove_file("2030-01", 1)
        self._publish_night(self._claims, "2030-03-01", "--remove=month=2030-01/part-1.parquet")
        for dataset in self._tables:
            dataset.delete_rows("2030-01")
            self._publish_night(dataset, "2030-03-01")
        self._claims.append_month("2030-03")
        if self._version >= "0.3.0":
            self._held_job = self._hold_night(self._claims, "2030-03-31")
        else:
            self._publish_night(self._claims, "2030-03-31")

    def save_earlier_results(self):
        (self._directory / "saved").mkdir()
        for index, (version, formula, *options) in enumerate(SAVED_FITS):
            if self._version >= version:
                output = f"--output=saved/{index}.json"
                self._run_command("fit", "claims", "--formula", formula, *options, output)
        aliased_formula = "--formula=claim_count ~ vehicle_age + I(2 * vehicle_age)"
        self._run_command("fit", "claims", aliased_formula, exit_codes=[3])
        self._run_command("evaluate", "saved/0.json", "--by", "month")
        if self._version >= "0.4.0":
            self._run_command("terms", "saved/0.json")
            self._run_command("describe", "claims", "--by", "region", "--response", "claim_count")
        for job in self._read_json("jobs", "--limit", 1000)["jobs"]:
            self._documents[job["job_id"]] = self._download_result(job["job_id"])
        policies = generate_rows(np.random.default_rng(0), 0).assign(month="2030-01")
        policies.to_parquet(self._directory / "policies.parquet")
        for pattern in ("saved/*.json", "fits/*/2030*.json"):
            for path in self._directory.glob(pattern):
                self._files[path], self._prices[path] = path.read_bytes(), self._price_rows(path)

    def leave_jobs_unfinished(self):
        """Submit a fit and a night while the only holders of some of their files are paused."""
        self._deployment.signal_nodes(WORKERS[1:], signal.SIGSTOP)
        if self._version >= "0.4.0":
            self._local.append_month("2030-03")
        options = ["--snapshot=latest", "--no-wait", "--delay-timeout=1e6"]
        job_id = self._run_command("fit", "claims", "--model=frequency.toml", *options)
        self._unfinished_jobs[job_id.strip()] = self._claims.get_rows()
        if self._version >= "0.3.0":
            rows = self._local.get_rows()
            commit = f"commit=True, expect_rows={len(rows)}"
            statement = SUBMIT_REFIT.format(
                commit if self._version >= "0.4.0" else "snapshot='latest'"
            )
            job_id = self._deployment.run_program("python", "-c", statement).stdout
            self._unfinished_jobs[job_id.strip()] = rows
        self._run_command("store", "backup", "backup.zip", *self._deployment.store_options)
        statuses = {job["job_id"]: job["status"] for job in self._read_json("jobs")["jobs"]}
        assert {statuses[job] for job in self._unfinished_jobs} <= {"queued", "running", "delayed"}

    def upgrade_nodes(self):
        """Follow docs/deployment.md and the steps of the changelog since the earlier release."""
        deployment = self._deployment
        start_time = time.monotonic()
        deployment.stop_nodes(deployment.coordinators)
        deployment.signal_nodes(WORKERS, signal.SIGCONT)
        deployment.stop_nodes(WORKERS)
        self._settings = {path: path.read_text() for path in self._directory.glob("*/*/*.toml")}
        deployment.release = PRESENT_RELEASE
        deployment.write_configuration()
        lines = (self._directory / "deployment/worker/worker.toml").read_text().splitlines()
        [coordinators] = [line for line in lines if line.startswith("coordinators =")]
        for name in deployment.coordinators:
            path = self._directory / "deployment" / name / "coordinator.toml"
            path.write_text(f"{coordinators}\n{path.read_text()}")
        assert deployment.start_nodes()["version"] == PRESENT_RELEASE.get_version()
        self._upgrade_seconds = time.monotonic() - start_time

    def check_unfinished_jobs(self):
        for job_id, rows in self._unfinished_jobs.items():
            document = self._read_json("show", job_id, "--wait")
            self._drifts.append(measure_drift(document, rows, "frequency"))

    def check_stored_results(self):
        listed_jobs = {job["job_id"] for job in self._read_json("jobs", "--limit", 1000)["jobs"]}
        assert listed_jobs >= self._documents.keys()
        for job_id, content in self._documents.items():
            assert self._download_result(job_id) == content, f"The result of {job_id} has changed"

    def check_saved_files(self):
        for path, prices in self._prices.items():
            self._price_errors.append(np.abs(self._price_rows(path) / prices - 1).max())
            assert self._price_errors[-1] <= 1e-12, f"The prices of {path} have changed"
            self._run_command("verify", path)
        for path in self._directory.glob("saved/*.json"):
            self._run_command("verify", path, "--recompute")
            self._run_command("report", path, "--output=report.html")
            self._run_command("tables", path)
            self._run_command("refit", path)

    def check_snapshots(self):
        """Open each earlier snapshot, and fit it unless one of its files has been overwritten."""
        for (name, snapshot_id), rows in self._snapshots.items():
            files = self._read_json("dataset", "files", name, "--snapshot", snapshot_id)["files"]
            assert sum(file["row_count"] for file in files) == len(rows)
            if (name, snapshot_id) not in self._overwritten_snapshots:
                document = self._read_json(
                    "fit", name, "--model=frequency.toml", "--snapshot", snapshot_id
                )
                self._drifts.append(measure_drift(document, rows, "frequency"))
        for dataset in self._datasets:
            self._run_command("dataset", "show", dataset.name)
            history = json.dumps(self._read_json("dataset", "history", dataset.name))
            assert all(key[1] in history for key in self._snapshots if key[0] == dataset.name)

    def publish_later_nights(self):
        if self._held_job:
            night = (self._claims, "2030-03-31")
            # One store accepts the earlier release's job, and the other that of a repeated call.
            job_id = self._hold_night(*night) if self._deployment.members else self._held_job
            documents = self._publish_night(*night, ACCEPT_JOB=job_id, MAX_RATE_CHANGE=TIGHT_LIMIT)
            assert documents[0]["job_id"] == job_id
        for dataset in self._datasets:
            dataset.append_month("2030-04")
            for document in self._publish_night(dataset, "2030-04-30"):
                assert document["changes"], "The night has no limits against its predecessor"
        self._claims.write_file("2030-02", 2)
        self._publish_night(self._claims, "2030-05-01", f"--remove={RESTATED_PATH}")
        for dataset in self._tables:
            dataset.delete_rows("2030-02")
            self._publish_night(dataset, "2030-05-01")
        for name in MODELS:
            self._run_command("model", "create", name, "--dataset=claims", f"--model={name}.toml")
            self._run_command("model", "import", name, f"fits/claims-{name}")
        self._claims.append_month("2030-05")
        self._run_registered_models("2030-05-31")
        self._publish_night(self._claims, "2030-05-31")
        assert all(path.read_bytes() == content for path, content in self._files.items())

    def check_restored_backup(self):
        """Restore the earlier release's backup, and recover the nights that followed it."""
        self._restore_backup()
        self._deployment.start_nodes()
        self.check_stored_results()
        for dataset in self._datasets:
            options = self._state_rows(dataset)
            options += [f"--remove={RESTATED_PATH}"] if dataset is self._claims else []
            night = max(self._directory.glob(f"fits/{dataset.name}-frequency/2030*")).stem
            self._run_command("dataset", "commit", dataset.name, "--name", night, *options)
            dataset.append_month("2030-06")
            self._publish_night(dataset, "2030-06-30")

    def check_downgrade(self):
        """Go back to the earlier release as docs/deployment.md describes."""
        self._restore_backup()
        self._deployment.release = self._earlier_release
        for path, text in self._settings.items():
            path.write_text(text)
        for path in self._directory.glob("fits/*/*"):
            if path.name.lstrip(".") >= ("2030-03-31" if self._held_job else "2030-04"):
                path.unlink()
        self._deployment.start_nodes()
        self.check_stored_results()
        for dataset in self._datasets:
            dataset.append_month("2030-07")
            self._publish_night(dataset, "2030-07-31", NEW_FIT="1")

    def _restore_backup(self):
        deployment = self._deployment
        deployment.stop_nodes(deployment.coordinators + WORKERS)
        self._run_command(
            "store", "restore", "backup.zip", "--overwrite", *deployment.store_options
        )

    def _run_registered_models(self, night):
        rows = self._claims.get_rows()
        options = ["--name", night, "--expect-rows", len(rows), "--models", *MODELS]
        self._run_command("run", "claims", *options, "--output-dir=runs")
        for name in MODELS:
            document = json.loads((self._directory / f"runs/{name}/{night}.json").read_text())
            assert document["changes"], "The night has no limits against its predecessor"
            self._drifts.append(measure_drift(document, rows, name))

    def _state_rows(self, dataset):
        options = ["--expect-rows", len(dataset.get_rows())]
        if dataset.name == "shards" and self._deployment.release == PRESENT_RELEASE:
            options += dataset.list_version_options()
        return options

    def _call_nightly_script(self, dataset, model_name, night, *options, **variables):
        options = [*options, *self._state_rows(dataset)]
        output_directory = f"fits/{dataset.name}-{model_name}"
        self._deployment.run_nightly_script(
            dataset.name, f"{model_name}.toml", output_directory, night, *options, **variables
        )
        return self._directory / output_directory

    def _publish_night(self, dataset, night, *options, model_names=None, **variables):
        documents, rows = [], dataset.get_rows()
        for name in model_names or (MODELS if dataset is self._claims else ["frequency"]):
            directory = self._call_nightly_script(dataset, name, night, *options, **variables)
            documents.append(json.loads((directory / f"{night}.json").read_text()))
            self._drifts.append(measure_drift(documents[-1], rows, name))
        if not self._documents:
            self._snapshots[dataset.name, documents[0]["manifest"]["snapshot"]] = rows
        return documents

    def _hold_night(self, dataset, night):
        """Publish the night's severity, and return the job of its held frequency."""
        self._publish_night(dataset, night, model_names=["severity"])
        directory = self._call_nightly_script(
            dataset, "frequency", night, exit_codes=[3], MAX_RATE_CHANGE=TIGHT_LIMIT
        )
        return json.loads((directory / f".{night}.json").read_text())["job_id"]

    def _download_result(self, job_id):
        path = self._directory / "result.json"
        path.unlink(missing_ok=True)
        self._run_command("show", job_id, "--output", path, exit_codes=[0, 3])
        return path.read_bytes()

    def _price_rows(self, path):
        self._run_command("predict", path, "policies.parquet", "--output=prices.parquet")
        return pd.read_parquet(self._directory / "prices.parquet").prediction.to_numpy()
