"""The scans that precede a worker's first connection."""

from concurrent.futures import Future, wait
from functools import partial

import structlog

from fewround.blocks.scanning.scanner import Scanner
from fewround.worker.read_timeout import start_daemon_thread

_STALL_SECONDS = 10.0

logger = structlog.get_logger()


def run_first_scans(scanner: Scanner) -> Future[None]:
    """Return when each dataset's scan has ended or stalled. The future ends with the last scan."""
    listing = start_daemon_thread(scanner.list_datasets)
    scans = start_daemon_thread(lambda: [_run_scan(scanner, name) for name in listing.result()])
    if wait([listing], _STALL_SECONDS).done:
        wait([scans])

    def wait_for_scans() -> None:
        wait(scans.result())

    return start_daemon_thread(wait_for_scans)


def _run_scan(scanner: Scanner, dataset: str) -> Future[object]:
    scan: Future[object] = start_daemon_thread(partial(scanner.scan_dataset, dataset))
    step_count = 0
    while not wait([scan], _STALL_SECONDS).done:
        if step_count == (step_count := scanner.get_step_count(dataset)):
            logger.error("scan_stalled", dataset=dataset)
            return scan
    if error := scan.exception():
        logger.error("scan_failed", dataset=dataset, exc_info=error)
    return scan
