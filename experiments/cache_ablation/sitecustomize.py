"""Turns off one of a worker's caches, or one kind of its idle work. See journal/derived-store.md.

It applies to commit f150c02d, the last that has them all beside segments. Copy it into `src/`, set
`FEWROUND_ABLATION` to a key of `PATCHES`, and run benchmarks/dense_workers.py.
"""

import importlib
import os
import sys


def do_nothing(*_, **__):
    return None


async def skip_work(*_, **__):
    return True


async def list_segments(planner):
    await planner.refresh_catalog()


PATCHES = {
    "none": {},
    "segments": {"worker.segment_planner:MINIMUM_ROW_COUNT": 10**18},
    "columns-in-memory": {
        "storage.cache:ColumnCache.put_column": do_nothing,
        "storage.cache:ColumnCache.offer_column": do_nothing,
    },
    "columns-on-disk": {"storage.stored_columns:StoredColumns.record_use": do_nothing},
    "encoded-rows": {"passes.row_cache:_MAXIMUM_ENCODED_BYTES": 0},
    "shared-samples": {
        "passes.shared_cache:SharedCache.put_value": do_nothing,
        "passes.shared_cache:SharedCache.put_joined_values": do_nothing,
    },
    "stored-samples": {"storage.disk_cache:DiskCache.save_value": do_nothing},
    "stored-sums": {"storage.block_results:BlockResults.save_segment": do_nothing},
    "hash-samples": {"worker.hash_samples:HashSampleService._save_samples": do_nothing},
    "scan-records": {"storage.scanner:Scanner._save_records": do_nothing},
    "prefetching-sums": {"storage.block_results:prefetch_store": do_nothing},
    "preparing-sums": {"worker.preparation:Preparation._prepare_entries": skip_work},
    "loading-segments": {"worker.segment_planner:SegmentPlanner._load_segments": list_segments},
}

if "worker" in sys.orig_argv:
    for target, value in PATCHES[os.environ.get("FEWROUND_ABLATION", "none")].items():
        module_name, _, path = target.partition(":")
        *owner_names, name = path.split(".")
        owner = importlib.import_module(f"fewround.{module_name}")
        for owner_name in owner_names:
            owner = getattr(owner, owner_name)
        setattr(owner, name, value)
