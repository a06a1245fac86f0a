"""A damaged request gets a client error, or starts a job that ends without an internal error."""

import json
import random

import msgspec
import pyarrow as pa
import pytest

from fewround.protocol.saved_fits import extract_saved_fit
from tests.coordinator.processes import send_request
from tests.end_to_end.portfolio import write_blocks
from tests.support.cluster import run_cluster
from tests.support.combinations import RICH_MODELS, create_rows
from tests.support.fuzzing import damage_document, draw_edits


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("bodies")
    write_blocks(pa.Table.from_pandas(create_rows(1000)), root / "data")
    with run_cluster(root / "data", root / "state") as running:
        yield running
        assert {worker["state"] for worker in running.client.get_status()["workers"]} == {"ready"}


def list_job_failures(cluster, body, count):
    failures = []
    for path, value in draw_edits(body, count, random.Random(0)):
        damaged = damage_document(body, path, value) | {"delay_timeout": 0}
        status_code, content = send_request(cluster, "/v1/jobs", damaged)
        document = json.loads(content)
        if status_code < 300:
            document = json.loads(cluster.client.wait(document["job_id"]))
        if status_code >= 500 or document.get("status") == "failed":
            failures.append((body["kind"], path, value, document["error"]))
    return failures


@pytest.mark.parametrize(("formula", "options"), RICH_MODELS)
def test_damaged_submission_never_fails(cluster, formula, options):
    fit = cluster.client.fit("claims", formula, **options)
    saved = json.loads(msgspec.json.encode(extract_saved_fit(fit.result)))
    saved["recent_deliveries"] = [{"row_count": 100, "ratio": 0.8}]
    bodies = [
        {"kind": "fit", "model": {"formula": formula, **options}},
        {"kind": "refit", "fit": saved, "max_rate_change": 0.1, "max_delivery_ratio": 2},
        {
            "kind": "fit",
            "model": {"formula": "claims ~ age"},
            "previous": saved,
            "max_rate_change": 0,
        },
        {
            "kind": "refit",
            "fit": saved,
            "client": "a",
            "commit": {"files": {}, "incremental": True},
        },
        {"kind": "evaluate", "fit": saved, "holdout": "age > 50", "by": ["area"]},
        {"kind": "terms", "fit": saved, "add": ["C(area)"]},
        {"kind": "recompute", "fit": saved | {"penalty": fit.document.get("penalty")}},
        {"kind": "describe", "by": ["area:age"], "response": "claims", "weights": "weight"},
    ]
    assert not [
        failure
        for body in bodies
        for failure in list_job_failures(cluster, body | {"dataset": "claims"}, 15)
    ]


def test_refit_of_a_model_without_its_link_is_an_invalid_request(cluster):
    fit = cluster.client.fit("claims", "claims ~ age")
    saved = damage_document(
        msgspec.to_builtins(extract_saved_fit(fit.result)), ("model", "link"), ...
    )
    body = {"kind": "refit", "dataset": "claims", "fit": saved}
    status_code, content = send_request(cluster, "/v1/jobs", body)
    assert (status_code, b"no `link`" in content) == (400, True)


@pytest.mark.parametrize(
    ("route", "body"),
    [
        ("/v1/datasets", {"name": "other", "worker_count": 1, "key_columns": ["policy"]}),
        (
            "/v1/datasets/claims/commits",
            {"dry_run": True, "files": {"a": "0" * 32}, "allow_repeats": ["["], "parent": "none"}
            | {"idempotency_key": "night", "expect_rows": 0, "remove": ["a"]},
        ),
        (
            "/v1/datasets/claims/commits",
            {"dry_run": True, "files": {"w0:0.parquet": None}, "incremental": True}
            | {"column_types": {"age": "number", "area": "A<B"}, "remove": ["1.parquet"]},
        ),
    ],
)
def test_damaged_dataset_request_is_no_server_error(cluster, route, body):
    for path, value in draw_edits(body, 100, random.Random(0)):
        status_code, content = send_request(cluster, route, damage_document(body, path, value))
        assert status_code < 500, (path, value, content)
