"""Writes one worker's files of the book of dense_workers.py, and copies its replicas.

`write` stages the files of which this worker is the first holder, and its part of each night's
delivery. Night 0 is the whole book. Serve ROOT/staged over HTTP on every worker. `deliver` then
links a night into ROOT/data, with the replicas from the workers that wrote them. Each third of the
workers' indices is a zone, and a file's replica is in another. `retain` links the files that later
nights have replaced, so that earlier results can be recomputed.
"""

import argparse
import math
import shutil
from pathlib import Path
from urllib.request import urlopen

from jobs.book import Book, create_population
from msgspec.structs import replace
from support import DATASET, parse_count

from fewround import DeliveryWriter
from fewround.synthetic.generator import Population
from fewround.synthetic.layout import plan_delivery, plan_files

REPLICA_COUNT = 2
ZONE_COUNT = 3


def plan_night(book, night):
    population = Population(replace(create_population(book).settings, replica_count=REPLICA_COUNT))
    plans = plan_delivery(population, night) if night else plan_files(population)
    return [move_replica(plan, book.worker_count) for plan in plans]


def move_replica(plan, worker_count):
    """Alternate a worker's replicas between the two other zones."""
    first, second = plan.holders
    zone_size, turn = math.ceil(worker_count / ZONE_COUNT), (second - first - 1) % worker_count
    offset = zone_size + turn % (worker_count - 2 * zone_size + 1)
    direction = 1 if (first + turn) % 2 else -1
    return replace(plan, holders=(first, (first + direction * offset) % worker_count))


def write_night(book, night, worker_index):
    name, staged = f"night-{night}", book.directory / "staged"
    with DeliveryWriter(
        staged / name,
        DATASET,
        name,
        previous=f"night-{night - 1}" if night else None,
        output=staged / f"{name}.jsonl",
        part_index=worker_index,
        part_count=book.worker_count,
    ) as writer:
        for plan in plan_night(book, night):
            if plan.holders[0] == worker_index:
                source = staged / "night-0" / plan.path if plan.claim_version else plan
                book.write_file(name, staged / name, (Path(plan.path), source))
                writer.add_file(plan.path)
                if plan.claim_version:
                    writer.remove_files(plan.path, missing_ok=True)


def list_held_files(book, night, worker_index):
    """Yield the plan and the staged path of each file of `night` that the worker holds."""
    for plan in plan_night(book, night):
        if worker_index in plan.holders:
            yield plan, book.directory / "staged" / f"night-{night}" / plan.path


def link_file(source, target):
    target.parent.mkdir(parents=True, exist_ok=True)
    target.unlink(missing_ok=True)
    target.hardlink_to(source)


def deliver_night(book, night, worker_index, url_format, dataset_directory):
    for plan, source in list_held_files(book, night, worker_index):
        if not source.exists():
            source.parent.mkdir(parents=True, exist_ok=True)
            url = f"{url_format.format(plan.holders[0])}/night-{night}/{plan.path}"
            partial_path = source.with_suffix(".partial")
            with urlopen(url, timeout=120) as response, partial_path.open("wb") as file:
                shutil.copyfileobj(response, file, 2**20)
            partial_path.rename(source)
        elif night:
            source.read_bytes()  # a file that has just arrived is in the page cache
        link_file(source, dataset_directory / plan.path)


def retain_night(book, night, worker_index, dataset_directory):
    for plan, source in list_held_files(book, night, worker_index):
        if not source.samefile(dataset_directory / plan.path):
            link_file(source, dataset_directory / "_retained" / f"night-{night}" / plan.path)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["write", "deliver", "retain"])
    parser.add_argument("root", type=Path)
    parser.add_argument("--nights", type=int, nargs="+", required=True)
    parser.add_argument("--rows", type=parse_count, required=True, help="of all workers")
    parser.add_argument("--workers", type=int, required=True)
    parser.add_argument("--worker-index", type=int, required=True)
    parser.add_argument("--perils", type=int, default=25)
    parser.add_argument("--wide", action="store_true", help="add the columns of the wide models")
    parser.add_argument("--urls", help="of a worker's staged files, with {} for its index")
    parser.add_argument("--data-dir", default="data", help="in ROOT; each release needs its own")
    arguments = parser.parse_args()
    options = dict.fromkeys(["has_wide_factors", "has_territory"], arguments.wide)
    options |= {"worker_count": arguments.workers, "peril_count": arguments.perils}
    book = Book(arguments.root, "monthly", arguments.rows, **options)
    dataset_directory = arguments.root / arguments.data_dir / DATASET
    for night in arguments.nights:
        if arguments.action == "write":
            write_night(book, night, arguments.worker_index)
        elif arguments.action == "deliver":
            deliver_night(book, night, arguments.worker_index, arguments.urls, dataset_directory)
        else:
            retain_night(book, night, arguments.worker_index, dataset_directory)


if __name__ == "__main__":
    main()
