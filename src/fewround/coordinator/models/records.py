"""The store's records of models, of their results and of runs."""

from collections.abc import Callable, Mapping, Sequence

import msgspec

from fewround.coordinator import catalog
from fewround.coordinator.errors import ApiError
from fewround.coordinator.models.decisions import (
    find_previous_result,
    format_job_key_prefix,
    sort_results,
)
from fewround.coordinator.models.holds import apply_results, convert_legacy_holds
from fewround.errors import abbreviate_names, suggest_match
from fewround.protocol.api import JobStatus
from fewround.protocol.models import DatasetHolds, HoldRecord, ModelRecord, ModelResult, RunRecord
from fewround.protocol.results import FitResult
from fewround.protocol.saved_fits import SavedFit, extract_saved_fit
from fewround.store.audit_lines import AuditLine
from fewround.store.record_repository import serialize_write
from fewround.store.records import (
    EXPIRED_PREFIX,
    HOLD_PREFIX,
    IMPORT_PREFIX,
    MODEL_PREFIX,
    MODEL_RESULT_PREFIX,
    RUN_PREFIX,
    format_import_key,
    format_result_key,
    format_sequence_key,
)
from fewround.store.repository import FurtherWrite, Repository

_FINISHED_RUN_COUNT = 32  # of each dataset; a client needs its run only until it has the results
_DELETION_BATCH_SIZE = 30  # runs or results in one transaction, each with up to three operations


def list_models(repository: Repository, dataset: str | None = None) -> list[ModelRecord]:
    models = repository.get_records(MODEL_PREFIX).values()
    selected = (model for model in models if dataset in (None, model.dataset))
    return sorted(selected, key=lambda model: model.name)


def find_model(repository: Repository, name: str) -> ModelRecord | None:
    return repository.get_records(MODEL_PREFIX).get(f"{name}/")


def get_model(repository: Repository, name: str) -> ModelRecord:
    if model := find_model(repository, name):
        return model
    names = [model.name for model in list_models(repository)]
    hint = suggest_match(name, names) or f" The models are: {abbreviate_names(names) or 'none'}."
    raise ApiError("not_found", f"There is no model {name!r}.{hint}")


def list_results(repository: Repository, model: str) -> list[ModelResult]:
    """Return the model's history, from its earliest delivery to its latest."""
    return sort_results(repository.get_record_group(MODEL_RESULT_PREFIX, model).values())


def index_results(repository: Repository) -> dict[str, list[ModelResult]]:
    """Return the `list_results` of every model."""
    return {model.name: list_results(repository, model.name) for model in list_models(repository)}


def find_result(repository: Repository, model: str, delivery: str) -> ModelResult | None:
    key = format_result_key(model, delivery).removeprefix(MODEL_RESULT_PREFIX)
    return repository.get_records(MODEL_RESULT_PREFIX).get(key)


async def load_result(repository: Repository, model: str, delivery: str) -> ModelResult | None:
    """Return the result of the model's history, or else a published one that has expired."""
    if result := find_result(repository, model, delivery):
        return result
    content = await repository.read_blob(_format_expired_key(model, delivery))
    return msgspec.msgpack.decode(content, type=ModelResult) if content else None


def list_dataset_results(repository: Repository, dataset: str) -> list[ModelResult]:
    """Return the results of all of the dataset's models, in any order."""
    return [
        result
        for model in list_models(repository, dataset)
        for result in repository.get_record_group(MODEL_RESULT_PREFIX, model.name).values()
    ]


def list_holds(repository: Repository, dataset: str) -> Sequence[HoldRecord]:
    """Return the dataset's open and ended holds."""
    if record := repository.get_records(HOLD_PREFIX).get(f"{dataset}/"):
        return record.holds  # type: ignore[no-any-return]
    return convert_legacy_holds(sort_results(list_dataset_results(repository, dataset)))


def list_runs(repository: Repository, dataset: str | None = None) -> list[RunRecord]:
    """Return the saved runs. Those of one dataset are in the order of their acceptance."""
    runs = repository.get_records(RUN_PREFIX).values()
    selected = (run for run in runs if dataset in (None, run.request.dataset))
    return sorted(selected, key=lambda run: run.sequence)


def find_run(repository: Repository, run_id: str | None) -> RunRecord | None:
    runs = repository.get_records(RUN_PREFIX).values()
    return next((run for run in runs if run.run_id == run_id), None)


def has_later_result(repository: Repository, job: JobStatus) -> bool:
    """Return whether the job's model has published a result of a later snapshot than the job's."""
    published = find_previous_result(list_results(repository, job.model)) if job.model else None
    sequence = repository.datasets[job.dataset].snapshots[job.snapshot].sequence
    return published is not None and published.position[0] > sequence


def index_retained_jobs(repository: Repository) -> dict[str, str]:
    """Return the model of each job that must not be deleted, by job id."""
    prefixes = {  # an unfinished run may also use the job of an earlier one
        format_job_key_prefix(get_model(repository, name), run.target.delivery)
        for run in list_runs(repository)
        if run.results is None
        for name in run.request.models
    }
    return {
        job.job_id: job.model
        for job in (repository.jobs.values() if prefixes else ())
        if job.model and (job.idempotency_key or "").rpartition("-")[0] in prefixes
    } | {
        result.job_id: result.model
        for result in repository.get_records(MODEL_RESULT_PREFIX).values()
        if result.status in ("published", "held") and not result.is_imported
    }


def list_expired_jobs(repository: Repository, model: ModelRecord, last_sequence: int) -> list[str]:
    """Return the model's jobs that no result has, of the snapshots up to `last_sequence`.

    They include those of replaced results, and those that an earlier leader did not delete.
    """
    kept_ids = {result.job_id for result in list_results(repository, model.name)}
    snapshots, prefix = repository.datasets[model.dataset].snapshots, format_job_key_prefix(model)
    return [
        job.job_id
        for job in repository.jobs.values()
        if job.model == model.name
        and (job.idempotency_key or "").startswith(prefix)
        and job.job_id not in kept_ids
        and snapshots[job.snapshot].sequence <= last_sequence
    ]


def list_result_snapshots(repository: Repository, dataset: str) -> dict[str, str]:
    """Return the snapshots of published and held results and of unfinished runs, with that user."""
    return {
        run.target.snapshot: f"the unfinished run of {run.target.delivery!r}"
        for run in list_runs(repository, dataset)
        if run.results is None
    } | {
        result.snapshot: f"the {result.status} result {result.delivery!r} of model {result.model!r}"
        for result in list_dataset_results(repository, dataset)
        if result.status in ("published", "held")
    }


def list_dataset_prefixes(dataset: str) -> list[str]:
    """Return the keys that the deletion of a dataset must delete."""
    return [f"{prefix}{dataset}/" for prefix in (RUN_PREFIX, HOLD_PREFIX)]


async def load_document(repository: Repository, result: ModelResult) -> bytes:
    """Return the bytes of a published or held result."""
    if not result.is_imported:
        return await catalog.load_saved_result(repository, result.job_id or "")
    if (content := await repository.read_blob(format_import_key(result))) is None:
        raise ApiError("not_found", f"The result of job {result.job_id} was deleted.")
    return content


async def load_saved_fit(repository: Repository, result: ModelResult) -> SavedFit:
    """Return the result's fit. An imported one may know its snapshot under another id."""
    fit = msgspec.json.decode(await load_document(repository, result), type=FitResult)
    return msgspec.structs.replace(extract_saved_fit(fit), snapshot=result.snapshot)


@serialize_write
async def save_model(repository: Repository, model: ModelRecord) -> None:
    catalog.get_dataset(repository, model.dataset)  # its deletion may have held the write lock
    # A full store must accept another `keep_count`, which can then free space.
    existing = find_model(repository, model.name)
    use_reserve = existing is not None and model.keep_count != existing.keep_count
    await repository.write_records({f"{MODEL_PREFIX}{model.name}/": model}, use_reserve=use_reserve)


@serialize_write
async def delete_model(repository: Repository, name: str) -> None:
    """A commit saves its run without the models' lock, so the runs are checked at the write."""
    dataset = get_model(repository, name).dataset
    for run in list_runs(repository, dataset):
        if run.results is None and name in run.request.models:
            message = f"Model {name!r} is in the unfinished run of {run.target.delivery!r}."
            raise ApiError("conflict", f"{message} Wait for it, or cancel its jobs.")
    prefixes = (MODEL_PREFIX, MODEL_RESULT_PREFIX, IMPORT_PREFIX, EXPIRED_PREFIX)
    deleted = [f"{prefix}{name}/" for prefix in prefixes]
    await repository.write_records(_update_holds(repository, dataset), deleted, use_reserve=True)


@serialize_write
async def save_results(
    repository: Repository,
    results: Sequence[ModelResult],
    imports: Mapping[str, bytes] = {},
    run: RunRecord | None = None,
    audit_lines: Sequence[AuditLine] = (),
) -> None:
    """Write `results` of one dataset, the holds that they open or end, and `run`, atomically.

    `imports` has the documents of new imported `results`. A finished `run` deletes the dataset's
    oldest finished ones beyond `_FINISHED_RUN_COUNT`.
    """
    dataset = run.request.dataset if run else get_model(repository, results[0].model).dataset
    replaced = (find_result(repository, result.model, result.delivery) for result in results)
    deleted = sorted(_list_import_keys(list(filter(None, replaced))) - _list_import_keys(results))
    written = _update_holds(repository, dataset, results)
    written |= {format_result_key(result.model, result.delivery): result for result in results}
    if run:
        written[format_run_key(run)] = run
    if run and run.results is not None:
        finished = [other for other in list_runs(repository, dataset) if other.results is not None]
        deleted += map(format_run_key, finished[:-_FINISHED_RUN_COUNT][:_DELETION_BATCH_SIZE])
    await repository.write_records(written, deleted, blobs=imports, audit_lines=audit_lines)


@serialize_write
async def delete_results(repository: Repository, results: Sequence[ModelResult]) -> None:
    """Delete `results`. A published one leaves a blob, so that no run publishes another."""
    for start in range(0, len(results), _DELETION_BATCH_SIZE):
        batch = results[start : start + _DELETION_BATCH_SIZE]
        keys = [format_result_key(result.model, result.delivery) for result in batch]
        blobs = {
            _format_expired_key(result.model, result.delivery): msgspec.msgpack.encode(
                msgspec.structs.replace(result, is_expired=True)
            )
            for result in batch
            if result.status == "published"
        }
        holds = _update_holds(repository, get_model(repository, batch[0].model).dataset)
        deleted = [*keys, *_list_import_keys(batch)]
        await repository.write_records(holds, deleted, blobs=blobs, use_reserve=True)


@serialize_write
async def save_run(repository: Repository, create_write: Callable[[], FurtherWrite]) -> None:
    """Write a run that no commit has written. `create_write` is called under the write lock."""
    if (write := create_write()).records:
        await repository.write_records(write.records, audit_lines=write.audit_lines)
        write.record_success()


def _update_holds(
    repository: Repository, dataset: str, results: Sequence[ModelResult] = ()
) -> dict[str, object]:
    """Return the record of the holds once `results` are saved, unless the store has it already.

    Every write that replaces or deletes a result needs it, since 0.6.0 kept the holds in those.
    """
    names = {model.name for model in list_models(repository, dataset)}
    record = DatasetHolds(apply_results(list_holds(repository, dataset), results, names))
    is_saved = record == repository.get_records(HOLD_PREFIX).get(f"{dataset}/")
    return {} if is_saved else {f"{HOLD_PREFIX}{dataset}/": record}


def format_run_key(run: RunRecord) -> str:
    return format_sequence_key(RUN_PREFIX, run.request.dataset, run.sequence)


def _format_expired_key(model: str, delivery: str) -> str:
    return EXPIRED_PREFIX + format_result_key(model, delivery).removeprefix(MODEL_RESULT_PREFIX)


def _list_import_keys(results: Sequence[ModelResult]) -> set[str]:
    return {format_import_key(item) for item in results if item.is_imported and item.job_id}
