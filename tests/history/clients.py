"""Three clients with the same operations: raw HTTP, the Python client and the commands."""

import contextlib
import http.client
import json
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from fewround import Client, ClientError
from fewround.client.errors import CommitRefusedError
from fewround.protocol.deliveries import Delivery
from fewround.protocol.delivery_files import encode_delivery
from tests.history.data import DATASET
from tests.history.recorder import CallError

EXIT_CODES = {"complete": 0, "refused": 3, "cancelled": 1, "failed": 1}
JOB_SETTINGS = ("snapshot", "priority", "idempotency_key", "delay_timeout", "max_rate_change")


def run_command(*arguments, interpreter=sys.executable, environment=None):
    command = [interpreter, "-m", "fewround", *map(str, arguments)]
    options = {"capture_output": True, "text": True, "timeout": 600, "env": environment}
    return subprocess.run(command, check=False, **options)


def get_job_settings(submission):
    return {name: submission[name] for name in JOB_SETTINGS if name in submission}


@contextlib.contextmanager
def write_delivery_files(options):
    """Yield the Python client's options for a commit, with files instead of its `deliveries`."""
    options, paths = dict(options), []
    with tempfile.TemporaryDirectory() as directory:
        for index, fields in enumerate(options.pop("deliveries", ())):
            paths.append(Path(directory, f"{index}.jsonl"))
            paths[-1].write_bytes(b"".join(encode_delivery(msgspec.convert(fields, Delivery))))
        yield options | ({"delivery": paths} if paths else {})


def read_saved_fit(path):
    """Return the part of a result file that docs/http-api.md calls a saved fit."""
    result = json.loads(Path(path).read_text())
    manifest, refit = result["manifest"], result["manifest"].get("refit", {})
    return {
        **{key: result[key] for key in ("job_id", "model", "design", "coefficients")},
        **{key: manifest[key] for key in ("dataset", "snapshot")},
        **{key: refit[key] for key in ("approved_levels", "basis") if key in refit},
        "options": {"tolerance": manifest["diagnostics"]["tolerance"]},
    }


class HttpClient:
    """Makes one attempt per call. After an error it rotates, unless `coordinator_index` is set."""

    def __init__(
        self, name, configuration_path, coordinator_index=None, timeout=3.0, dataset=DATASET
    ):
        self.name, self.timeout, self.dataset = name, timeout, dataset
        configuration = json.loads(configuration_path.read_text())
        self.urls = [urlsplit(url) for url in configuration["coordinators"]]
        if coordinator_index is not None:
            self.urls = [self.urls[coordinator_index]]
        self.headers = {"Authorization": f"Bearer {configuration['token']}"}
        self.context = None
        if configuration["ca_file"]:
            ca_path = configuration_path.parent / configuration["ca_file"]
            self.context = ssl.create_default_context(cafile=ca_path)

    def open_connection(self, timeout):
        address = self.urls[0].netloc
        if self.urls[0].scheme == "https":
            return http.client.HTTPSConnection(address, timeout=timeout, context=self.context)
        return http.client.HTTPConnection(address, timeout=timeout)

    def send_request(self, method, path, body=None, timeout=None):
        try:
            with contextlib.closing(self.open_connection(timeout or self.timeout)) as connection:
                content = None if body is None else json.dumps(body)
                connection.request(method, f"/v1/{path}", content, self.headers)
                response = connection.getresponse()
                status, text = response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            status, text = (
                503,
                json.dumps({"error": {"code": "unreachable", "message": f"{error}"}}),
            )
        if status == 503:
            self.urls.append(self.urls.pop(0))
            time.sleep(0.1)
        if status >= 400:
            error = json.loads(text)["error"]
            raise CallError(error["code"], error["message"])
        if status == 202:
            raise CallError("unfinished", text)
        return text

    def submit_job(self, submission):
        if fit := submission.get("fit"):
            fit = read_saved_fit(fit) if fit.endswith(".json") else fit
            body = {"kind": "refit", "dataset": self.dataset, "fit": fit}
            body |= {"commit": submission["commit"]} if "commit" in submission else {}
            submission = body | get_job_settings(submission)
        return json.loads(self.send_request("POST", "jobs", submission))

    def get_job(self, job_id):
        return json.loads(self.send_request("GET", f"jobs/{job_id}"))

    def get_result(self, job_id):
        return self.send_request("GET", f"jobs/{job_id}/result?wait=0.8")

    def get_compact_result(self, job_id):
        return self.send_request("GET", f"jobs/{job_id}/result?manifest=compact")

    def cancel_job(self, job_id):
        return json.loads(self.send_request("POST", f"jobs/{job_id}/cancel"))

    def delete_job(self, job_id):
        return json.loads(self.send_request("DELETE", f"jobs/{job_id}"))

    def list_jobs(self, limit):
        return json.loads(self.send_request("GET", f"jobs?limit={limit}", timeout=30))

    def get_status(self):
        return json.loads(self.send_request("GET", "status"))

    def create_dataset(self, **settings):
        return json.loads(self.send_request("POST", "datasets", {"name": self.dataset, **settings}))

    def get_dataset(self):
        return json.loads(self.send_request("GET", f"datasets/{self.dataset}", timeout=30))

    def commit_dataset(self, **options):
        path = f"datasets/{self.dataset}/commits"
        return json.loads(self.send_request("POST", path, options, timeout=30))

    def create_model(self, **settings):
        body = {"dataset": self.dataset, "replace": True, **settings}
        return json.loads(self.send_request("POST", "models", body))

    def submit_run(self, **request):
        body = {"dataset": self.dataset, **request}
        return json.loads(self.send_request("POST", "runs", body, timeout=30))

    def get_run(self, run_id):
        return json.loads(self.send_request("GET", f"runs/{run_id}?wait=0.8"))

    def accept_job(self, job_id):
        return json.loads(self.send_request("POST", f"jobs/{job_id}/accept"))

    def list_model_results(self, name):
        return json.loads(self.send_request("GET", f"models/{name}/results"))

    def get_model_result(self, name, delivery):
        return self.send_request("GET", f"models/{name}/results/{delivery}")


class PythonClient:
    def __init__(self, name, configuration_path, dataset=DATASET):
        self.name, self.dataset = name, dataset
        self.client = Client(configuration_path, on_notice=lambda notice: None)

    def call_method(self, method_name, argument, **keywords):
        try:
            return getattr(self.client, method_name)(argument, **keywords)
        except ClientError as error:
            raise CallError(error.code, str(error)) from error

    def submit_job(self, submission):
        if fit := submission.get("fit"):
            with write_delivery_files(submission.get("commit", {})) as options:
                options |= {"commit": "commit" in submission, **get_job_settings(submission)}
                return self.call_method("submit_refit", fit, **options)
        return self.call_method("submit", submission)

    def get_job(self, job_id):
        return self.call_method("get_job", job_id)

    def get_result(self, job_id):
        return self.call_method("wait", job_id).decode()

    def get_compact_result(self, job_id):
        return self.call_method("wait", job_id, manifest="compact").decode()

    def cancel_job(self, job_id):
        return self.call_method("cancel_job", job_id)

    def delete_job(self, job_id):
        return self.call_method("delete_job", job_id)

    def commit_dataset(self, **options):
        try:
            with write_delivery_files(options) as keywords:
                return self.client.commit_dataset(self.dataset, **keywords)
        except CommitRefusedError as error:
            return error.outcome
        except ClientError as error:
            raise CallError(error.code, str(error)) from error

    def submit_run(self, commit, request_id):
        """The client draws its own request id, instead of `request_id`."""
        del request_id
        with write_delivery_files(commit) as options:
            return self.call_method("submit_run", self.dataset, **options)


class CommandClient:
    def __init__(self, name, configuration_path):
        self.name, self.configuration_path = name, configuration_path

    def run_json_command(self, *arguments):
        process = run_command(*arguments, "--json", "--config", self.configuration_path)
        try:
            output = json.loads(process.stdout)
        except ValueError as error:
            raise CallError("invalid_output", process.stdout + process.stderr) from error
        if isinstance(output.get("error"), dict) and "job_id" not in output:
            raise CallError(output["error"]["code"], output["error"]["message"])
        return process.returncode, output

    def submit_job(self, submission):
        """`refit` has no --no-wait, so the Python client submits refits."""
        if "fit" in submission:
            return PythonClient(self.name, self.configuration_path).submit_job(submission)
        options = submission | submission["model"] | submission["options"]
        arguments = [
            f"--{name.replace('_', '-')}={value}"
            for name, value in options.items()
            if name not in ("dataset", "model", "options") and value is not None
        ]
        return self.run_json_command("fit", submission["dataset"], "--no-wait", *arguments)[1]

    def get_compact_result(self, job_id):
        return self.get_result(job_id, "--manifest=compact")

    def get_result(self, job_id, *options):
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "result.json")
            exit_code, output = self.run_json_command(
                "show", job_id, "--wait", "--output", path, *options
            )
            if exit_code != EXIT_CODES[output["status"]]:
                raise CallError("invalid_output", f"Exit code {exit_code} for {output['status']}")
            return path.read_text()

    def cancel_job(self, job_id):
        return self.run_json_command("cancel", job_id)[1]

    def delete_job(self, job_id):
        return self.run_json_command("delete", job_id)[1]
