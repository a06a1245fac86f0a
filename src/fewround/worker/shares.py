"""The leader's requests about shared storage: listings, and the worker's shares."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import structlog
from msgspec.structs import replace

from fewround.blocks.checksums import FileChangedError
from fewround.locations.objects import StorageError
from fewround.protocol.messages import ListingReply, ListingRequest, ShareReport, ShareUpdate
from fewround.protocol.shares import Failure
from fewround.shared.scanner import SharedScanner
from fewround.worker.read_timeout import start_daemon_thread

_REPORT_SECONDS = 0.5  # between the reports of a series of loads, whose end is reported at once
_STALL_CHECK_SECONDS = 5.0

logger = structlog.get_logger()


@dataclass(slots=True)
class _Subscription:
    sequence: int  # of the last update
    reported_sequence: int | None = None  # None until the whole share has been reported
    reported_at: float = 0.0


class ShareService:
    """It reports to the connection that has sent the last update, which is the leader's."""

    def __init__(self, scanner: SharedScanner, core_count: int) -> None:
        self.scanner, self.core_count = scanner, core_count
        self._subscriptions: dict[str, _Subscription] = {}  # by dataset
        self._send_report: Callable[[ShareReport], Awaitable[None]] | None = None
        self._changed = asyncio.Event()
        loop = asyncio.get_running_loop()

        def notify_change() -> None:
            if not self._changed.is_set():
                with suppress(RuntimeError):  # the process is ending
                    loop.call_soon_threadsafe(self._changed.set)

        scanner.on_share_change = notify_change

    async def answer_listing(self, request: ListingRequest) -> ListingReply:
        list_location = partial(self.scanner.lister.list_location, request.dataset, request.query)
        try:
            listing = await asyncio.wrap_future(start_daemon_thread(list_location))
        except StorageError as error:
            return ListingReply(request.request_id, None, Failure(error.cause, error.message))
        except (OSError, FileChangedError) as error:
            cause = getattr(error, "strerror", None) or "a copy has changed"
            message = f"A worker cannot keep the table's log in its state directory ({cause})."
            return ListingReply(request.request_id, None, Failure("unavailable", message))
        except Exception as error:
            logger.exception("listing_failed", dataset=request.dataset)
            message = f"The listing failed with {type(error).__name__}; see the worker's log."
            return ListingReply(request.request_id, None, Failure("unavailable", message))
        is_known = listing.digest == request.known_digest
        return ListingReply(
            request.request_id, replace(listing, sources=None) if is_known else listing
        )

    def apply_update(
        self, update: ShareUpdate, send_report: Callable[[ShareReport], Awaitable[None]]
    ) -> None:
        if update.is_released:
            self._subscriptions.pop(update.dataset, None)
            self.scanner.release_share(update.dataset)
            return
        if send_report != self._send_report:
            self._subscriptions, self._send_report = {}, send_report
        if update.is_first or update.dataset not in self._subscriptions:
            self._subscriptions[update.dataset] = _Subscription(update.sequence)
        self._subscriptions[update.dataset].sequence = update.sequence
        share = self.scanner.get_share(update.dataset)
        share.update_items(update.items, update.schemas, update.retries_failures)
        self._changed.set()

    async def run_reports(self) -> None:
        timeout = _STALL_CHECK_SECONDS
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout):
                    await self._changed.wait()
            self._changed.clear()
            timeout = _STALL_CHECK_SECONDS
            for dataset, subscription in list(self._subscriptions.items()):
                if self._subscriptions.get(dataset) is subscription:
                    if self.scanner.get_share(dataset).is_loading:
                        timeout = _REPORT_SECONDS
                    await self._report_share(dataset, subscription)

    async def _report_share(self, dataset: str, subscription: _Subscription) -> None:
        share, now = self.scanner.get_share(dataset), asyncio.get_running_loop().time()
        is_acknowledged = subscription.reported_sequence == subscription.sequence
        is_whole = subscription.reported_sequence is None
        if (
            is_acknowledged
            and share.is_loading
            and now < subscription.reported_at + _REPORT_SECONDS
        ):
            return
        states = share.take_changes(is_whole)
        if self._send_report and (states or not is_acknowledged):
            subscription.reported_sequence, subscription.reported_at = subscription.sequence, now
            with suppress(OSError):  # the next connection gets a whole report
                await self._send_report(
                    ShareReport(dataset, subscription.sequence, is_whole, states)
                )
