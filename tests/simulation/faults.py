"""The faults of a schedule. Each ends, so that every job can finish."""

from itertools import pairwise


def schedule_faults(world):
    for _ in range(world.random.randint(0, 6 + len(world.workers) // 50)):
        world.schedule(world.random.uniform(0, world.fault_seconds), inject_fault, world)


def inject_fault(world):
    fault = world.random.choice(world.faults)
    world.statistics.update(["faults", fault.__name__])
    worker = world.random.choice(world.workers)
    worker.is_disturbed |= fault is not replace_leader
    fault(world, worker, world.random.uniform(0.1, 6))


def pause_worker(world, worker, seconds):
    worker.is_disturbed = True
    worker.paused_until = max(worker.paused_until, world.now + seconds)


def slow_worker(world, worker, seconds):
    worker.seconds_per_task = seconds


def restart_worker(world, worker, seconds):
    def start_worker():
        worker.is_running = True
        for leader in list(world.leaders):
            world.connect_worker(leader, worker)

    worker.is_running, worker.is_disturbed = False, True
    world.disconnect_worker(worker)
    world.schedule(seconds, start_worker)


def lose_disk(world, worker, seconds):
    """Empty a disk under a running worker; its files are restored on another one later."""

    def restore_files():
        target = world.random.choice(world.workers)
        target.set_files(target.files + files)

    files = worker.files
    worker.set_files([])
    world.schedule(seconds, restore_files)


def split_block(world, worker, _):
    """Replace one copy of a block by pieces on random workers."""
    blocks = {block.id: block for block in world.snapshot.blocks}
    files = [file for file in worker.files if not file.piece and file.row_count > 3]
    if files:
        file = world.random.choice(files)
        worker.set_files([other for other in worker.files if other is not file])
        cuts = sorted(world.random.sample(range(1, file.row_count), world.random.randint(1, 3)))
        for start, stop in pairwise([0, *cuts, file.row_count]):
            world.random.choice(world.workers).add_piece(blocks[file.block_id], start, stop)


def replace_leader(world, _, seconds):
    """Elect a new leader. The former one is killed, paused or cut off from the store only."""
    former = world.leaders[-1]
    former.paused_until = world.now + world.random.choice([0, seconds / 2, seconds])
    former.ends_at = world.now + seconds
    world.elect_leader()


FAULTS = [pause_worker, slow_worker, restart_worker, lose_disk, split_block, replace_leader]
