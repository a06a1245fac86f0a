"""A planner with its workers' files, and the check that a plan tiles its snapshot."""

from fewround.coordinator.core import worker_registry
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.planner import AssignmentPlanner
from fewround.coordinator.core.work_budget import WorkBudget
from fewround.coordinator.core.worker_registry import WorkerRegistry
from fewround.protocol.datasets import Block, FileEntry, Inventory, Piece, Snapshot
from fewround.protocol.file_table import FileTable
from fewround.protocol.messages import ScanReply

ROW_COUNT = 10**6
WORKERS = ["v", "w", "x", "y", "z"]
BLOCKS = [Block(f"{index:032x}", f"{index}.pq", ROW_COUNT) for index in range(12)]
EMPTY_BLOCK = Block(32 * "e", "empty.pq", 0)
PIECES = [None, None, Piece(ROW_COUNT, 0, 600_000), Piece(ROW_COUNT, 300_000, ROW_COUNT)]


def has_row(files, block_id, row):
    return any(
        file.block_id == block_id and (not file.piece or file.piece.start <= row < file.piece.stop)
        for file in files
    )


def check_plan(plan, snapshot, files_by_worker):
    """`files_by_worker` has the workers that may own rows."""
    entries = [(rows, worker) for worker, part in plan.parts for rows in part]
    entries += [(rows, None) for rows in plan.unassigned_rows]
    stops = {block.id: 0 for block in snapshot.blocks if block.row_count}
    for (block_id, start, stop), worker in sorted(entries):
        assert start == stops[block_id]
        stops[block_id] = stop
        for row in (start, stop - 1):
            holders = [n for n, files in files_by_worker.items() if has_row(files, block_id, row)]
            assert worker in holders if worker else not holders
    assert set(stops.values()) == {ROW_COUNT}


def run_steps(work, between_steps=lambda: None):
    while True:
        try:
            next(work)
        except StopIteration as stop:
            return stop.value
        between_steps()


def create_file(block, copy_index=0, piece=None):
    row_count = piece.stop - piece.start if piece else block.row_count
    return FileEntry(f"{block.path}.{copy_index}", block.id, row_count, piece)


class Cluster:
    def __init__(self):
        self.registry, self.locations, self.scan_id = WorkerRegistry(), BlockLocations(), 0
        self.budget = WorkBudget()
        self.connection_times = {}  # by worker, that of its last message
        self.planner = AssignmentPlanner(self.registry, self.budget)

    def report_files(self, worker, files):
        self.scan_id += 1
        reply = ScanReply(self.scan_id, "claims", None, str(self.scan_id), Inventory(files))
        self.locations.record_scan(worker, reply)

    def create_plan(self, snapshot, between_steps=lambda: None):
        self.budget.refill()
        return run_steps(self.planner.create_plan(snapshot, self.locations), between_steps)

    def change_worker(self, generator, pieces):
        worker, registry = generator.choice(WORKERS), self.registry
        match generator.choice(["all files", "one file", "one file", "connection", "speed"]):
            case "all files":
                blocks = generator.choices([*BLOCKS, EMPTY_BLOCK], k=generator.randint(0, 10))
                files = [
                    create_file(block, index, generator.choice(pieces) if block.row_count else None)
                    for index, block in enumerate(blocks)
                ]
                self.report_files(worker, FileTable(files))
            case "one file":
                files = FileTable(self.locations.inventories.get(worker, Inventory()).files)
                self.report_files(worker, files)
                removed = [file.path for file in files if generator.random() < 0.2]
                added = [create_file(generator.choice(BLOCKS), generator.randrange(2))]
                self.report_files(worker, files.apply_changes(removed, added))
            case "connection":
                is_connected = registry.get_liveness(worker)
                (registry.remove_worker if is_connected else registry.add_worker)(worker)
                if not is_connected:
                    self.connection_times[worker] = registry.now
            case "speed":
                registry.speeds[worker] = generator.uniform(0.1, 3)

    def list_connected_files(self):
        connected = filter(self.registry.get_liveness, self.locations.inventories)
        return {name: self.locations.inventories[name].files for name in connected}

    def list_owner_files(self):
        """Return those of the connected workers, and of a few that are absent for up to 15 s."""
        times, inventories = self.connection_times, self.locations.inventories
        owners = set(filter(self.registry.get_liveness, times))
        absent = {name for name in times.keys() - owners if self.registry.now - times[name] <= 15}
        if len(absent) <= worker_registry._MAXIMUM_WARMING_SHARE * len(owners | absent):
            owners |= absent
        return {name: inventories[name].files for name in owners & inventories.keys()}


def create_ring(worker_count, file_count):
    """Return a cluster in which each block is on two workers, and the blocks."""
    cluster, names = Cluster(), [f"w{index}" for index in range(worker_count)]
    blocks = [Block(f"{index:032x}", f"{index:05}", 1000) for index in range(file_count)]
    for index, name in enumerate(names):
        cluster.registry.add_worker(name)
        held = blocks[index::worker_count] + blocks[(index + 1) % worker_count :: worker_count]
        cluster.report_files(name, FileTable(map(create_file, held)))
    return cluster, blocks


def list_owners(plan):
    return {rows[0]: worker for worker, part in plan.parts for rows in part}


def assign_candidates(cluster, candidates):
    """Add the blocks of `candidates` to their holders' files, and return all blocks' parts."""
    files = {name: list(item.files) for name, item in cluster.locations.inventories.items()}
    for (block_id, _, row_count), holders in candidates:
        for name in holders:
            files.setdefault(name, []).append(FileEntry(block_id, block_id, row_count))
    for name, held in files.items() if candidates else ():
        cluster.registry.add_worker(name)
        cluster.report_files(name, held)
    blocks = {
        Block(item.block_id, item.path, item.row_count) for held in files.values() for item in held
    }
    return dict(cluster.create_plan(Snapshot("claims", "1", tuple(blocks))).parts)
