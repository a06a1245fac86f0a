"""The revisions that a local cluster's paused workers have saved, and cannot report."""

import asyncio
from collections.abc import Sequence
from pathlib import Path

from fewround.cluster.state import LocalCluster, LocalNode
from fewround.store.factory import open_store
from fewround.store.fenced_store import FencedStore
from fewround.store.revision_file import REVISION_FILE_NAME, RevisionFile


def has_saved_revisions(cluster: LocalCluster, workers: Sequence[LocalNode]) -> bool:
    """Return whether each of `workers` has saved a revision, and the store is behind none."""
    paths = (Path(worker.state_directory, REVISION_FILE_NAME) for worker in workers)
    revisions = [RevisionFile(path).latest for path in paths]
    coordinator = cluster.list_nodes("coordinator")[0]

    async def compare_revisions() -> bool:
        store = open_store(cluster.create_coordinator_configuration(coordinator))
        try:
            observed = await FencedStore.observe(store)
        finally:
            await store.close()
        return all(revision and not observed.is_behind(revision) for revision in revisions)

    return asyncio.run(compare_revisions())
