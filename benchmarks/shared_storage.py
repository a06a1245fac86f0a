"""Times fits and nights of a table in MinIO, beside the same files on the workers' disks.

It also counts the bytes that the workers read from the store, and kills a third of them during a
fit. With --python, Spark MLlib fits a local copy of the last night's files on the same cores. MinIO
runs on those cores too. Run it as `python benchmarks/shared_storage.py`, with minio on PATH.
"""

import contextlib
import os
import random
import runpy
import signal
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import pyarrow.parquet as pq
from deltalake import DeltaTable, Schema
from deltalake.transaction import AddAction, create_table_with_add_actions
from jobs.references import References
from support import (
    DATASET,
    add_layout_argument,
    create_parser,
    create_unseen_formula,
    describe_seconds,
    generate_data,
    get_estimates,
    prepare_machine,
    run_command,
)

from fewround import Client
from fewround.cluster.state import load_cluster
from fewround.synthetic.pooled import fit_pooled, list_pooled_files, read_pooled_rows

sys.path.insert(0, str(Path(__file__).parents[1]))
from tests.support.object_store import run_object_store
from tests.support.table_writers import create_catalog

TABLE_URI = "s3://lake/claims"
NIGHT_SHARE = 0.02
IDLE_SECONDS = 3.0  # for the work that follows a commit or a first fit


class Table:
    """The same Parquet files as plain files, a Delta table or an Iceberg table."""

    def __init__(self, store, table_format, schema, directory):
        self._store, self._format, self._schema = store, table_format, schema
        self.settings, self._is_new = {"location": TABLE_URI}, True
        if table_format == "iceberg":
            catalog, variables = create_catalog(directory, "s3://lake/warehouse", store)
            os.environ.update(variables)
            self._table = catalog.create_table("motor.claims", schema)
            self.settings = {"iceberg": "lake:motor.claims"}

    def append_files(self, paths):
        for path in paths:
            self._store.write_object(f"{TABLE_URI}/{path.name}", path.read_bytes())
        if self._format == "iceberg":
            self._table.add_files([f"{TABLE_URI}/{path.name}" for path in paths])
        elif self._format == "delta":
            actions = [AddAction(x.name, x.stat().st_size, {}, 0, True, "{}") for x in paths]
            options, schema = self._store.delta_options, Schema.from_arrow(self._schema)
            if self._is_new:
                create_table_with_add_actions(TABLE_URI, schema, actions, storage_options=options)
            else:
                table = DeltaTable(TABLE_URI, storage_options=options)
                table.create_write_transaction(actions, "append", schema)
        self._is_new = False


def start_cluster(stack, directory, worker_count, *options):
    for index in range(worker_count):
        (directory / "data" / f"worker-{index:03}").mkdir(parents=True)
    stack.callback(run_command, "cluster", "down", "--state-dir", directory / "state")
    run_command("cluster", "up", directory / "data", "--state-dir", directory / "state", *options)
    return Client(directory / "state" / "cluster.json")


def link_files(directory, paths, first_index):
    """Give the workers of a local cluster the files in turn."""
    workers = sorted((directory / "data").iterdir())
    for index, path in enumerate(paths, first_index):
        link = workers[index % len(workers)] / DATASET / path.name
        link.parent.mkdir(exist_ok=True)
        link.symlink_to(path)


def time_call(function, *arguments, **keywords):
    started_at = time.perf_counter()
    return function(*arguments, **keywords), time.perf_counter() - started_at


def compare_seconds(title, seconds):
    ratio = statistics.median(seconds["shared"]) / statistics.median(seconds["local"])
    print(f"{title}: {ratio:.2f} times as long as with local files")
    for name, values in seconds.items():
        print(f"  {name:<7}{describe_seconds(values)}", flush=True)


def report_bytes(title, proxy, paths):
    size, read_count = sum(path.stat().st_size for path in paths), proxy.count_bytes()
    other_count = read_count - proxy.count_bytes("/lake/claims/part-")
    print(
        f"{title}: {read_count / size:.4f} times {size:,} bytes, of which {other_count:,} metadata"
    )
    proxy.reset()


def kill_workers_during_fit(client, directory, formula):
    """Return the fit and its seconds. The workers stop answering before the job begins."""
    nodes = load_cluster(directory / "state").list_nodes("worker")
    process_ids = [node.read_pid() for node in nodes[: len(nodes) // 3]]
    with ThreadPoolExecutor() as executor:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        options = {"exposure": "exposure", "snapshot": "latest"}
        call = executor.submit(time_call, client.fit, DATASET, formula, **options)
        while not (call.done() or client.get_status()["jobs"]):
            time.sleep(0.005)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        return call.result()


def measure_table(arguments, directory, paths, truth):
    """Return the fits of all of `paths`, and the seconds of each night from the store."""
    count = max(round(NIGHT_SHARE * len(paths)), 1)
    first_count = len(paths) - arguments.repeats * count
    with contextlib.ExitStack() as stack:
        store = stack.enter_context(run_object_store(directory / "minio"))
        store.create_bucket("lake")
        if not arguments.count_bytes:
            os.environ.update(store.create_environment(store.endpoint))
        table = Table(store, arguments.format, pq.read_schema(paths[0]), directory)
        options = "--allow-location", "s3://lake"
        clients = {
            "shared": start_cluster(stack, directory / "shared", arguments.workers, *options),
            "local": start_cluster(stack, directory / "local", arguments.workers),
        }
        clients["shared"].create_dataset(DATASET, **table.settings)
        clients["local"].create_dataset(DATASET, min(arguments.workers, first_count))

        def run_night(name, start, stop):
            table.append_files(paths[start:stop])
            link_files(directory / "local", paths[start:stop], start)
            seconds = {}
            for kind, client in clients.items():
                time.sleep(IDLE_SECONDS)
                options = "--name", name, "--output-dir", directory / kind / "fits"
                configuration = directory / kind / "state" / "cluster.json"
                if not start:
                    client.create_model("main", DATASET, truth["formula"], exposure="exposure")
                seconds[kind] = run_command("run", DATASET, *options, "--config", configuration)[1]
            if arguments.count_bytes:
                report_bytes(f"Read for {name}", store.proxy, paths[start:stop])
            return seconds

        first = run_night("night-0", 0, first_count)
        compare_seconds("A first commit and fit", {kind: [first[kind]] for kind in clients})
        starts = enumerate(range(first_count, len(paths), count), 1)
        nights = [run_night(f"night-{number}", start, start + count) for number, start in starts]
        compare_seconds("A night", {kind: [night[kind] for night in nights] for kind in clients})
        last_path = directory / "shared" / "fits" / "main" / f"night-{len(nights)}.json"
        documents, generator = [msgspec.json.decode(last_path.read_bytes())], random.Random(0)
        seconds = {kind: [] for kind in clients}
        for index in range(2 + 3 * arguments.repeats):
            formula = create_unseen_formula(truth, generator)
            for kind, client in clients.items():
                fit, duration = time_call(client.fit, DATASET, formula, exposure="exposure")
                documents.append(fit.document)
                seconds[kind].append(duration)
                time.sleep(IDLE_SECONDS * (index < 2))
        compare_seconds("A loaded fit", {kind: values[2:] for kind, values in seconds.items()})
        formula = create_unseen_formula(truth, generator)
        fit, duration = kill_workers_during_fit(clients["shared"], directory / "shared", formula)
        print(f"A fit that loses {arguments.workers // 3} workers for good: {duration:.2f} s")
        if arguments.count_bytes:
            report_bytes("Read for all fits", store.proxy, paths)
    return [*documents, fit.document], [night["shared"] for night in nights]


def main():
    parser = create_parser(__doc__, 20_000_000)
    parser.add_argument("--format", choices=("plain", "delta", "iceberg"), default="delta")
    parser.add_argument("--files", type=int, default=150, help="about that many in all")
    parser.add_argument("--count-bytes", action="store_true", help="through a proxy, which is slow")
    parser.add_argument("--python", type=Path, help="of the peers' environment")
    parser.add_argument("--peer", default="spark", metavar="spark[:SETTING=VALUE,...]")
    add_layout_argument(parser)
    arguments = parser.parse_args()
    with prepare_machine(arguments) as directory:
        options = {"file_rows": arguments.rows // arguments.files, "layout": arguments.layout}
        data_root, truth = generate_data(
            directory, rows=arguments.rows, workers=1, seed=arguments.seed, **options
        )
        paths = list_pooled_files(data_root, DATASET)
        with tempfile.TemporaryDirectory(dir=directory) as state:
            documents, night_seconds = measure_table(arguments, Path(state), paths, truth)
        drift = max(map(References(data_root).check_fit, documents))
        print(f"{len(documents)} fits of all rows are within {drift:.1e} standard errors")
        if arguments.python:
            peers = runpy.run_path(str(Path(__file__).with_name("peers.py")))
            runs = peers["run_peer"](arguments.python, arguments.peer, data_root, 3)
            pooled = fit_pooled(read_pooled_rows(data_root, DATASET), get_estimates(documents[0]))
            if medians := peers["summarize_peer"](arguments.peer, runs, pooled):
                ratios = (
                    medians["cold"] / select(night_seconds) for select in (statistics.median, max)
                )
                print("A night is {:.1f} times as fast, and the slowest {:.1f}".format(*ratios))


if __name__ == "__main__":
    main()
