"""Writes one worker's files of the book of dense_workers.py, and copies its replicas.

`write` stages the files of which this worker is the first holder, and its part of each night's
delivery. Night 0 is the whole book. Serve ROOT/staged over HTTP on every worker. `deliver` then
moves a night into ROOT/data, with the replicas from the workers that wrote them. Each third of the
workers' indices is a zone, and a file's replica is in another.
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


def deliver_night(book, night, worker_index, url_format):
    name = f"night-{night}"
    for plan in plan_night(book, night):
        if worker_index in plan.holders:
            target = book.directory / "data" / DATASET / plan.path
            target.parent.mkdir(parents=True, exist_ok=True)
            target.unlink(missing_ok=True)
            if plan.holders[0] == worker_index:
                target.hardlink_to(book.directory / "staged" / name / plan.path)
                continue
            url = f"{url_format.format(plan.holders[0])}/{name}/{plan.path}"
            with urlopen(url, timeout=120) as response, target.open("wb") as file:
                shutil.copyfileobj(response, file, 2**20)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["write", "deliver"])
    parser.add_argument("root", type=Path)
    parser.add_argument("--nights", type=int, nargs="+", required=True)
    parser.add_argument("--rows", type=parse_count, required=True, help="of all workers")
    parser.add_argument("--workers", type=int, required=True)
    parser.add_argument("--worker-index", type=int, required=True)
    parser.add_argument("--perils", type=int, default=25)
    parser.add_argument("--wide", action="store_true", help="add the columns of the wide models")
    parser.add_argument("--urls", help="of a worker's staged files, with {} for its index")
    arguments = parser.parse_args()
    options = dict.fromkeys(["has_wide_factors", "has_territory"], arguments.wide)
    options |= {"worker_count": arguments.workers, "peril_count": arguments.perils}
    book = Book(arguments.root, "monthly", arguments.rows, **options)
    for night in arguments.nights:
        if arguments.action == "write":
            write_night(book, night, arguments.worker_index)
        else:
            deliver_night(book, night, arguments.worker_index, arguments.urls)


if __name__ == "__main__":
    main()
