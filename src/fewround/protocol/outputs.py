"""The files of a scoring job, and its result. See journal/scoring-in-place.md."""

from typing import Annotated

from msgspec import Meta, Struct, field

from fewround.protocol.results import Count, Record, Result

STAGING_DIRECTORY = ".staging"  # in a worker's `output_directory`

PartName = Annotated[str, Meta(pattern=r"\Apart-[0-9a-f]{32}\.parquet\Z")]


class OutputFile(Record):
    name: PartName
    row_count: Count
    byte_count: Count


class WorkerOutput(Record):
    worker: str
    directory: str  # on that worker
    files: list[OutputFile]


class OutputManifest(Struct):
    """The file that marks a directory as the output of a job."""

    job_id: str
    attempt_id: str  # a digest of all workers' files
    worker: str
    workers: list[str]  # all that have files
    files: list[OutputFile]
    name: str | None = None  # of its directory; a user's copy has another
    dataset: str = ""  # empty before release 0.7.0, as is `snapshot`
    snapshot: str = ""


class ScoringResult(Result, kw_only=True, tag="predict"):
    fit_job_id: str
    output_dataset: str
    where: str | None
    columns: list[str]  # those of each file; the last has the predictions
    row_count: Count
    prediction_total: float
    fallback_row_counts: dict[str, Count]
    extrapolated_row_count: Count
    extrapolated_row_counts: dict[str, Count]
    outputs: list[WorkerOutput]
    default_row_counts: dict[str, Count] = field(default_factory=dict)  # not counted before 0.7.0
