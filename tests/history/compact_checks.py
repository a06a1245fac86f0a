"""Checks of compact results against the full ones. Each yields a message per violation."""

import json

from fewround import Fit
from tests.support.manifests import convert_to_compact


def check_compact_results(history):
    """A compact result has the same bytes in every read, verifies, and sums up the full one."""
    for job in history.jobs.values():
        if len(job.compact_texts) > 1:
            yield f"Job {job.id} had {len(job.compact_texts)} different compact results"
        for compact in map(json.loads, job.compact_texts if job.result else ()):
            is_complete = job.result["status"] == "complete"
            if compact != (convert_to_compact(job.result) if is_complete else job.result):
                yield f"Job {job.id}: the compact result contradicts the full one"
            elif is_complete:
                yield from (f"Job {job.id}: {problem}" for problem in Fit(compact).verify())


CHECKS = [check_compact_results]
