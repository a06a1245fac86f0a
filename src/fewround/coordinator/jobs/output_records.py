"""The state of each scored output, from its record, its job and the workers' directories."""

from msgspec.structs import replace

from fewround.protocol.api import FINAL_STATES
from fewround.protocol.messages import DirectoryReply, HeldOutput
from fewround.protocol.outputs import STAGING_DIRECTORY
from fewround.store.record_repository import serialize_write
from fewround.store.records import OUTPUT_PREFIX, OutputRecord
from fewround.store.repository import Repository


def is_abandoned(repository: Repository, record: OutputRecord) -> bool:
    if job := repository.jobs.get(record.job_id):
        return job.status in FINAL_STATES - {"complete"}
    return not record.is_published


def is_complete(repository: Repository, record: OutputRecord) -> bool:
    job = repository.jobs.get(record.job_id)
    return job.status == "complete" if job else record.is_published


def is_unfinished(repository: Repository, record: OutputRecord) -> bool:
    return not (is_complete(repository, record) or is_abandoned(repository, record))


@serialize_write
async def withdraw_output(repository: Repository, job_id: str) -> None:
    """Unpublish an unsuccessful job's output, which would count as complete without its job."""
    for key, record in list(repository.get_records(OUTPUT_PREFIX).items()):
        if record.job_id == job_id and record.is_published and is_abandoned(repository, record):
            workers = tuple(sorted({*record.workers, *record.backup_workers}))
            withdrawn = replace(record, workers=workers, is_published=False)
            await repository.write_records({OUTPUT_PREFIX + key: withdrawn}, use_reserve=True)


def omit_retired_workers(repository: Repository, record: OutputRecord) -> OutputRecord:
    dataset = repository.datasets.get(record.dataset)
    retired = dataset.retired_members if dataset else ()
    return replace(
        record,
        workers=tuple(x for x in record.workers if x not in retired),
        backup_workers=tuple(x for x in record.backup_workers if x not in retired),
    )


def list_output_holders(repository: Repository) -> set[str]:
    """Return the workers that have, or may have, a directory of a recorded output."""
    return {
        worker
        for record in repository.get_records(OUTPUT_PREFIX).values()
        for item in filter(None, (record, record.replaced))
        for worker in item.workers
    }


def list_needed_outputs(
    repository: Repository, worker: str, reply: DirectoryReply | None
) -> list[HeldOutput]:
    """Return those of `list_held_outputs` that replicas would not score again by themselves."""
    outputs = list_held_outputs(repository, worker, reply)
    return [output for output in outputs if not output.path.startswith(f"{STAGING_DIRECTORY}/")]


def list_held_outputs(
    repository: Repository, worker: str, reply: DirectoryReply | None
) -> list[HeldOutput]:
    """Return the outputs that `worker` has, has staged, or is about to publish.

    Unless `reply.owns_outputs`, it may also have each one that the store records for it.
    """
    outputs = {output.path: output for output in (reply.outputs if reply else ())}
    datasets = {}  # by job id
    for record in repository.get_records(OUTPUT_PREFIX).values():
        candidates = [] if is_abandoned(repository, record) else [record]
        if record.replaced and not is_complete(repository, record):
            candidates.insert(0, record.replaced)
        for item in candidates:
            datasets[item.job_id] = item.dataset
            is_unknown = not (reply and reply.owns_outputs) or is_unfinished(repository, item)
            if is_unknown and worker in omit_retired_workers(repository, item).workers:
                outputs.setdefault(item.name, HeldOutput(item.name, item.job_id, "", ""))

    def add_source(output: HeldOutput) -> HeldOutput:
        if job := repository.jobs.get(output.job_id):
            return replace(output, dataset=job.dataset, snapshot=job.snapshot)
        return replace(output, dataset=output.dataset or datasets.get(output.job_id, ""))

    return [add_source(outputs[path]) for path in sorted(outputs)]
