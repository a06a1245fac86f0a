"""Finds the files that one delivery of a backlog has added, and that a later one has retained.

The limits judge them, and no snapshot will have them. See journal/diluted-deliveries.md.
"""

import asyncio
from collections.abc import Mapping, Sequence
from dataclasses import replace

from fewround.coordinator.shared.distributor import Distributor
from fewround.coordinator.shared.service import SharedDatasets
from fewround.coordinator.shared.workers import ListedFiles
from fewround.protocol.deliveries import Delivery
from fewround.protocol.shares import Failure, ListingQuery, ShareItem
from fewround.protocol.sources import decode_source


async def add_retained_files(
    service: SharedDatasets,
    distributor: Distributor,
    deliveries: Sequence[Delivery],
    listed: ListedFiles,
) -> ListedFiles | Failure:
    """Return `listed` with its `retained_keys`. Only a backlog's replaced files cost a request."""
    if len(deliveries) < 2:
        return listed
    dataset = distributor.get_dataset()
    assert dataset.shared
    committed = await distributor.load_committed_items(dataset)
    if not (paths := await asyncio.to_thread(_find_replaced_paths, deliveries, listed, committed)):
        return listed
    names = frozenset(delivery.name for delivery in deliveries if delivery.name)
    query = ListingQuery(dataset.shared.uri, "", retained_paths=paths, delivery_names=names)
    retained = await service.workers.list_location(
        dataset.name, dataset.members, query, None, service.check_serving
    )
    if isinstance(retained, Failure):
        return retained
    return replace(listed, retained_keys=retained.keys)


def _find_replaced_paths(
    deliveries: Sequence[Delivery], listed: ListedFiles, committed: Mapping[bytes, ShareItem]
) -> frozenset[str]:
    """Return the paths of the superseded deliveries' new files that are absent or overwritten."""
    committed_ids = {item.block_id for item in committed.values()}
    listed_paths = {decode_source(key).path for key in listed.keys}
    last_ids = {x.path: x.block_id for delivery in deliveries for x in delivery.additions}
    return frozenset(
        addition.path
        for delivery in deliveries[:-1]
        for addition in delivery.additions
        if addition.block_id not in committed_ids
        if addition.path not in listed_paths or last_ids[addition.path] != addition.block_id
    )
