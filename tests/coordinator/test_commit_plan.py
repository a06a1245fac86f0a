"""The worker that hashes a new file also sums it, so that the file is decoded once."""

from fewround.protocol.datasets import Block, Snapshot
from tests.coordinator.test_planner import ROW_COUNT, WORKERS, Cluster, create_file, run_steps


def list_workers_by_block(plan):
    return {block_id: worker for worker, part in plan.parts for block_id, _, _ in part}


def test_plan_keeps_each_block_with_the_worker_that_hashed_it():
    cluster, blocks, hashed = Cluster(), [], {}
    for worker in WORKERS:
        cluster.registry.add_worker(worker)
    for delivery_size in (50, 5, 3, 3, 4):
        first = len(blocks)
        blocks += [
            Block(f"{x:032x}", str(x), ROW_COUNT) for x in range(first, first + delivery_size)
        ]
        for index, worker in enumerate(WORKERS):
            held = [x for x in blocks if (int(x.path) - index) % len(WORKERS) < 2]
            cluster.report_files(worker, list(map(create_file, held)))
        for start in range(first, len(blocks), 7):  # the exchanges of one commit
            group = Snapshot("claims", "commit", tuple(blocks[start : start + 7]))
            work = cluster.planner.create_commit_plan(group, cluster.locations)
            hashed |= list_workers_by_block(run_steps(work))
        plan = cluster.create_plan(Snapshot("claims", str(first), tuple(blocks)))
        assert list_workers_by_block(plan) == hashed
        counts = [len(part) for _, part in plan.parts]
        assert max(counts) - min(counts) <= 2
