"""Times a loaded fit with a stored zone, and with the zone from a table of postcodes, alternately.

The fit with a stored zone has a dataset without postcodes. All fits must have its coefficients.
"""

import random
import statistics
import time

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
from support import (
    DATASET,
    add_layout_argument,
    create_parser,
    describe_exchanges,
    describe_seconds,
    generate_data,
    parse_count,
    prepare_machine,
    shuffle_terms,
    start_cluster,
)

from fewround import Client

ZONE_COUNT = 20


def create_tables(key_count):
    """Return the table of each dataset that has postcodes."""
    generator = np.random.default_rng(0)
    numbers = pa.array(generator.permutation(3 * key_count)[:key_count].astype(np.int32))
    zones = pa.array(
        [f"zone {index:02d}" for index in generator.integers(0, ZONE_COUNT, key_count)]
    )
    texts = pc.binary_join_element_wise("P", numbers.cast(pa.string()), "")
    keys = {"numbers": numbers, "texts": texts}
    return {name: pa.table({"postcode": item, "zone": zones}) for name, item in keys.items()}


def write_datasets(data_root, tables):
    """A policy has one postcode, and a few postcodes have far more policies than the others."""
    for path in sorted(data_root.glob(f"*/{DATASET}/*.parquet")):
        rows = pq.read_table(path)
        shares = rows["policy_id"].to_numpy() * 0.6180339887498949 % 1
        columns = {name: (table, "postcode") for name, table in tables.items()}
        for name, (table, column) in (columns | {"stored": (tables["texts"], "zone")}).items():
            values = table[column].take((shares**2 * len(table)).astype(np.int64))
            (directory := path.parent.with_name(name)).mkdir(exist_ok=True)
            pq.write_table(rows.append_column(column, values), directory / path.name)


def measure_fits(client, formula, paths, repeat_count):
    cases = {"stored": {}} | {
        name: {"tables": {"zones": path}, "terms": {"zone": "lookup(postcode, zones.zone)"}}
        for name, path in paths.items()
    }
    seconds, generator = {name: [] for name in cases}, random.Random(0)
    for index in range(repeat_count + 2):  # the first runs load and pack the columns
        text, fits = shuffle_terms(f"{formula} + zone", generator), {}
        for name, options in cases.items():
            started_at = time.perf_counter()
            fit = fits[name] = client.fit(name, text, exposure="exposure", **options)
            manifest = fit.result.manifest
            job_seconds = manifest.finished_at - manifest.submitted_at
            seconds[name].append((job_seconds, time.perf_counter() - started_at))
            assert (abs(fit.params - fits["stored"].params) / fit.bse).max() < 0.02
        time.sleep(20 if index < 2 else 0)
    baseline = statistics.median(job for job, _ in seconds["stored"][2:])
    for name, values in seconds.items():
        jobs, calls = zip(*values[2:], strict=True)
        print(
            f"{name}: job {describe_seconds(jobs)}, ratio {statistics.median(jobs) / baseline:.2f}"
        )
        print(f"  with the client: {describe_seconds(calls)}; first call {values[0][1]:.2f} s")
        print(f"  {describe_exchanges(fits[name].document)}")


def main():
    parser = create_parser(__doc__, 20_000_000)
    parser.add_argument("--keys", type=parse_count, default=35_000)
    add_layout_argument(parser)
    arguments = parser.parse_args()
    with prepare_machine(arguments) as directory:
        options = {"rows": arguments.rows, "workers": arguments.workers, "layout": arguments.layout}
        data_root, truth = generate_data(directory, **options)
        write_datasets(data_root, tables := create_tables(arguments.keys))
        paths = {name: directory / f"{name}.csv" for name in tables}
        for name, table in tables.items():
            pyarrow.csv.write_csv(table, paths[name])
        with start_cluster(data_root) as cluster:
            measure_fits(Client(cluster.config), truth["formula"], paths, arguments.repeats)


if __name__ == "__main__":
    main()
