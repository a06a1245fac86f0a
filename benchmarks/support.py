"""What the end-to-end benchmarks share: data, a cluster driven by public commands, and checks."""

import argparse
import compileall
import contextlib
import itertools
import json
import os
import platform
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.request import urlopen

import psutil
import pyarrow as pa

import fewround
from fewround import Client
from fewround.synthetic.pooled import fit_pooled

DATASET = "claims"
DRIFT_LIMIT = 0.01  # standard errors
STANDARD_ERROR_LIMIT = 0.01  # relative
HOT_TERM_COUNT = 4  # are in every model
RAREST_TERM_SHARE = 0.15  # of the models; the shares of the other terms rise evenly to 1
ROW_LAYOUTS = ("shuffled", "policy-months", "monthly")  # independent rows, and policy-months


def parse_count(text):
    return int(float(text))


def create_parser(description, row_count):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--rows", type=parse_count, default=row_count)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--cores", type=int, default=8, help="for all processes together")
    parser.add_argument("--first-core", type=int, default=0, help="among the available cores")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--directory", type=Path, help="keeps the data for the next run")
    return parser


@contextlib.contextmanager
def prepare_machine(arguments):
    """Pin this process and its descendants to the cores, and yield the working directory."""
    cores = sorted(os.sched_getaffinity(0))[arguments.first_core :][: arguments.cores]
    os.sched_setaffinity(0, cores)
    pa.set_cpu_count(len(cores))
    compileall.compile_dir(Path(fewround.__file__).parent, quiet=1)  # as an installer does
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    names = (line.partition(":")[2].strip() for line in lines if line.startswith("model name"))
    print(
        f"{len(cores)} cores of {next(names, platform.machine())}, "
        f"{psutil.virtual_memory().total / 2**30:.0f} GiB, load average {os.getloadavg()[0]:.1f}"
    )
    with tempfile.TemporaryDirectory(prefix="fewround-benchmark-") as directory:
        yield (arguments.directory or Path(directory)).resolve()


def run_with_source(source_directory, module, options):
    """Run a benchmark's `module` with the package in `source_directory`, and return its JSON."""
    import_path = f"{source_directory}{os.pathsep}{Path(__file__).resolve().parent}"
    process = subprocess.run(
        [sys.executable, "-P", "-m", module, json.dumps(options)],
        env=os.environ | {"PYTHONPATH": import_path, "OPENBLAS_NUM_THREADS": "1"},
        stdout=subprocess.PIPE,
        check=True,
    )
    return json.loads(process.stdout)


def run_command(*words):
    """Run `fewround WORDS --json` and return its output and its wall time."""
    command = [sys.executable, "-m", "fewround", *map(str, words), "--json"]
    started_at = time.perf_counter()
    process = subprocess.run(command, capture_output=True, check=False)
    seconds = time.perf_counter() - started_at
    if process.returncode != 0:
        raise RuntimeError(f"{words} exited with {process.returncode}: {process.stderr.decode()}")
    return json.loads(process.stdout), seconds


def add_layout_argument(parser):
    parser.add_argument("--layout", choices=ROW_LAYOUTS, default="shuffled", help="as in synth")


def generate_data(directory, **options):
    """Run `synth` unless `directory` has its output, and return the data root and the truth."""
    words = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    words = [word.removesuffix("=True") for word in words]
    data_root = directory / "_".join(word.lstrip("-") for word in words)
    summary, _ = run_command("synth", data_root, *words)
    return data_root, json.loads(Path(summary["truth_path"]).read_text())


@dataclass
class Cluster:
    config: Path
    start_seconds: float
    commit_seconds: float = 0.0

    def run_command(self, *words):
        return run_command(*words, "--config", self.config)

    def commit_dataset(self, worker_count):
        self.run_command("dataset", "create", DATASET, "--workers", worker_count)
        _, self.commit_seconds = self.run_command("dataset", "commit", DATASET)

    def signal_leader(self, signal_number):
        """Return the leader's process, which has the signal, once a standby serves."""
        name = Client(self.config).get_status()["leader"]
        settings = json.loads(self.config.read_text())
        nodes = [node for node in settings["nodes"] if node["role"] == "coordinator"]
        index, urls = [node["name"] for node in nodes].index(name), settings["coordinators"]
        process = psutil.Process(nodes[index]["pid"])
        process.send_signal(signal_number)
        standby_urls = itertools.cycle(urls[:index] + urls[index + 1 :])
        while True:  # a client would notice it later
            with contextlib.suppress(OSError), urlopen(f"{next(standby_urls)}/readyz", timeout=5):
                return process
            time.sleep(0.01)

    def fit(self, formula, **options):
        words = [f"--{name}={value}" for name, value in options.items()]
        return self.run_command("fit", DATASET, "--formula", formula, *words)


@contextlib.contextmanager
def start_cluster(data_root, coordinator_count=1):
    """Yield a new cluster with the dataset committed and nothing decoded.

    The dataset is hidden during `cluster up`, so that its commit is timed alone.
    """
    directories = sorted(data_root.glob(f"*/{DATASET}"))
    with (
        tempfile.TemporaryDirectory(dir=data_root.parent) as state,
        contextlib.ExitStack() as stack,
    ):
        with hide_directories(directories):
            stack.callback(run_command, "cluster", "down", "--state-dir", state)
            options = "--state-dir", state, "--coordinators", coordinator_count
            _, seconds = run_command("cluster", "up", data_root, *options)
        cluster = Cluster(Path(state, "cluster.json"), seconds)
        if directories:
            cluster.commit_dataset(len(directories))
        yield cluster


@contextlib.contextmanager
def hide_directories(directories):
    with contextlib.ExitStack() as stack:
        for directory in directories:
            hidden = directory.rename(directory.with_name(f"_{directory.name}"))
            stack.callback(hidden.rename, directory)
        yield


def check_fit(document, table, parameter_count, **model):
    """Compare a result with the pooled fit of `table`, and return its drift."""
    return compare_fit(
        document, fit_pooled(table, get_estimates(document), **model), parameter_count
    )


def get_estimates(document):
    return {row["name"]: row["estimate"] for row in document["coefficients"]}


def compare_fit(document, pooled, parameter_count):
    """Raise AssertionError unless the result matches `pooled`. Return its drift."""
    estimates = get_estimates(document)
    drift = pooled.measure_drift(estimates)
    error = max(
        abs(row["standard_error"] / pooled.standard_errors[row["name"]] - 1)
        for row in document["coefficients"]
    )
    counts = (len(estimates), document["row_count"])
    if counts != (parameter_count, pooled.row_count):
        raise AssertionError(
            f"expected {parameter_count, pooled.row_count} parameters and rows: {counts}"
        )
    if not (drift <= DRIFT_LIMIT and error <= STANDARD_ERROR_LIMIT):
        raise AssertionError(f"wrong answer: drift {drift}, relative standard error off by {error}")
    return drift


def shuffle_terms(formula, generator):
    response, _, right_side = formula.partition(" ~ ")
    terms = right_side.split(" + ")
    return f"{response} ~ {' + '.join(generator.sample(terms, len(terms)))}"


def list_levels(truth):
    """Return the levels of each factor, apart from its reference."""
    levels = {}
    for name, label in re.findall(r"C\((\w+)\)\[T\.(.*?)\]", " ".join(truth["coefficients"])):
        levels.setdefault(name, []).append(int(label) if label.isdecimal() else label)
    return levels


def create_unseen_formula(truth, generator):
    """Return the same model with its terms in another order and other reference levels."""
    formula = shuffle_terms(truth["formula"], generator)
    for name, labels in list_levels(truth).items():
        reference = generator.choice(labels)
        formula = formula.replace(f"C({name})", f"C({name}, Treatment(reference={reference!r}))")
    return formula


def create_formulas(main_formula, count, seed):
    generator = random.Random(seed)
    response, _, right_side = main_formula.partition(" ~ ")
    terms = right_side.split(" + ")
    terms = generator.sample(terms, len(terms))
    decrement = (1 - RAREST_TERM_SHARE) / (len(terms) - HOT_TERM_COUNT)
    shares = [1 - decrement * (index + 1 - HOT_TERM_COUNT) for index in range(len(terms))]
    formulas = [main_formula]
    while len(formulas) < count:
        subset = [t for t, share in zip(terms, shares, strict=True) if generator.random() < share]
        if (formula := f"{response} ~ {' + '.join(subset)}") not in formulas:
            formulas.append(formula)
    return formulas


def fit_with_command(cluster, formula):
    return cluster.fit(formula, exposure="exposure")


def fit_with_client(cluster, formula):
    client, started_at = Client(cluster.config), time.perf_counter()
    fit = client.fit(DATASET, formula, exposure="exposure")
    seconds = time.perf_counter() - started_at
    return fit.document, seconds


INTERFACES = {"command": fit_with_command, "Python": fit_with_client}


def describe_seconds(values):
    return (
        f"median {statistics.median(values):.3f} s, worst {max(values):.3f} s, {len(values)} runs"
    )


def describe_exchanges(document):
    manifest = document["manifest"]
    steps = [
        *manifest["exchanges"],
        *({"name": "round"} | step for step in manifest.get("rounds", ())),
    ]
    return ", ".join(f"{step['name']} {step['seconds']:.3f}" for step in steps)
