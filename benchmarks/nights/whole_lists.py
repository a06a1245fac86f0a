"""Deliveries that list every file, and the history commands, with emulated workers.

Each snapshot's counts of blocks and rows are checked.
"""

from concurrent.futures import ThreadPoolExecutor
from time import sleep

from emulated_cluster import EmulatedCluster
from emulated_workers import EmulatedDataset
from nights.emulated import DELIVERED_FILE_ROWS, run_commands, time_operation
from nights.records import Night
from support import DATASET

from fewround import Client
from fewround.protocol.deliveries import Addition, Delivery
from fewround.protocol.delivery_files import encode_delivery

_KILL_DELAY_SECONDS = 1.0  # a list of 1.5 million files is then being uploaded or decoded


def write_delivery(path, dataset, is_full_list):
    """Write the delivery of the present night, and return the number of its snapshot's blocks."""
    night = dataset.night.value
    count, owners = dataset.initial_count + night, range(dataset.worker_count)
    indices = range(0 if is_full_list else count - 1, count)
    files = (dataset.create_file(owner, index) for index in indices for owner in owners)
    delivery = Delivery(
        dataset=DATASET,
        name=f"night-{night}",
        previous=f"night-{night - 1}" if night else None,
        row_count=dataset.row_count,
        is_full_list=is_full_list,
        additions=tuple(Addition(file.block_id, file.path) for file in files),
    )
    with path.open("wb") as file:
        file.writelines(encode_delivery(delivery))
    return count * dataset.worker_count


def iterate_nights(arguments, directory):
    initial_count = max(arguments.files // arguments.workers, 1)
    file_rows = arguments.rows // (initial_count * arguments.workers)
    dataset = EmulatedDataset(arguments.workers, initial_count, file_rows, DELIVERED_FILE_ROWS)
    path = directory / "night.jsonl"
    commit = "dataset", "commit", DATASET, "--delivery", path, "--availability-timeout", 600
    with EmulatedCluster(directory, dataset, arguments.etcd) as cluster:
        cluster.start_nodes(max(arguments.cores // 4, 2))
        client = Client(cluster.config)

        def time_step(label, *operation):
            timings = {label: time_operation(cluster, *operation)}
            return Night(dataset.night.value, None, None, None, timings)

        def run_command(label, *words):
            return time_step(label, run_commands, [words])

        def check_snapshot(block_count):
            latest = client.get_history(DATASET)["snapshots"][0]
            if (latest["block_count"], latest["row_count"]) != (block_count, dataset.row_count):
                raise AssertionError(f"expected {block_count} blocks: {latest}")
            dataset.night.value += 1

        def run_night(label, is_full_list=True):
            block_count = write_delivery(path, dataset, is_full_list)
            night = run_command(label, *commit)
            check_snapshot(block_count)
            return night

        options = "--workers", arguments.workers, "--replicas", 2
        yield run_command("dataset create", "dataset", "create", DATASET, *options)
        yield run_night("first whole list")
        for _ in range(arguments.nights):
            yield run_night("night as a whole list")
        yield run_command("the same list again", *commit[:5])
        for _ in range(arguments.nights):
            yield run_night("night of new files", is_full_list=False)
        for command in ("history", "files", "diff"):
            yield run_command(f"dataset {command}", "dataset", command, DATASET)
        yield run_command("dataset vacuum", "dataset", "vacuum", DATASET, "--keep", 2)
        ids = [dataset.create_file(0, index).block_id for index in range(initial_count)]
        for label in ("first", "second"):
            yield time_step(f"{label} block vacuum", lambda _: client.classify_blocks(DATASET, ids))
        block_count = write_delivery(path, dataset, is_full_list=True)
        with ThreadPoolExecutor() as executor:
            command = executor.submit(run_commands, cluster, [commit])
            sleep(_KILL_DELAY_SECONDS)
            seconds = cluster.replace_leader() if arguments.etcd else cluster.restart_coordinators()
            print(f"A new leader serves after {seconds:.1f} s")
            yield time_step("rest of a whole list across that", lambda _: command.result())
        check_snapshot(block_count)
