"""Times fits of a `fewround synth` dataset on a running deployment, and checks the answers.

`time` runs fits through the CLI and saves their results. With --start-at and --period they start at
fixed times, so that a script on the workers can restart or pause them at matching times.
`check` takes the fits of the latest snapshot: it verifies their coverage, recomputes the first,
and compares the other fits with that one and that one with the generating model.
"""

import argparse
import json
import random
import time
from collections import defaultdict
from pathlib import Path

from support import (
    DRIFT_LIMIT,
    STANDARD_ERROR_LIMIT,
    Cluster,
    create_unseen_formula,
    describe_exchanges,
    describe_seconds,
)

from fewround import Client, Fit


def list_words(arguments, formula):
    if arguments.refit:
        words = ["refit", arguments.refit]
    else:
        words = ["fit", arguments.dataset, "--formula", formula, "--exposure", "exposure"]
    if arguments.commit:
        words += ["--commit", "--expect-rows", arguments.commit]
    return [*words, "--manifest", arguments.manifest]


def time_fits(cluster, truth, arguments):
    generator, all_seconds = random.Random(arguments.label), []
    for index in range(arguments.repeats):
        time.sleep(max(arguments.start_at + index * arguments.period - time.time(), 0))
        formula = create_unseen_formula(truth, generator) if arguments.unseen else truth["formula"]
        if arguments.python:
            start_time = time.perf_counter()
            fit = Client(cluster.config).fit(arguments.dataset, formula, exposure="exposure")
            seconds, document = time.perf_counter() - start_time, fit.document
        else:
            document, seconds = cluster.run_command(*list_words(arguments, formula))
        all_seconds.append(seconds)
        (arguments.results / f"{arguments.label}-{index}.json").write_text(json.dumps(document))
        manifest = document["manifest"]
        worker_count = len({entry["worker"] for entry in manifest["rounds"][-1]["contributions"]})
        entries = manifest["exchanges"] + manifest["rounds"]
        worker_seconds = sum(entry.get("worker_seconds", 0) for entry in entries) / worker_count
        longest_seconds = sum(entry.get("longest_worker_seconds", 0) for entry in entries)
        read_share = (
            sum(e.get("read_row_count", 0) for e in entries) / manifest["snapshot_row_count"]
        )
        print(
            f"{seconds:.2f} s (before the start "
            f"{manifest['started_at'] - manifest['submitted_at']:.3f}, "
            f"{describe_exchanges(document)}), "
            f"{worker_count} workers for {worker_seconds:.2f} s (longest {longest_seconds:.2f}), "
            + f"{read_share:.1%} of the rows read, "
            * bool(arguments.refit)
            + f"{manifest['diagnostics']['network_bytes'] / worker_count / 1000:.0f} KB each, "
            f"bound {manifest['diagnostics']['drift_bound']:.1g}",
            flush=True,
        )
    print(f"{arguments.label}: {describe_seconds(all_seconds)}")


def has_equal_precision(document, reference):
    """Standard errors are comparable only between fits with the same reference levels."""
    errors, expected = (
        {row["name"]: row["standard_error"] for row in x["coefficients"]}
        for x in (document, reference)
    )
    if (document["row_count"], len(errors)) != (reference["row_count"], len(expected)):
        return False
    return errors.keys() != expected.keys() or all(
        abs(errors[name] / expected[name] - 1) <= STANDARD_ERROR_LIMIT for name in errors
    )


def check_fits(cluster, truth, arguments):
    paths_by_snapshot = defaultdict(list)
    for path in sorted(arguments.results.glob("*.json"), key=lambda path: path.stat().st_mtime):
        manifest = json.loads(path.read_text())["manifest"]
        if manifest["dataset"] == arguments.dataset:
            paths_by_snapshot[manifest["snapshot"]].append(path)
    *_, paths = paths_by_snapshot.values()  # only the latest snapshot's files are sure to exist
    reference = json.loads(paths[0].read_text())
    outcome, seconds = cluster.run_command("verify", paths[0], "--recompute")
    print(f"{reference['row_count']:,} rows recomputed in {seconds:.0f} s: {outcome}")
    shifts = []
    for path in paths:
        document = json.loads(path.read_text())
        if problems := Fit(document).verify():
            raise AssertionError(f"{path}: {problems}")
        if not has_equal_precision(document, reference):
            raise AssertionError(f"{path}: its counts or standard errors are not {paths[0]}'s")
        shifts += [
            abs(row["shift"]) for row in Fit(reference).compare(Fit(document))["coefficients"]
        ]
    print(f"{len(paths)} fits differ from it by at most {max(shifts):.1e} SE")
    if truth["coefficients"].keys() == set(Fit(reference).params.index):
        compare_with_truth(reference, truth)
    if max(shifts) > DRIFT_LIMIT:
        raise AssertionError("a fit differs from the recomputed one")


def compare_with_truth(reference, truth):
    scores = [
        (row["estimate"] - truth["coefficients"][row["name"]]) / row["standard_error"]
        for row in reference["coefficients"]
    ]
    root_mean_square = (sum(score**2 for score in scores) / len(scores)) ** 0.5
    largest = max(map(abs, scores))
    print(f"against the generating model: largest |z| {largest:.2f}, RMS {root_mean_square:.2f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["time", "check"])
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--truth", type=Path, required=True, help="written by synth")
    parser.add_argument("--results", type=Path, required=True, help="a directory")
    parser.add_argument("--dataset", default="claims")
    parser.add_argument("--label", default="fit")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--unseen", action="store_true", help="a new formula each time")
    parser.add_argument("--refit", type=Path, help="a result file to refit, instead of a fit")
    parser.add_argument("--python", action="store_true", help="fit through the Python client")
    parser.add_argument("--commit", type=int, metavar="ROWS", help="the refit commits ROWS rows")
    parser.add_argument("--manifest", choices=["full", "compact"], default="full")
    parser.add_argument("--start-at", type=float, default=0, help="Unix seconds")
    parser.add_argument("--period", type=float, default=0, help="seconds between starts")
    arguments = parser.parse_args()
    arguments.results.mkdir(parents=True, exist_ok=True)
    action = time_fits if arguments.action == "time" else check_fits
    action(Cluster(arguments.config, 0.0), json.loads(arguments.truth.read_text()), arguments)


if __name__ == "__main__":
    main()
