"""What each case of nightly.py yields."""

from dataclasses import dataclass, field


@dataclass
class Timing:
    seconds: float
    coordinator_seconds: float | None = None  # CPU time, with its children
    worker_seconds: float | None = None  # CPU time of all workers
    stall_seconds: float | None = None  # the longest of the leader's event loop
    peak_bytes: int | None = None  # of the leader's memory, since its start


@dataclass
class Night:
    """A checked result. The first of a run is its initial fit, and the others follow deliveries."""

    number: int
    document: dict | None  # None for a step without a fit
    drift: float | None  # in standard errors, from the pooled fit; None with emulated workers
    read_share: float | None  # the rows that the job read, over those of its snapshot
    timings: dict[str, Timing] = field(default_factory=dict)  # by the label of a step
    events: list[str] = field(default_factory=list)


def compute_read_share(document):
    manifest = document["manifest"]
    entries = [*manifest["exchanges"], *manifest["rounds"]]
    row_count = sum(x.get("read_row_count", x.get("row_count", 0)) for x in entries)
    return row_count / manifest["snapshot_row_count"]
