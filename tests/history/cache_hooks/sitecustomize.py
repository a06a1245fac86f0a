"""With this directory on PYTHONPATH, local nodes log their use of caches, and can stop at a write.

`HISTORY_CACHE_BYTES` replaces the memory that `cluster up` divides among the column caches. No
threshold of the product changes.

If the file `KIND` exists in `HISTORY_TRIGGER_DIRECTORY`, the next process that writes a cache file
of that kind replaces it by `KIND.stopped`, which has the written path, and pauses itself.
"""

import contextlib
import os
import signal
import sys
from pathlib import Path

NODE_MODULES = {"fewround.cluster.launcher", "fewround.worker.child"}


def classify_file(path):
    path = Path(path)
    if "hash-indexes" in path.parts:
        return "hash_index"
    if path.parent.name == "samples":
        return "hash_sample"
    if path.parent.parent.name == "sums":
        return "sums" if path.name.startswith("0-") else "subtotal"
    return "segment" if path.parent.parent.name == "segments" else None


def log_event(name):
    with contextlib.suppress(OSError):  # the disk may be full
        os.write(1, f"cache_event={name}\n".encode())


def pause_if_triggered(kind, path):
    trigger = Path(os.environ["HISTORY_TRIGGER_DIRECTORY"], kind)
    with contextlib.suppress(OSError):
        taken = trigger.rename(trigger.with_suffix(".taken"))
        taken.write_text(str(path))
        taken.rename(trigger.with_suffix(".stopped"))
        os.kill(os.getpid(), signal.SIGSTOP)


def observe_cache_files():
    """This precedes the imports of all modules that use the two functions."""
    from fewround import cache_files

    read_cache_file, write_cache_file = cache_files.read_cache_file, cache_files.write_cache_file

    def read_and_log(path, key, *arguments):
        payload = read_cache_file(path, key, *arguments)
        if (kind := classify_file(path)) and (payload is not None or Path(path).exists()):
            log_event(f"{kind}_{'damaged' if payload is None else 'loaded'}")
        return payload

    def write_and_log(path, key, *arguments):
        is_written = write_cache_file(path, key, *arguments)
        if kind := classify_file(path):
            log_event(f"{kind}_{'written' if is_written else 'not_written'}")
            if is_written:
                pause_if_triggered(kind, path)
        return is_written

    cache_files.read_cache_file, cache_files.write_cache_file = read_and_log, write_and_log


def observe_segments():
    from fewround.worker.segments.task_segments import TaskSegments

    select_segments = TaskSegments.select_segments

    def select_and_log(*arguments):
        selections, others = select_segments(*arguments)
        for item in selections:
            is_merged = 2 * item.segment.merged_row_count < item.segment.row_count
            part = "" if item.is_selected.all() else "_in_part"
            log_event(f"{'merged' if is_merged else 'unmerged'}_rows{part}_summed")
        return selections, others

    TaskSegments.select_segments = select_and_log


def limit_column_cache():
    from fewround.blocks.caches import column_cache

    column_cache.compute_default_capacity = lambda: int(os.environ["HISTORY_CACHE_BYTES"])


if NODE_MODULES & set(sys.orig_argv):
    observe_cache_files()
    observe_segments()
    limit_column_cache()
