"""The limits on unfinished jobs, of which a share is reserved for the roles that commit."""

from collections.abc import Sequence
from typing import NamedTuple

from fewround.coordinator.access.tokens import Submitter
from fewround.coordinator.errors import ApiError

_MAXIMUM_UNFINISHED_BYTES = 2**30  # of decoded submissions
_MAXIMUM_SUBMISSION_BYTES = 2**28
_BYTES_PER_VALUE = 64
_SUBMITTER_SHARE = 0.5  # of each limit, for one name that may not commit
_SUBMIT_ROLE_SHARE = 0.9  # for all such names together
_LATEST_RUN_RATIO = 9  # to the free part of each limit, so that backfills do not stop their night


class JobUsage(NamedTuple):
    submitter: Submitter
    byte_count: int  # from `estimate_decoded_bytes`
    run_dataset: str | None = None  # the dataset of the run that has submitted the job


def estimate_decoded_bytes(content: bytes) -> int:
    """Estimate the memory of the JSON `content` after decoding, which can be 30 times its size."""
    return len(content) + _BYTES_PER_VALUE * sum(map(content.count, b"[{,:"))


def check_submission_size(content: bytes) -> None:
    if (byte_count := estimate_decoded_bytes(content)) > _MAXIMUM_SUBMISSION_BYTES:
        raise ApiError(
            "invalid_request",
            f"The submission would take {byte_count >> 20:,} MiB when decoded, and the limit is "
            f"{_MAXIMUM_SUBMISSION_BYTES >> 20} MiB. Send fewer values.",
        )


def check_embedded_size(byte_count: int, submitter: Submitter) -> None:
    """Refuse a submission that its saved fits make too large for an empty queue."""
    share = 1.0 if submitter.has_role("commit") else _SUBMITTER_SHARE
    if byte_count > (limit := int(share * _MAXIMUM_UNFINISHED_BYTES)):
        raise ApiError(
            "invalid_request",
            f"With the fits that it names, the submission would take over {limit >> 20:,} MiB when "
            "decoded, which is the limit. Name fewer fits that have wide factors.",
        )


def check_quotas(
    new: JobUsage, unfinished: Sequence[JobUsage], maximum_count: int, is_latest: bool = False
) -> None:
    """`is_latest` states that the new job reads the latest snapshot of its dataset."""
    check_embedded_size(new.byte_count, new.submitter)
    if new.run_dataset:
        _check_run_share(new.run_dataset, unfinished, maximum_count, is_latest)
    jobs = [*unfinished, new]
    quotas = [("the cluster", jobs, 1.0)]
    if not new.submitter.has_role("commit"):
        own_jobs = [job for job in jobs if job.submitter == new.submitter]
        role_jobs = [job for job in jobs if not job.submitter.has_role("commit")]
        quotas += [
            (f"token {new.submitter.name!r}", own_jobs, _SUBMITTER_SHARE),
            ("the role 'submit'", role_jobs, _SUBMIT_ROLE_SHARE),
        ]
    for owner, counted, share in quotas:
        count_limit, byte_limit = int(share * maximum_count), int(share * _MAXIMUM_UNFINISHED_BYTES)
        if len(counted) > count_limit or sum(job.byte_count for job in counted) > byte_limit:
            raise ApiError(
                "too_many_jobs",
                f"{len(counted) - 1} jobs of {owner} are unfinished, and its limit is "
                f"{count_limit} jobs or {byte_limit >> 20} MiB of submissions. Wait for some of "
                "them, or cancel some.",
            )


def _check_run_share(
    dataset: str, unfinished: Sequence[JobUsage], maximum_count: int, is_latest: bool
) -> None:
    """Limit a dataset's runs to as much as stays free, so that their delays stop no other job."""
    own_sizes = [job.byte_count for job in unfinished if job.run_dataset == dataset]
    free_bytes = _MAXIMUM_UNFINISHED_BYTES - sum(job.byte_count for job in unfinished)
    ratio, free_count = _LATEST_RUN_RATIO if is_latest else 1, maximum_count - len(unfinished)
    if len(own_sizes) > ratio * free_count or sum(own_sizes) > ratio * free_bytes:
        message = f"The runs of dataset {dataset!r} have their share of the unfinished jobs."
        raise ApiError("too_many_jobs", f"{message} Wait for some of them, or cancel some.")
