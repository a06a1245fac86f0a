"""Changes of a dataset's settings after its first commit, and the conditions of its deletion."""

from msgspec.structs import asdict, replace

from fewround.coordinator.errors import ApiError
from fewround.coordinator.history.expiry import list_unfinished_jobs
from fewround.coordinator.models.records import list_models
from fewround.errors import abbreviate_names
from fewround.protocol.history import DatasetAlteration
from fewround.store.records import DatasetRecord
from fewround.store.repository import Repository


def alter_dataset(dataset: DatasetRecord, alteration: DatasetAlteration) -> DatasetRecord:
    """Return `dataset` with the settings of `alteration`."""
    settings = {key: value for key, value in asdict(alteration).items() if value is not None}
    version = settings.pop("key_version", dataset.key_version)
    if alteration.key_columns and alteration.row_identity:
        raise ApiError("invalid_request", "A key is the row identity, so omit --row-identity.")
    if settings.keys() & {"key_columns", "row_identity"}:
        settings = {"key_columns": (), "row_identity": None} | settings
    if dataset.shared:
        if "worker_count" in settings:
            message = "Every worker that may read a shared location takes a share. Omit --workers."
            raise ApiError("invalid_request", message)
        copy_count = settings.pop("replica_count", dataset.shared.copy_count)
        settings["shared"] = replace(dataset.shared, copy_count=copy_count)
    altered = replace(dataset, **settings)
    if altered == dataset:
        return dataset
    if version != dataset.key_version:
        raise ApiError(
            "conflict",
            f"Another request has changed the settings of dataset {dataset.name!r} since this one "
            "began. To override it, repeat this one.",
        )
    if altered.replica_count > altered.worker_count:
        raise ApiError(
            "invalid_request",
            f"The replica count ({altered.replica_count}) exceeds the worker count "
            f"({altered.worker_count}). Lower --replicas, or raise --workers.",
        )
    return replace(altered, key_version=version + 1)


def check_deletion(repository: Repository, dataset: DatasetRecord, parent: str | None) -> None:
    """Raise `ApiError` if `dataset` is in use, or if its latest snapshot is not `parent`."""
    name = dataset.name
    job_ids = [key for ids in list_unfinished_jobs(repository, name).values() for key in ids]
    if parent not in (None, dataset.latest_snapshot or "none"):
        problem = "has changed since this request began. To delete it anyway, repeat the command"
    elif job_ids:
        problem = f"has unfinished jobs: {abbreviate_names(job_ids)}. Wait for them, or cancel them"
    elif models := [model.name for model in list_models(repository, name)]:
        problem = f"has models: {abbreviate_names(models)}. Run `fewround model delete` for each"
    elif tags := [tag for tag, key in sorted(dataset.tags.items()) if not dataset.is_expired(key)]:
        problem = (
            f"has tags: {abbreviate_names(tags)}. Run `fewround dataset tag {name} TAG --delete` "
            "for each"
        )
    else:
        return
    raise ApiError("conflict", f"Dataset {name!r} {problem}.")
