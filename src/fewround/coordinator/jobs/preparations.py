"""The requests that make workers compute, and keep, the stored sums of a later refit."""

import asyncio

from msgspec.structs import replace

from fewround.coordinator.driver import Driver
from fewround.coordinator.jobs.execution import Execution
from fewround.coordinator.models import records
from fewround.protocol.api import JobStatus
from fewround.protocol.messages import PreparationRequest
from fewround.store.repository import Repository

_DELAY_SECONDS = 0.5  # so that saving and sending the result come first
_MODEL_DELAY_SECONDS = 0.1  # until then, a worker may evict the job's new sums


def schedule_preparation(
    repository: Repository, driver: Driver, job: JobStatus, execution: Execution
) -> None:
    """Request the sums that a refit of the job's result needs. A backfill's are like any job's."""
    if (fit := execution.fit) is None:
        return
    model = None if records.has_later_result(repository, job) else job.model

    def request_preparation() -> None:
        names = _list_model_names(repository) if model else None
        driver.request_preparation(replace(execution.create_preparation(model), model_names=names))

    if model or fit.manifest.next_basis or fit.manifest.expected_jump:
        delay = _MODEL_DELAY_SECONDS if model else _DELAY_SECONDS
        asyncio.get_running_loop().call_later(delay, request_preparation)


def release_stored_sums(repository: Repository, driver: Driver, dataset: str) -> None:
    """Let the workers evict the sums of deleted models."""
    names = _list_model_names(repository)
    driver.request_preparation(PreparationRequest("", dataset, (), model_names=names))


def _list_model_names(repository: Repository) -> frozenset[str]:
    return frozenset(model.name for model in records.list_models(repository))
