"""Times the main job in fewround and in other GLM software, on the same files and cores.

Each peer runs in the environment of benchmarks/peers/requirements.txt. It is told the levels
in advance, and its first complete run is not timed, which excludes start-up, compilation and
first-touch page faults. Cold compares a peer's load and fit; loaded compares its fit alone.
"""

import json
import os
import random
import statistics
import subprocess
import tempfile
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from jobs.references import References
from support import (
    DATASET,
    INTERFACES,
    add_layout_argument,
    create_parser,
    create_unseen_formula,
    describe_exchanges,
    describe_seconds,
    generate_data,
    prepare_machine,
    start_cluster,
)

from fewround.synthetic.pooled import fit_pooled, list_pooled_files, read_pooled_rows
from fewround.synthetic.portfolio import COVARIATES, FACTORS

LOADED_FIT_COUNT = 3  # for each cluster
PEER_DRIFT_LIMIT = 0.1  # standard errors: the loosest answer that an actuary accepts

PEER_ENVIRONMENT = {
    "DO_NOT_TRACK": "1",
    "SPARK_LOCAL_IP": "127.0.0.1",
    # glibc keeps freed memory, so that the timed runs pay no page faults for large temporaries.
    "MALLOC_MMAP_MAX_": "0",
    "MALLOC_TRIM_THRESHOLD_": str(2**40),
}

# Each script's defaults are the fastest settings found at 20 million rows;
# journal/peers.md has the others.
PEERS = [
    "sklearn",
    "glum",
    "glum:dtype=float64,hessian_approx=0.1,iterations=5",
    "glum:dtype=float64,hessian_approx=0.1,iterations=5,errors=1",  # as fewround returns them
    "h2o",
    "spark",
]


@dataclass
class Measurements:
    seconds: dict = field(default_factory=lambda: defaultdict(list))  # by case and interface
    documents: list = field(default_factory=list)

    def print_summary(self):
        for key, values in sorted(self.seconds.items()):
            print(f"{', '.join(key):<15} {describe_seconds(values)}", flush=True)


def measure_clusters(data_root, truth, measurements):
    """Add a cold fit and several loaded fits to `measurements`, on a new cluster per interface."""
    generator = random.Random(0)  # the same formulas on every cluster, which share pooled fits
    cases = [("cold", truth["formula"])]
    cases += [("loaded", create_unseen_formula(truth, generator)) for _ in range(LOADED_FIT_COUNT)]
    for interface, run_fit in INTERFACES.items():
        with start_cluster(data_root) as cluster:
            measurements.seconds["commit", "command"].append(cluster.commit_seconds)
            for case, formula in cases:
                document, seconds = run_fit(cluster, formula)
                measurements.seconds[case, interface].append(seconds)
                measurements.documents.append(document)
                exchanges = describe_exchanges(document)
                print(f"  {case}, {interface}: {seconds:.3f} s ({exchanges})", flush=True)


def run_peer(python, peer, data_root, repeat_count):
    """Return the timed runs of `peer`, which is NAME or NAME:SETTING=VALUE,..."""
    name, _, settings = peer.partition(":")
    job = {
        "paths": [str(path) for path in list_pooled_files(data_root, DATASET)],
        "levels": {factor.name: sorted(factor.effects) for factor in FACTORS},
        "covariates": [covariate.name for covariate in COVARIATES],
        "core_count": len(os.sched_getaffinity(0)),
        "repeat_count": repeat_count,
        "settings": dict(setting.split("=") for setting in settings.split(",") if setting),
    }
    script = Path(__file__).resolve().parent / "peers" / f"run_{name}.py"
    with tempfile.TemporaryDirectory() as directory:
        process = subprocess.run(
            [python.absolute(), script, json.dumps(job)],
            cwd=directory,
            env=os.environ | PEER_ENVIRONMENT,
            capture_output=True,
            text=True,
            check=False,
        )
        if process.returncode != 0:
            raise RuntimeError(f"{peer} exited with {process.returncode}: {process.stderr[-3000:]}")
        return json.loads(Path(directory, "runs.json").read_text())


def summarize_peer(peer, runs, pooled):
    """Print a peer's figures. Return its median seconds by case, or None for a wrong answer."""
    drift = max(pooled.measure_drift(run["estimates"]) for run in runs)
    seconds = {
        "load": [run["load_seconds"] for run in runs],
        "loaded": [run["fit_seconds"] for run in runs],
        "cold": [run["load_seconds"] + run["fit_seconds"] for run in runs],
    }
    is_accepted = drift <= PEER_DRIFT_LIMIT
    print(
        f"{peer} ({runs[0]['version']}): {runs[0]['iteration_count']} iterations, "
        f"drift {drift:.1e} SE{'' if is_accepted else ', REJECTED'}\n"
        f"  load   {describe_seconds(seconds['load'])}\n"
        f"  fit    {describe_seconds(seconds['loaded'])}",
        flush=True,
    )
    medians = {case: statistics.median(values) for case, values in seconds.items()}
    return medians if is_accepted else None


def main():
    parser = create_parser(__doc__, 20_000_000)
    parser.add_argument("--python", type=Path, required=True, help="of the peers' environment")
    parser.add_argument("--peers", nargs="+", default=PEERS, metavar="NAME[:SETTING=VALUE,...]")
    parser.add_argument("--peers-only", action="store_true", help="to compare a peer's settings")
    add_layout_argument(parser)
    parser.set_defaults(repeats=3)
    arguments = parser.parse_args()
    with prepare_machine(arguments) as directory:
        data_root, truth = generate_data(
            directory,
            rows=arguments.rows,
            workers=arguments.workers,
            seed=arguments.seed,
            layout=arguments.layout,
        )
        pooled = fit_pooled(read_pooled_rows(data_root, DATASET), truth["coefficients"])
        measurements = Measurements()
        accepted = {}
        for peer in arguments.peers:
            runs = run_peer(arguments.python, peer, data_root, arguments.repeats)
            if medians := summarize_peer(peer, runs, pooled):
                accepted[peer] = medians
            if not arguments.peers_only:  # alternately, so that both meet the same noise
                print("fewround")
                measure_clusters(data_root, truth, measurements)
        if arguments.peers_only:
            return
        drift = max(map(References(data_root).check_fit, measurements.documents))
        print(f"fewround: drift {drift:.1e} SE")
    measurements.print_summary()
    if not accepted:
        raise SystemExit(f"no peer is within {PEER_DRIFT_LIMIT} standard errors; try dtype=float64")
    for case in ("cold", "loaded"):
        seconds, peer = min((medians[case], peer) for peer, medians in accepted.items())
        ratios = ", ".join(
            f"{name} {seconds / statistics.median(measurements.seconds[case, name]):.1f}"
            for name in INTERFACES
        )
        print(f"{case} ratios against {peer} at {seconds:.2f} s: {ratios}")


if __name__ == "__main__":
    main()
