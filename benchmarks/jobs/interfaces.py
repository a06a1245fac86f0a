"""Runs a case's job through each public interface. Every function returns a result and seconds.

`fit` is the `Fit` that a job of the kind `evaluate`, `recompute` or `terms` reads, else None.
"""

import http.client
import json
import time
import urllib.parse

from support import DATASET

from fewround import Client


def run_with_command(cluster, kind, options, fit):
    words = [kind, fit.job_id if fit else DATASET]
    if kind == "recompute":
        words = ["verify", fit.job_id, "--recompute"]
    for name, value in options.items():
        option = f"--{name.replace('_', '-')}"
        for item in value if isinstance(value, list) else [value]:
            words += [option] if item is True else [option, item]
    return cluster.run_command(*words)


def run_with_client(cluster, kind, options, fit):
    client, started_at = Client(cluster.config), time.perf_counter()
    result = getattr(client, kind)(fit or DATASET, **options)
    seconds = time.perf_counter() - started_at
    return result.document if kind == "fit" else result, seconds


def run_with_http(cluster, kind, options, fit):
    submission = {"kind": kind, "dataset": DATASET}
    submission |= {"model": options} if kind == "fit" else options
    if kind == "recompute":
        excluded_keys = ("manifest", "covariance")
        submission["fit"] = {key: x for key, x in fit.document.items() if key not in excluded_keys}
    elif fit:
        submission["job_id" if kind == "evaluate" else "fit"] = fit.job_id
    configuration = json.loads(cluster.config.read_text())
    connection = http.client.HTTPConnection(
        urllib.parse.urlsplit(configuration["coordinators"][0]).netloc
    )
    headers = {
        "Authorization": f"Bearer {configuration['token']}",
        "Content-Type": "application/json",
    }
    started_at = time.perf_counter()
    connection.request("POST", "/v1/jobs", json.dumps(submission), headers)
    while "format_version" not in (document := json.load(connection.getresponse())):
        if "job_id" not in document:
            raise RuntimeError(f"the request failed: {document}")
        connection.request("GET", f"/v1/jobs/{document['job_id']}/result?wait=10", headers=headers)
    seconds = time.perf_counter() - started_at
    connection.close()
    if document["status"] != "complete":
        raise RuntimeError(f"the job is not complete: {document}")
    return document, seconds


INTERFACES = {"command": run_with_command, "Python": run_with_client, "HTTP": run_with_http}
