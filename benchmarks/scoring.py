"""Times scoring in place and the exports of one fit, through the command.

Each output's row count and total, and the exported query's total, must equal the evaluation's.
"""

import math
import shutil
import time

import duckdb
from support import (
    DATASET,
    create_parser,
    describe_seconds,
    generate_data,
    prepare_machine,
    start_cluster,
)

from fewround import Client


def measure_scoring(cluster, fit, evaluation, repeat_count):
    cases = {"all columns": [], "one column": ["--keep", "policy_id"]}
    seconds, sizes = {name: [] for name in cases}, {}
    for index in range(repeat_count):
        for name, words in cases.items():
            output = f"{name.split()[0]}-{index}"
            result, duration = cluster.run_command(
                "predict", fit.job_id, "--output-dataset", output, *words
            )
            seconds[name].append(duration)
            paths = [f"{entry['directory']}/*.parquet" for entry in result["outputs"]]
            check_totals(duckdb.read_parquet(paths), evaluation)
            sizes[name] = sum(x["byte_count"] for item in result["outputs"] for x in item["files"])
            exchanges = {x["name"]: round(x["seconds"], 2) for x in result["manifest"]["exchanges"]}
            for entry in result["outputs"]:
                shutil.rmtree(entry["directory"])
            if index == repeat_count - 1:
                print(f"  {name}: {describe_seconds(seconds[name])}, {sizes[name] / 1e6:,.0f} MB")
                print(f"    the last job's exchanges: {exchanges}")


def measure_exports(cluster, fit, evaluation, data_root):
    for export_format in ("xlsx", "sql"):
        path = cluster.config.with_name(f"tariff.{export_format}")
        words = "export", fit.job_id, "--format", export_format, "--output", path
        print(f"  {export_format}: {cluster.run_command(*words)[1]:.2f} s")
    duckdb.read_parquet(f"{data_root}/*/{DATASET}/**/*.parquet").create_view("policies")
    started_at = time.perf_counter()
    check_totals(duckdb.sql(path.read_text()), evaluation)
    print(f"  the query in DuckDB: {time.perf_counter() - started_at:.2f} s")


def check_totals(relation, evaluation):
    ((row_count, total),) = relation.aggregate("count(prediction), sum(prediction)").fetchall()
    assert row_count == evaluation["row_count"] and math.isclose(total, evaluation["expected"])


def main():
    arguments = create_parser(__doc__, 20_000_000).parse_args()
    with prepare_machine(arguments) as directory:
        duckdb.execute(f"SET threads = {arguments.cores}")
        data_root, truth = generate_data(directory, rows=arguments.rows, workers=arguments.workers)
        with start_cluster(data_root) as cluster:
            client = Client(cluster.config)
            fit = client.fit(DATASET, truth["formula"], exposure="exposure")
            evaluation = client.evaluate(fit)
            print(f"{fit.nobs:,} rows, {len(fit.params)} coefficients")
            measure_scoring(cluster, fit, evaluation, arguments.repeats)
            measure_exports(cluster, fit, evaluation, data_root)


if __name__ == "__main__":
    main()
