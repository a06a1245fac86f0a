"""Counts the nights that need a person, in series of nights on a real cluster.

Each night appends a file. Some also restate an earlier one, some are committed without a run, as
in an outage, and some arrive in a backlog. In the series with faults, the operator undoes each
faulty night up to three nights later. A held result without a faulty row is a false hold, and is
accepted. `delivery_limits.py` has the false alarms of the limits themselves, at full size.

In two further series, each night rewrites its month to date, whose last day lacks its late claims.
Half of the nights have no run, and the replaced files are retained or deleted.
"""

import argparse
import shutil
import tempfile
from collections import Counter
from pathlib import Path

import numpy as np
import pandas as pd
from support import run_command

from fewround import Client, DeliveryWriter

FIRST_ROW_COUNT = 200_000
NIGHT_ROW_COUNT = 30_000
MONTH_LENGTH = 10
LATE_SHARE = 0.3
EVENT_SHARES = {"restatement": 0.3, "outage": 0.15, "backlog": 0.15, "fault": 0.15}


class Series:
    def __init__(self, client, data_directory, name, seed):
        self.client, self.name, self.root = client, name, data_directory / name
        self.generator, self.previous, self.row_count = np.random.default_rng(seed), None, 0
        self.directories = []  # of the correct files
        self.root.mkdir()
        client.create_dataset(name, 1, key="record")
        client.create_model(name, name, "claims ~ C(area) + age", exposure="exposure")

    def has_event(self, event):
        return self.generator.random() < EVENT_SHARES[event]

    def create_rows(self, row_count, fault=None):
        generator = self.generator
        rows = pd.DataFrame(
            {
                "record": self.row_count + np.arange(row_count),
                "area": generator.choice(list("ABC"), row_count),
                "age": generator.integers(18, 90, row_count),
                "exposure": generator.uniform(0.5, 1, row_count),
            }
        )
        self.row_count += row_count
        rates = 0.3 * rows.exposure * np.exp(0.2 * (rows.area == "B") - 0.005 * (rows.age - 50))
        return rows.assign(claims=generator.poisson(rates * (1 if fault is None else fault)))

    def write_delivery(self, name, row_count=NIGHT_ROW_COUNT, fault=None, replaced=None):
        with DeliveryWriter(self.root, self.name, name, previous=self.previous) as writer:
            writer.write_table(self.create_rows(row_count, fault), name)
            if replaced:
                writer.remove_files(f"{replaced}/*")
                writer.write_table(self.create_rows(NIGHT_ROW_COUNT), name)
        self.previous = name
        return writer.path

    def run_deliveries(self, paths):
        run = self.client.submit_run(self.name, delivery=paths)
        return self.client.wait_for_run(run)["results"][0]


def run_series(series, night_count, remedy):
    """`remedy` is None for a series without faults."""
    counts, backlog, faulty, undo_night = Counter(), [], None, 0
    series.run_deliveries([series.write_delivery("first", FIRST_ROW_COUNT)])
    for night in range(night_count):
        name, replaced, fault = f"night-{night}", None, None
        if faulty and night >= undo_night and not backlog:
            if remedy == "revert":
                series.client.revert_delivery(series.name, faulty)
            replaced, faulty = faulty if remedy == "correction" else None, None
        elif remedy and not (faulty or backlog) and series.has_event("fault"):
            fault = series.generator.choice([0, 4])
            faulty, undo_night = name, night + series.generator.integers(1, 4)
            counts["faulty nights"] += 1
        elif series.directories and not backlog and series.has_event("restatement"):
            replaced = series.directories.pop(series.generator.integers(len(series.directories)))
        backlog.append(series.write_delivery(name, fault=fault, replaced=replaced))
        if fault is None and not replaced:
            series.directories.append(name)
        if fault is None and series.has_event("backlog"):
            continue
        if fault is None and series.has_event("outage"):
            series.client.commit_dataset(series.name, delivery=backlog)
        else:
            result = series.run_deliveries(backlog)
            counts["runs with faulty rows" if faulty else "runs of correct rows"] += 1
            if result["status"] == "held" and not faulty:
                counts["false holds"] += 1
                series.client.accept_job(result["job_id"])
            elif result["status"] != ("held" if faulty else "published"):
                counts[f"wrongly {result['status']}"] += 1
        backlog = []
    return counts


def run_month_series(series, night_count, is_retained):
    counts, backlog, days = Counter(), [], []
    series.run_deliveries([series.write_delivery("first", FIRST_ROW_COUNT)])
    for night in range(night_count):
        rows, name = series.create_rows(NIGHT_ROW_COUNT // MONTH_LENGTH), f"night-{night}"
        days = days if night % MONTH_LENGTH else []
        reported = rows.assign(claims=series.generator.binomial(rows.claims, 1 - LATE_SHARE))
        with DeliveryWriter(series.root, series.name, name, previous=series.previous) as writer:
            writer.remove_files(f"{night // MONTH_LENGTH}/*", missing_ok=True)
            table = pd.concat([*days, reported], ignore_index=True)
            writer.write_table(table, str(night // MONTH_LENGTH))
        days, backlog, series.previous = [*days, rows], [*backlog, writer.path], name
        if not is_retained:
            shutil.rmtree(series.root / "_retained", ignore_errors=True)
        event = series.generator.choice(["backlog", "outage", "run", "run"])
        if event == "outage":
            series.client.commit_dataset(series.name, delivery=backlog)
        elif event == "run":
            result = series.run_deliveries(backlog)
            counts["runs of correct rows"] += 1
            if result["status"] != "published":
                counts["false holds"] += 1
                series.client.accept_job(result["job_id"])
        backlog = backlog if event == "backlog" else []
    return counts


SERIES_KINDS = {
    "no-fault": (run_series, None),
    "revert": (run_series, "revert"),
    "correction": (run_series, "correction"),
    "retained-month": (run_month_series, True),
    "overwritten-month": (run_month_series, False),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--series", type=int, default=10, help="of each kind")
    parser.add_argument("--nights", type=int, default=30)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        data_directory, state_directory = Path(directory, "data/worker"), Path(directory, "state")
        data_directory.mkdir(parents=True)
        run_command("cluster", "up", data_directory.parent, "--state-dir", state_directory)
        try:
            client = Client(state_directory / "cluster.json")
            for kind, (run, setting) in SERIES_KINDS.items():
                counts = Counter({"false holds": 0})
                for seed in range(arguments.series):
                    series = Series(client, data_directory, f"{kind}-{seed}", seed)
                    counts.update(run(series, arguments.nights, setting))
                print(f"{kind}: {dict(counts)}", flush=True)
        finally:
            run_command("cluster", "down", "--state-dir", state_directory)


if __name__ == "__main__":
    main()
