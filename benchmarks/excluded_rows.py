"""Times the main job with and without `where = "cancelled == 0"`, each on a new worker.

3% of the policy-months are cancelled, at random, which lets the fewest rows merge. With --nulls
they have no vehicle age in the runs with `where`. The last fit and night are recomputed
from the files.
"""

import dataclasses
import random
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from jobs.book import Book
from jobs.book_cases import link_stage
from jobs.workers import start_workers
from support import DATASET, DRIFT_LIMIT, create_parser, create_unseen_formula, prepare_machine

from fewround import Client

CANCELLED_SHARE = 0.03
WHERE = "cancelled == 0"


@dataclasses.dataclass(frozen=True)
class CancelledBook(Book):
    has_nulls: bool = False

    @property
    def root(self):
        return super().root.with_name(f"{super().root.name}-cancelled-nulls={self.has_nulls}")

    def _add_perils(self, table, generator):
        is_cancelled = generator.random(len(table)) < CANCELLED_SHARE
        if self.has_nulls:
            ages = pa.array(table["vehicle_age"].to_numpy(), mask=is_cancelled)
            table = table.set_column(table.column_names.index("vehicle_age"), "vehicle_age", ages)
        return table.append_column("cancelled", pa.array(is_cancelled.astype("i4")))


def measure_run(book, where, run_index):
    """Yield each case's name, seconds, worker core-seconds and idle core-seconds."""
    with tempfile.TemporaryDirectory() as directory:
        link_stage(book.root / "base", data_root := Path(directory, "data"))
        with start_workers(data_root, 1, cache_bytes=2_000_000_000) as workers:
            client, generator = Client(workers.cluster.config), random.Random(run_index)
            options, results = {"exposure": "exposure", "where": where}, []

            def measure_case(name, function):
                cpu_seconds, started_at = workers.measure_cpu_seconds(), time.perf_counter()
                results.append(function())
                seconds = time.perf_counter() - started_at
                core_seconds = workers.measure_cpu_seconds() - cpu_seconds
                return name, seconds, core_seconds, workers.wait_for_idle_work()

            def commit_and_fit():
                workers.commit_dataset(data_root)
                return client.fit(DATASET, book.formula, **options)

            yield measure_case("first commit and fit", commit_and_fit)
            truth = {"coefficients": list(results[0].params.index), "formula": book.formula}
            for name in "second fit", *["later fit"] * 3:
                formula = create_unseen_formula(truth, generator)
                yield measure_case(name, lambda x=formula: client.fit(DATASET, x, **options))
            assert client.recompute(results[-1].job_id)["drift"] <= DRIFT_LIMIT
            client.create_model("frequency", DATASET, book.formula, **options)
            client.run_models(DATASET, snapshot="latest")
            workers.wait_for_idle_work()
            for stage in "night-1", "night-2":
                paths = link_stage(book.root / stage, data_root)
                row_count = sum(pq.read_metadata(x).num_rows for x in data_root.rglob("*.parquet"))
                delivery = {"remove": paths, "expect_rows": row_count}
                yield measure_case(stage, lambda x=delivery: client.run_models(DATASET, **x))
            assert client.recompute(results[-1]["results"][0]["job_id"])["drift"] <= DRIFT_LIMIT


def main():
    parser = create_parser(__doc__, 50_000_000)
    parser.add_argument("--nulls", action="store_true")
    parser.set_defaults(repeats=3, cores=2)
    arguments, measurements = parser.parse_args(), defaultdict(lambda: defaultdict(list))
    with prepare_machine(arguments) as directory:
        books = {
            where: CancelledBook(directory, "monthly", arguments.rows, peril_count=0, has_nulls=x)
            for where, x in ((None, False), (WHERE, arguments.nulls))
        }
        for book in books.values():
            book.write_stages("night-2")
        for run_index in range(arguments.repeats):
            for where, book in books.items():
                for name, *figures in measure_run(book, where, run_index):
                    measurements[name][where].append(figures)
    print("Median (worst) seconds, core-seconds and idle core-seconds")
    for name, by_where in measurements.items():
        for where, rows in by_where.items():
            texts = (f"{statistics.median(x):.2f} ({max(x):.2f})" for x in zip(*rows, strict=True))
            print(f"{name}, {where or 'all rows'}: {', '.join(texts)}")


if __name__ == "__main__":
    main()
