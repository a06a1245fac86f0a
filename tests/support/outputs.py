"""Scoring jobs on a local cluster, and what a reader finds in the workers' output directories."""

import glob
import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fewround.client.submissions import create_scoring
from tests.end_to_end.portfolio import create_table
from tests.support.cluster import wait_until


def create_policies(row_count, seed=0):
    return create_table(row_count, seed).append_column("policy", [np.arange(row_count)])


def get_output_root(cluster):
    return cluster.state_directory / "output"


def read_output(cluster, name):
    """Read as a user would, from every worker's disk. The files must have one schema."""
    paths = sorted(get_output_root(cluster).glob(f"*/{name}/*.parquet"))
    return pa.concat_tables(map(pq.read_table, paths)).sort_by("policy")


def find_paths(cluster, pattern):
    """Unlike `Path.glob`, it ignores a directory that is deleted meanwhile."""
    return glob.glob(pattern, root_dir=get_output_root(cluster))  # noqa: PTH207


def list_staged_files(cluster, worker):
    return find_paths(cluster, f"{worker}/.staging/*/*")


def submit_scoring(cluster, fit, name, **options):
    return cluster.client.submit(create_scoring(fit.result, name, **options))["job_id"]


def wait_for_result(cluster, job_id):
    return json.loads(cluster.client.wait(job_id))


def check_output(cluster, result, fit, table):
    """Assert that each row of `table` is there once, in exactly the files that `result` lists."""
    assert result["status"] == "complete", result
    name = result["output_dataset"]
    output = read_output(cluster, name)
    assert output["policy"].equals(table["policy"])
    np.testing.assert_allclose(output["prediction"], fit.predict(table), rtol=1e-13)
    listed = {
        f"{entry['directory']}/{file_name}"
        for entry in result["outputs"]
        for file_name in ("_manifest.json", *(file["name"] for file in entry["files"]))
    }
    assert {str(path) for path in get_output_root(cluster).glob(f"*/{name}/*")} == listed


def wait_for_cleanup(cluster, *absent_names):
    patterns = ["*/.staging/*/", *(f"*/{name}" for name in absent_names)]
    wait_until(lambda: not any(find_paths(cluster, pattern) for pattern in patterns), 30)
