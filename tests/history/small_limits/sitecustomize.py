"""With this directory on PYTHONPATH, the nodes of a small cluster take the paths of a large one.

Workers connect through relays, tasks run in steps, and a block has several stored sums. Workers
pack segments, and coordinators restart from checkpoints. Each loaded checkpoint and pass over
merged rows is logged, so that a run can count them.
"""

import importlib
import os
import sys

NODE_MODULES = {"fewround.cluster.launcher", "fewround.worker.child"}
LIMITS = {
    "coordinator.relays.listener": {"_DIRECT_WORKER_COUNT": 0, "_MAXIMUM_DEFAULT_RELAY_COUNT": 2},
    "coordinator.core.scheduler": {"_MINIMUM_PART_ROWS": 5000},
    "coordinator.leadership.checkpoints": {"_MINIMUM_BLOCK_COUNT": 0},
    "coordinator.leadership.standby": {"_CHECKPOINT_POLL_SECONDS": 0.1},
    "worker.segment_builds": {"MINIMUM_ROW_COUNT": 1000},
    "worker.tasks": {"_MINIMUM_STEP_ROWS_PER_CORE": 1000},
    "passes.stored_results": {"ENTRY_ROW_COUNT": 2**16},
}
# Every request is packed, and every reply is sparse, waits for a grant and is added by a relay.
WIDE_REPLY_LIMITS = {
    "coordinator.core.reply_sums": {"_MAXIMUM_HELD_BYTES": 0},
    "protocol.request_deltas": {"_MINIMUM_PACKED_BYTES": 0},
    "protocol.sparse_sums": {"_MINIMUM_SPARSE_BYTES": 1, "_MAXIMUM_KEPT_SHARE": 1},
    "worker.uploads": {"MINIMUM_UPLOAD_BYTES": 0},
}


def apply_limits():
    extra_limits = WIDE_REPLY_LIMITS if "HISTORY_WIDE_REPLIES" in os.environ else {}
    for module_name, limits in (LIMITS | extra_limits).items():
        module = importlib.import_module(f"fewround.{module_name}")
        for name, value in limits.items():
            if not hasattr(module, name):
                raise SystemExit(f"{module.__name__} has no limit {name}")
            setattr(module, name, value)


def log_loaded_checkpoints():
    from fewround.coordinator.leadership.checkpoints import Checkpoints

    load_checkpoints = Checkpoints.load_checkpoints

    def load_and_log(checkpoints):
        load_checkpoints(checkpoints)
        if checkpoints.tables:
            print("checkpoint_loaded", flush=True)

    Checkpoints.load_checkpoints = load_and_log


def log_merged_rows():
    from fewround.worker.segments.task_segments import TaskSegments

    select_segments = TaskSegments.select_segments

    def select_and_log(segments, *arguments):
        selections, other_ranges = select_segments(segments, *arguments)
        if any(2 * item.segment.merged_row_count < item.row_count for item in selections):
            print("merged_rows_selected", flush=True)
        return selections, other_ranges

    TaskSegments.select_segments = select_and_log


if NODE_MODULES & set(sys.orig_argv):
    apply_limits()
    log_loaded_checkpoints()
    log_merged_rows()
elif "fewround.coordinator.relays" in sys.orig_argv:  # only the smallest sums avoid shared memory
    importlib.import_module("fewround.coordinator.relays.shared_sums").MINIMUM_SHARED_BYTES = 512
