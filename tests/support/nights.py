"""Calls of deploy/nightly.sh, for a dataset whose producer writes one file for each night."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

from tests.support.cluster import create_environment
from tests.support.runs import FORMULA, create_rows

NIGHTLY_SCRIPT = Path(__file__).parents[2] / "deploy" / "nightly.sh"
MODEL = f'formula = "{FORMULA}"\nexposure = "exposure"\n'
ROW_COUNT = 3000
STRICT_LIMIT = {"MAX_RATE_CHANGE": "1e-9"}


def run_script(cluster, words, variables=(), **options):
    environment = create_environment(cluster.configuration_path) | dict(variables)
    directories = options.pop("path", ()), [Path(sys.executable).parent, environment["PATH"]]
    environment["PATH"] = os.pathsep.join(str(item) for part in directories for item in part)
    command = [NIGHTLY_SCRIPT, *map(str, words)]
    process = subprocess.run(command, env=environment, capture_output=True, text=True, **options)
    assert "Traceback" not in process.stderr, process.stderr
    return process


def count_rows(file_count):
    return f"--expect-rows={file_count * ROW_COUNT}"


class Nights:
    def __init__(self, cluster, directory, *dataset_options):
        self.cluster, self.directory, self.dataset = cluster, directory, directory.name
        self.root = cluster.data_root / "w0" / self.dataset
        self.output_directory = directory / "fits"
        (directory / "model.toml").write_text(MODEL)
        cluster.run_command("dataset", "create", self.dataset, *dataset_options or ["--workers=1"])

    def get_path(self, name, worker="w0"):
        return self.cluster.data_root / worker / self.dataset / f"{name}.parquet"

    def write_file(self, name, seed=None, row_count=ROW_COUNT, worker="w0", **settings):
        self.get_path(name, worker).parent.mkdir(parents=True, exist_ok=True)
        rows = create_rows(seed or name, row_count, **settings)
        rows.to_parquet(self.get_path(name, worker), index=False)

    def list_hashes(self):
        """Return the option for a list of all files with their hashes."""
        path = self.directory / "hashes.txt"
        path.write_text(self.cluster.run_command("block", "list", self.root).stdout)
        return f"--files={path}"

    def commit_files(self, *options):
        self.cluster.run_command("dataset", "commit", self.dataset, *options)

    def run_night(self, night, *options, listed=None, model=None, exit_code=0, **variables):
        """Return the published result, or standard error.

        The names `listed` are piped to --files. `model` is another output directory.
        """
        directory = self.directory / model if model else self.output_directory
        if listed is not None:
            options = "--files=/dev/stdin", *options
        elif not any(str(option).startswith(("--expect-rows", "--files")) for option in options):
            options = count_rows(night), *options
        process = run_script(
            self.cluster,
            [self.dataset, "model.toml", directory.name, night, *options],
            {"MAX_RATE_CHANGE": "0.9"} | variables,
            input="".join(f"{name}.parquet\n" for name in listed or ()),
            cwd=self.directory,
            path=[self.directory / "bin"],
        )
        path = directory / f"{night}.json"
        assert (process.returncode, path.exists()) == (exit_code, not exit_code), process.stderr
        if "--json" in options and not exit_code:
            assert json.loads(process.stdout)["status"] == "complete"
        return process.stderr if exit_code else json.loads(path.read_bytes())

    def accept_night(self, night, *options, **settings):
        """Return the result of a night that is within its limits, and needs an acceptance."""
        message = self.run_night(night, *options, exit_code=3, **settings)
        assert "within its limits" in message
        settings["ACCEPT_JOB"] = re.search(r"ACCEPT_JOB=(\w+)", message)[1]
        return self.run_night(night, *options, **settings)

    def interrupt_night(self, night, *options, **settings):
        """Kill the script after its run, before it has published the file."""
        executable = Path(sys.executable).with_name("fewround")
        (wrapper := self.directory / "bin/fewround").parent.mkdir(exist_ok=True)
        wrapper.write_text(f'#!/bin/sh\n"{executable}" "$@"\n[ $1 != run ] || kill -KILL $PPID\n')
        wrapper.chmod(0o755)
        self.run_night(night, *options, exit_code=-9, **settings)
        wrapper.unlink()

    def read_held_result(self, night):
        return json.loads((self.output_directory / f".{night}.json").read_bytes())

    def describe_dataset(self):
        return self.cluster.client.get_dataset(self.dataset)
