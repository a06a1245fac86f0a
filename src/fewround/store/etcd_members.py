"""The check that etcd's members have the same content.

If a member returns with an old disk, and forms a majority with one that has missed a write, only
the third keeps that write. etcd reports no error, and each member answers from its own content.
"""

import asyncio
from typing import Any

from fewround.store.etcd_gateway import EtcdGateway
from fewround.store.interface import StoreUnavailableError

_MEMBER_TIMEOUT_SECONDS = 1.0


async def read_common_value(gateway: EtcdGateway, key: bytes) -> str | None:
    """Return the value of `key` in base64, or None without one. Nobody should be writing it.

    Raise `StoreUnavailableError` if a member has another value, and no majority has this one.
    """
    request = {"key": key}
    value = _get_value(await gateway.call_method("kv/range", request))
    if len(gateway.endpoints) == 1:
        return value
    differing = await _list_differing_members(gateway, request, value)
    if differing and value == _get_value(await gateway.call_method("kv/range", request)):
        raise StoreUnavailableError(
            f"The content of etcd at {', '.join(differing)} differs from another member's, as "
            "after a start from an old disk. Keep all data directories, and follow 'An etcd "
            "member that was started from an old disk' in docs/store.md."
        )
    return value


async def _list_differing_members(
    gateway: EtcdGateway, request: object, value: str | None
) -> list[str]:
    """Return none as soon as a majority has `value`, so that a lost machine delays no failover."""
    differing, equal_count = list[str](), 0

    async def compare_member(endpoint: str) -> bool:
        try:
            response = await gateway.call_member(
                endpoint, "kv/range", _MEMBER_TIMEOUT_SECONDS, request
            )
        except StoreUnavailableError:
            return False
        if not (is_equal := _get_value(response) == value):
            differing.append(endpoint)
        return is_equal

    tasks = [asyncio.create_task(compare_member(endpoint)) for endpoint in gateway.endpoints]
    try:
        for comparison in asyncio.as_completed(tasks):
            equal_count += await comparison
            if 2 * equal_count > len(tasks):
                return []
    finally:
        for task in tasks:
            task.cancel()
    return sorted(differing)


def _get_value(response: Any) -> str | None:
    return next((entry.get("value", "") for entry in response.get("kvs", [])), None)
