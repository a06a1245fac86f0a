"""Prints where the time of a case went, from the traces of traced_node.py and cases.jsonl.

A *phase* is an exchange, or with more than MAXIMUM_PHASE_COUNT all exchanges of one kind. Its times
are those at which the leader had the last reply of half, 90% and all of the phase's workers. The
shares are of all workers' time from the end of the previous phase until that 90%.
"""

import argparse
import gzip
import json
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

import numpy as np

MAXIMUM_PHASE_COUNT = 12
SHARE_NAMES = ("Compute", "Network, kernel", "Disk", "Stolen", "Wait: task", "Wait: others")


@dataclass
class TaskTimes:
    """All times are by the leader's clock."""

    worker: str
    phase: str
    sent_at: float
    name: str = ""
    started_at: float = np.nan
    ended_at: float = np.nan
    replied_at: float = np.nan
    row_count: int = 0


def read_trace(path):
    lines = gzip.decompress(path.read_bytes()).splitlines(keepends=True)
    return [json.loads(line) for line in lines if line.endswith(b"]\n")]


def read_tasks(traces, start, end):
    """Return the tasks that were sent in the interval, and each worker's counters over time."""
    tasks, counters, scan_counts = {}, {}, Counter()
    for name in filter(lambda name: name.startswith("coordinator"), traces):
        for time, kind, key, details in traces[name]:
            if kind == "sent" and start <= time <= end:
                phase = key.rpartition("/")[0]
                if phase == "scan" and (details[0], key) not in tasks:  # each has its own id
                    scan_counts[details[0]] += 1
                    phase += str(scan_counts[details[0]])
                tasks.setdefault((details[0], key), TaskTimes(details[0], phase, time))
            elif kind == "reply" and time <= end and (task := tasks.get((details[0], key))):
                task.replied_at, task.row_count = time, details[1]
    for worker in {worker for worker, _ in tasks} & traces.keys():
        records = [record for record in traces[worker] if start - 1 <= record[0] <= end + 1]
        own = [
            (record, tasks[worker, record[2]]) for record in records if (worker, record[2]) in tasks
        ]
        # The shortest delays in both directions are taken to be equal.
        down = [time - task.sent_at for (time, kind, *_), task in own if kind == "start"]
        up = [task.replied_at - time for (time, kind, *_), task in own if kind == "end"]
        offset = (min(down) - np.nanmin(up)) / 2 if down and np.isfinite(up).any() else 0.0
        for (time, kind, _, details), task in own:
            if kind == "start":
                task.started_at, task.name = time - offset, details[-1]
            else:
                task.ended_at = time - offset
        if records:
            counters[worker] = np.array(
                sorted([time - offset, *x[:5]] for time, _, _, x in records)
            )
    return [task for task in tasks.values() if task.worker in counters and task.name], counters


def measure_counters(counters, start, end):
    """Return the increase of each counter of one worker."""
    times, *columns = counters.T
    return np.array([np.diff(np.interp([start, end], times, column))[0] for column in columns])


def measure_shares(tasks, counters, start, end):
    totals, ends = np.zeros(len(SHARE_NAMES)), defaultdict(lambda: start)
    for task in tasks:
        ends[task.worker] = max(ends[task.worker], np.fmin(task.ended_at, end))
    for worker, values in counters.items():
        for index, interval in enumerate([(start, ends[worker]), (ends[worker], end)]):
            process, busy, disk, stolen, _ = measure_counters(values, *interval)
            totals[:4] += process, busy - process, disk, stolen
            totals[4 + index] += interval[1] - interval[0] - busy - disk - stolen
    return totals / ((end - start) * len(counters))


def describe_workers(names, tasks_by_worker, counters, start):
    """Return the mean start, rows, core-seconds, disk wait and megabytes of some workers' tasks."""
    rows = []
    for name in names:
        tasks = tasks_by_worker[name]
        first, last = min(x.started_at for x in tasks), np.nanmax([x.ended_at for x in tasks])
        process, _, disk, stolen, megabytes = measure_counters(counters[name], first, last)
        row_count = sum(task.row_count for task in tasks) / 1e6
        delay = max(task.replied_at for task in tasks) - last
        rows.append([first - start, len(tasks), row_count, process, disk, stolen, megabytes, delay])
    return (
        "start {:.3f}, {:.1f} tasks, {:.1f}M rows, {:.3f} core-s, disk {:.3f}, stolen {:.3f}, "
        "{:.0f} MB read, reply {:.3f}".format(*np.mean(rows, 0))
    )


def print_table(case, traces):
    start, end = case["start"], case["end"]
    tasks, counters = read_tasks(traces, start, end)
    is_grouped = len({task.phase for task in tasks}) > MAXIMUM_PHASE_COUNT
    phases, notes = defaultdict(list), []
    for task in tasks:
        if np.isfinite(task.replied_at):
            phases[task.name if is_grouped else task.phase].append(task)
    print(f"\n{case['label']}: {end - start:.3f} s\n")
    headings = "Phase", "Workers", "Sent", "50%", "90%", "Last", *SHARE_NAMES
    print("", *headings, "", sep=" | ", end=f"\n{'|---' * len(headings)}|\n")
    previous_end = start
    for members in sorted(phases.values(), key=lambda items: max(x.replied_at for x in items)):
        by_worker = defaultdict(list)
        for task in members:
            by_worker[task.worker].append(task)
        ends = {name: max(task.replied_at for task in items) for name, items in by_worker.items()}
        times = [min(x.sent_at for x in members), *np.quantile([*ends.values()], [0.5, 0.9, 1])]
        begin = previous_end if previous_end < times[2] else times[0]  # else they overlap
        shares = measure_shares(members, counters, begin, times[2])
        cells = [f"{time - start:.2f}" for time in times] + [f"{x:.0%}" for x in shares]
        print("", members[0].name, len(ends), *cells, "", sep=" | ")
        previous_end, order = times[3], sorted(ends, key=ends.get)
        tail_index = len(order) * 9 // 10
        groups = {
            "first 90%": order[:tail_index],
            "last 10%": order[tail_index:],
            "last": order[-1:],
        }
        notes += [
            f"{members[0].name}, {label}: {describe_workers(names, by_worker, counters, start)}"
            for label, names in groups.items()
            if names
        ]
    shares = measure_shares(tasks, counters, start, end)
    print(
        "",
        "All",
        len(counters),
        *"---",
        f"{end - start:.2f}",
        *(f"{x:.0%}" for x in shares),
        "",
        sep=" | ",
    )
    print("", *notes, sep="\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has cases.jsonl and each NODE.trace.gz")
    parser.add_argument("labels", nargs="+", help="the median run of each is printed")
    arguments = parser.parse_args()
    paths = arguments.directory.rglob("*.trace.gz")
    traces = {path.name.partition(".")[0]: read_trace(path) for path in paths}
    (path,) = arguments.directory.rglob("cases.jsonl")
    cases = sorted(
        map(json.loads, path.read_text().splitlines()), key=lambda x: x["end"] - x["start"]
    )
    for label in arguments.labels:
        runs = [case for case in cases if case["label"] == label]
        print_table(runs[len(runs) // 2], traces)


if __name__ == "__main__":
    main()
