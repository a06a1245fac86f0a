"""The replicated store: etcd, with a lease as leadership.

The leader's key is attached to its lease. Every write compares that key's value and replaces it
with a new one. This fences former leaders, and lets a write be retried on another member after a
timeout: at most one attempt can apply, and the value shows whether one did.

The first value is saved only on members that have the head that this leader has read. So a
leadership changes no member with other content; see `etcd_members`.
"""

import asyncio
import secrets
from base64 import b64decode
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any, NoReturn

import msgspec
import structlog
from msgspec import Struct
from msgspec.structs import replace

from fewround.node import shield_operation
from fewround.store.etcd_gateway import EtcdGateway, TlsFiles
from fewround.store.etcd_lease import keep_lease
from fewround.store.etcd_members import read_common_value
from fewround.store.etcd_space import EtcdSpace, create_full_error
from fewround.store.interface import (
    AcceptOffer,
    ConflictError,
    LeadershipLostError,
    Offer,
    StoreError,
    StoreFullError,
    StoreUnavailableError,
    get_prefix_stop,
)
from fewround.store.records import HEAD_KEY
from fewround.store.shared_reads import SharedRead

_LEADER_KEY = b"fewround/leader"
_DATA_PREFIX = "fewround/data/"
_LEASE_SECONDS = 2  # the least that etcd grants with its default election timeout
_POLL_INTERVAL_SECONDS = 0.1
_REVOCATION_TIMEOUT_SECONDS = 1

_logger = structlog.get_logger()


class _Fence(Struct, frozen=True):
    """The value of the leader's key."""

    name: str
    lease: int
    write_count: int = 0
    write_id: str = ""
    offer: Offer | None = None


class _Leadership:
    def __init__(self, fence: _Fence, read_fence: Callable[[], Awaitable[_Fence | None]]) -> None:
        self.fence = fence
        self.saved_fence = SharedRead(read_fence)
        self.offer: Offer | None = None  # written with the next `fence`
        self.ended = asyncio.Event()
        self.write_lock = asyncio.Lock()
        self.tasks: list[asyncio.Task[None]] = []

    def end(self) -> None:
        self.ended.set()
        for task in self.tasks:
            task.cancel()

    def raise_loss(self, cause: str) -> NoReturn:
        self.end()
        raise LeadershipLostError(f"Coordinator {self.fence.name} no longer leads: {cause}")


class EtcdStore:
    """A `Store` in an etcd cluster of its own."""

    has_write_limit = True

    def __init__(self, endpoints: Sequence[str], tls_files: TlsFiles | None = None) -> None:
        self.leadership_number = 0
        self.election_count = 0
        self._gateway = EtcdGateway(endpoints, tls_files)
        self._space = EtcdSpace(self._gateway)
        self._leadership: _Leadership | None = None
        self._lease: int | None = None  # granted and not revoked

    async def acquire_leadership(self, name: str, accept_offer: AcceptOffer | None = None) -> None:
        while True:
            await self._resign_leadership()
            try:
                if fence := await self._run_campaign(name, accept_offer):
                    break
            except StoreError as error:
                _logger.warning("store_unavailable", error=str(error))
                await asyncio.sleep(1)
        self.leadership_number += 1
        self._space.reset_allowance()
        self._leadership = leadership = _Leadership(fence, self._read_fence)
        leadership.tasks += [
            asyncio.create_task(self._renew_lease(leadership)),
            asyncio.create_task(self._space.run_maintenance()),
        ]

    async def offer_leadership(self, offer: Offer | None) -> None:
        leadership = self._get_leadership(self.leadership_number)
        if leadership.fence.offer != offer:
            leadership.offer = offer
            await self.write(self.leadership_number, {}, use_reserve=True)

    async def probe_store(self) -> None:
        await self._read_fence()

    async def wait_for_leadership_loss(self) -> None:
        if self._leadership is not None:
            await self._leadership.ended.wait()

    async def confirm_leadership(self) -> None:
        leadership = self._get_leadership(self.leadership_number)
        expected = leadership.fence
        saved = await leadership.saved_fence.read_value()
        if not saved or saved.lease != expected.lease or saved.write_count < expected.write_count:
            leadership.raise_loss("its lease has expired.")
        if leadership.ended.is_set():
            leadership.raise_loss("its leadership ended during the confirmation.")

    async def close(self) -> None:
        await self._resign_leadership()
        await self._gateway.close()

    async def iterate_range(
        self, start: str, stop: str, page_size: int
    ) -> AsyncIterator[list[tuple[str, bytes]]]:
        request = {"key": _encode_key(start), "range_end": _encode_key(stop)}
        while True:
            try:
                response = await self._gateway.read_range(request | {"limit": page_size})
            except ConflictError:  # the gateway of etcd 3.4.16 sends no response above 4 MiB
                if not (page_size := page_size // 2):
                    raise
                continue
            self.election_count = int(response["header"].get("raft_term", 0))
            page = [
                (key[len(_DATA_PREFIX) :].decode(), value)
                for key, value in _decode_entries(response)
            ]
            if page:
                yield page
            if not response.get("more"):
                return
            request.setdefault("revision", response["header"]["revision"])
            request["key"] = _encode_key(page[-1][0] + "\0")

    async def check_capacity(self, byte_count: int) -> None:
        await self._space.check_capacity(byte_count)

    async def write(
        self,
        leadership_number: int,
        values: Mapping[str, bytes],
        deleted_prefixes: Sequence[str] = (),
        *,
        use_reserve: bool = False,
    ) -> None:
        operations = [
            *(_create_deletion(prefix) for prefix in deleted_prefixes),
            *({"request_put": {"key": _encode_key(key), "value": values[key]}} for key in values),
        ]
        byte_count = 0 if use_reserve else sum(map(len, values.values()))
        await shield_operation(self._write_in_leadership(leadership_number, operations, byte_count))

    async def _write_in_leadership(
        self, leadership_number: int, operations: list[Any], byte_count: int
    ) -> None:
        async with self._get_leadership(leadership_number).write_lock:
            leadership = self._get_leadership(leadership_number)
            previous = leadership.fence
            fence = replace(
                previous,
                write_count=previous.write_count + 1,
                write_id=secrets.token_hex(8),
                offer=leadership.offer,
            )
            try:
                if byte_count:
                    await self._space.admit_write(byte_count)
                is_applied = await self._apply_transaction(previous, fence, operations)
            except StoreUnavailableError as error:
                leadership.raise_loss(f"the outcome of a write is unknown: {error}")
            if not is_applied:
                leadership.raise_loss("its lease has expired.")
            leadership.fence = fence

    async def _apply_transaction(
        self,
        expected: _Fence | None,
        fence: _Fence,
        operations: list[Any],
        conditions: Sequence[Any] = (),
    ) -> bool:
        """Store `fence` and apply `operations`, if the leader's key is still `expected`."""
        value = msgspec.json.encode(expected) if expected else None
        put = {"key": _LEADER_KEY, "value": msgspec.json.encode(fence), "lease": fence.lease}
        request = {
            "compare": [_create_comparison(_LEADER_KEY, value), *conditions],
            "success": [{"request_put": put}, *operations],
            "failure": [{"request_range": {"key": _LEADER_KEY}}],
        }
        failure_count = self._gateway.failure_count
        try:
            response = await self._call_with_space("kv/txn", request)
        except StoreFullError as error:
            # etcd also gives this error for the transaction that it applied across its quota.
            if await self._read_fence() == fence:
                return True
            if self._gateway.failure_count > failure_count:
                raise StoreUnavailableError("an attempt that timed out may apply") from error
            raise
        if response.get("succeeded"):
            return True
        return _decode_fence(response["responses"][0]["response_range"]) == fence

    async def _call_with_space(self, method: str, request: object) -> Any:
        with suppress(StoreFullError):
            return await self._gateway.call_method(method, request)
        await self._space.clear_alarm()
        try:
            return await self._gateway.call_method(method, request)
        except StoreFullError as error:
            raise create_full_error("its quota") from error

    async def _run_campaign(self, name: str, accept_offer: AcceptOffer | None) -> _Fence | None:
        previous = await self._wait_for_expiry_or_offer(accept_offer)
        conditions, key = [], _encode_key(HEAD_KEY)
        if not previous:
            conditions.append(_create_comparison(key, await read_common_value(self._gateway, key)))
        response = await self._call_with_space("lease/grant", {"TTL": _LEASE_SECONDS})
        self._lease = int(response["ID"])
        fence = _Fence(name, self._lease)
        while not await self._apply_transaction(previous, fence, [], conditions):
            # Each write of the leader changes its fence, although its offer may stand.
            saved = await self._read_fence() if previous else None
            if not (previous and saved and _is_same_offer(saved, previous)):
                return None
            previous = saved
        # The previous leader is fenced; revoking its lease makes its next renewal fail.
        if previous:
            await self._revoke_lease(previous.lease)
        return fence

    async def _wait_for_expiry_or_offer(self, accept_offer: AcceptOffer | None) -> _Fence | None:
        """Return None once nobody leads, or the fence of a leader whose offer is accepted."""
        accepted = None
        while fence := await self._read_fence():
            # The offer is unchanged since `accept_offer` returned.
            if (fence.lease, fence.offer) == accepted:
                return fence
            if fence.offer and accept_offer and await accept_offer(fence.offer):
                accepted = (fence.lease, fence.offer)
            else:
                accepted = None
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        return None

    async def _renew_lease(self, leadership: _Leadership) -> None:
        try:
            await keep_lease(self._gateway.clone(), leadership.fence.lease)
        finally:
            leadership.end()

    async def _resign_leadership(self) -> None:
        if self._leadership is not None:
            self._leadership.end()
        lease, self._lease = self._lease, None
        if lease is not None:
            await self._revoke_lease(lease)

    async def _revoke_lease(self, lease: int) -> None:
        with suppress(StoreError):  # the lease then expires
            await self._gateway.call_method(
                "lease/revoke", {"ID": lease}, _REVOCATION_TIMEOUT_SECONDS
            )

    async def _read_fence(self) -> _Fence | None:
        return _decode_fence(await self._gateway.call_method("kv/range", {"key": _LEADER_KEY}))

    def _get_leadership(self, leadership_number: int) -> _Leadership:
        if (
            self._leadership is None
            or self._leadership.ended.is_set()
            or leadership_number != self.leadership_number
        ):
            raise LeadershipLostError(
                f"Leadership {leadership_number} of this coordinator has ended."
            )
        return self._leadership


def _is_same_offer(first: _Fence, second: _Fence) -> bool:
    return (first.lease, first.offer) == (second.lease, second.offer)


def _encode_key(key: str) -> bytes:
    return (_DATA_PREFIX + key).encode()


def _create_comparison(key: bytes, value: bytes | str | None) -> dict[str, Any]:
    """`value` is None for an absent key, and base64 if it is text."""
    if value is None:
        return {"key": key, "target": "CREATE", "create_revision": 0}
    return {"key": key, "target": "VALUE", "value": value}


def _create_deletion(prefix: str) -> dict[str, Any]:
    bounds = {"key": _encode_key(prefix), "range_end": _encode_key(get_prefix_stop(prefix))}
    return {"request_delete_range": bounds}


def _decode_entries(response: Mapping[str, Any]) -> list[tuple[bytes, bytes]]:
    entries = response.get("kvs", [])
    return [(b64decode(entry["key"]), b64decode(entry.get("value", ""))) for entry in entries]


def _decode_fence(response: Mapping[str, Any]) -> _Fence | None:
    entries = _decode_entries(response)
    return msgspec.json.decode(entries[0][1], type=_Fence) if entries else None
