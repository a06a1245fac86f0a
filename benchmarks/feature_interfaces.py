"""Runs one job through each interface. Every function returns the result and its seconds."""

import http.client
import json
import time
import urllib.parse

from support import DATASET

from fewround import Client
from fewround.client.submissions import create_fit_submission


def run_with_client(cluster, submission):
    client = Client(cluster.config)
    started_at = time.perf_counter()
    return client.run(submission), time.perf_counter() - started_at


def run_with_http(cluster, submission):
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
    document = json.load(connection.getresponse())
    while "format_version" not in document:
        connection.request("GET", f"/v1/jobs/{document['job_id']}/result?wait=10", headers=headers)
        document = json.load(connection.getresponse())
    seconds = time.perf_counter() - started_at
    connection.close()
    if document["status"] != "complete":
        raise RuntimeError(f"the job is not complete: {document}")
    return document, seconds


def fit_with_command(cluster, formula, model):
    return cluster.fit(formula, **model)


def fit_with_client(cluster, formula, model):
    client = Client(cluster.config)
    started_at = time.perf_counter()
    return client.fit(DATASET, formula, **model).document, time.perf_counter() - started_at


def fit_with_http(cluster, formula, model):
    return run_with_http(cluster, create_fit_submission(DATASET, formula, **model))


FIT_INTERFACES = {"CLI": fit_with_command, "Python": fit_with_client, "HTTP": fit_with_http}
