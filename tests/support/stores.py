"""Repositories, jobs and inventories for tests of the store and of commits."""

import asyncio
import functools
import hashlib
from contextlib import asynccontextmanager

from fewround.protocol.api import FitSubmission, JobStatus
from fewround.protocol.datasets import FileEntry, Piece
from fewround.protocol.specification import ModelSpecification
from fewround.store.repository import Repository

SUBMISSION = FitSubmission(dataset="claims", model=ModelSpecification(formula="claims ~ C(area)"))


def run_in_event_loop(test):
    @functools.wraps(test)
    def run_test(*arguments, **keywords):
        asyncio.run(test(*arguments, **keywords))

    return run_test


@asynccontextmanager
async def open_repository(store, name="coordinator"):
    try:
        await store.acquire_leadership(name)
        yield await Repository.open(store)
    finally:
        await store.close()


async def read_entries(store, prefix=""):
    pages = store.iterate_range(prefix, prefix + "\x7f", 100)
    return {key: value async for page in pages for key, value in page}


def create_status(job_id, status="complete"):
    return JobStatus(
        job_id=job_id, kind="fit", dataset="claims", snapshot="s", status=status, submitted_at=1.0
    )


def hash_content(content):
    return hashlib.md5(str(content).encode()).hexdigest()


def create_file(path, content=None, row_count=100):
    """Files have equal bytes if `content`, which defaults to `path`, is equal."""
    return FileEntry(path, hash_content(content or path), row_count)


def create_piece(path, parent, start, stop):
    piece = Piece(parent.row_count, start, stop)
    return FileEntry(path, parent.block_id, stop - start, piece=piece)
