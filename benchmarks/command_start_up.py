"""Measures what `fewround fit` adds to a small fit, beside the start of a bare interpreter."""

import contextlib
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from support import (
    DATASET,
    Cluster,
    create_parser,
    describe_seconds,
    generate_data,
    prepare_machine,
    run_command,
    start_cluster,
)

import fewround
from fewround.cluster.ports import reserve_ports
from fewround.cluster.processes import wait_until


@contextlib.contextmanager
def start_tls_cluster(data_root):
    """Yield a deployment from `fewround init` with one coordinator, and the dataset committed."""
    with contextlib.ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=data_root.parent)))
        (port,) = stack.enter_context(reserve_ports(1))
        files = root / "deployment"
        run_command("init", files, f"--coordinator=127.0.0.1:{port}")

        def start_node(name, *words):
            command = [sys.executable, "-m", "fewround", *words, "--state-dir", root / name]
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(process.terminate)

        start_node("leader", "coordinator", "--config", files / "coordinator-1/coordinator.toml")
        directories = [path.parent for path in data_root.glob(f"*/{DATASET}")]
        for path in directories:
            options = ("--name", path.name, "--data-dir", path)
            start_node(path.name, "worker", "--config", files / "worker/worker.toml", *options)
        cluster = Cluster(files / "cluster.json", 0.0)
        client = fewround.Client(cluster.config, on_notice=lambda _: None)

        def count_ready_workers():
            return sum(worker["state"] == "ready" for worker in client.get_status()["workers"])

        if not wait_until(lambda: count_ready_workers() == len(directories), 300):
            raise TimeoutError("the workers were not ready within 300 s")
        cluster.commit_dataset(len(directories))
        yield cluster


def main():
    parser = create_parser(__doc__, 100_000)
    parser.add_argument("--tls", action="store_true", help="use a deployment with TLS")
    parser.set_defaults(workers=1, cores=2, repeats=41)
    arguments = parser.parse_args()
    with prepare_machine(arguments) as directory:
        data_root, _ = generate_data(directory, rows=arguments.rows, workers=arguments.workers)
        formula = "claim_count ~ vehicle_age"
        (directory / "model.toml").write_text(f'formula = "{formula}"')
        with (start_tls_cluster if arguments.tls else start_cluster)(data_root) as cluster:
            client = fewround.Client(cluster.config)
            fit = [Path(sys.executable).with_name("fewround"), "fit", DATASET]
            fit += ["--config", cluster.config]

            def run_process(*command):
                subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

            cases = {
                "bare interpreter": lambda: run_process(sys.executable, "-c", "pass"),
                "Client.fit": lambda: client.fit(DATASET, formula),
                "fit --formula": lambda: run_process(*fit, "--formula", formula),
                "fit --model": lambda: run_process(*fit, "--model", directory / "model.toml"),
            }
            seconds = {name: [] for name in cases}
            for _ in range(arguments.repeats):
                for name, run_case in cases.items():
                    started_at = time.perf_counter()
                    run_case()
                    seconds[name].append(time.perf_counter() - started_at)
    for name, values in seconds.items():
        print(f"{name:<17} best {min(values):.3f} s, {describe_seconds(values)}")


if __name__ == "__main__":
    main()
