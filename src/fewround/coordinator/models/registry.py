"""The requests that change a model or its history: creation, update and acceptance."""

import asyncio
import secrets
import time
from collections.abc import Sequence
from typing import Any

import msgspec
from msgspec import UNSET, Struct
from msgspec.structs import asdict, replace

from fewround.coordinator import catalog
from fewround.coordinator.access.tokens import Submitter
from fewround.coordinator.errors import ApiError
from fewround.coordinator.models import decisions, records
from fewround.coordinator.models.importer import Importer
from fewround.coordinator.models.lineage import Lineage
from fewround.errors import RefusalError
from fewround.model.attachments import resolve_attachments
from fewround.model.formula.parser import check_specification
from fewround.protocol.api import FitReference
from fewround.protocol.models import (
    MAXIMUM_MODEL_COUNT,
    ModelCreation,
    ModelDescription,
    ModelRecord,
    ModelResult,
    ModelUpdate,
)
from fewround.protocol.saved_fits import SavedFit
from fewround.protocol.specification import ModelSpecification
from fewround.protocol.submission_digests import compute_fits_digest
from fewround.store.audit_lines import audit_write
from fewround.store.repository import Repository

_SETTING_NAMES = [name for name in ModelUpdate.__struct_fields__ if name != "model_options"]


class ModelRegistry:
    """`lock` spans each decision about a model and the write that follows it."""

    def __init__(self, repository: Repository, lineage: Lineage) -> None:
        self.lock = asyncio.Lock()
        self.imports = Importer(repository, lineage, self.lock)
        self._repository = repository

    def describe_model(self, name: str) -> ModelDescription:
        model = records.get_model(self._repository, name)
        history = records.list_results(self._repository, name)
        fields = {
            key: value for key, value in asdict(model).items() if key not in ("id", "created_at")
        }
        fields["design_from"] = model.design_from.job_id if model.design_from else None
        fields["model"] = model.model.remove_attachments()
        fields["attachments"] = model.model.describe_attachments()
        published = decisions.find_previous_result(history)
        return ModelDescription(**fields, published=published, latest=next(reversed(history), None))

    async def create_model(self, creation: ModelCreation, submitter: Submitter) -> None:
        """Register a model. A repetition changes nothing, so the role "commit" may send it."""
        catalog.get_dataset(self._repository, creation.dataset)
        settings = {key: getattr(creation, key) for key in _SETTING_NAMES}
        settings = {key: value for key, value in settings.items() if value is not UNSET}
        async with self.lock:
            if existing := records.find_model(self._repository, creation.name):
                await self._replace_model(existing, creation, settings, submitter)
                return
            submitter.check_role("administer", "Registering a model")
            if len(records.list_models(self._repository, creation.dataset)) >= MAXIMUM_MODEL_COUNT:
                message = f"Dataset {creation.dataset!r} has {MAXIMUM_MODEL_COUNT} models, which is"
                raise ApiError("conflict", f"{message} the limit. Delete one.")
            model = ModelRecord(
                name=creation.name,
                dataset=creation.dataset,
                id=secrets.token_hex(8),
                created_at=time.time(),
                **await self._resolve_settings({"keep_count": None} | settings, None),
            )
            with audit_write("model_created", submitter=submitter.name, model=model.name):
                await records.save_model(self._repository, model)

    async def update_model(self, name: str, update: ModelUpdate, submitter: Submitter) -> None:
        settings = {key: value for key, value in asdict(update).items() if value is not UNSET}
        async with self.lock:
            existing = records.get_model(self._repository, name)
            if options := settings.pop("model_options", None):
                settings["model"] = _merge_options(settings.get("model", existing.model), options)
            if "options" in settings:
                settings["options"] = _merge_options(existing.options, settings["options"])
            await self._save_update(
                existing, await self._apply_settings(existing, settings), submitter
            )

    async def delete_model(self, name: str, submitter: Submitter) -> None:
        """Delete a model with its history. Its jobs stay, and so do its holds."""
        async with self.lock:
            with audit_write("model_deleted", submitter=submitter.name, model=name):
                await records.delete_model(self._repository, name)

    async def accept_job(
        self, job_id: str, submitter: str | None, models: Sequence[str]
    ) -> list[ModelResult]:
        """Publish the held results of `models` that are the job's."""
        async with self.lock:
            results = [
                result
                for name in models
                for result in records.list_results(self._repository, name)
                if result.job_id == job_id and result.status in ("held", "published")
            ]
            if not results:
                raise ApiError(
                    "not_found",
                    f"Job {job_id} is not a held result of any model. A later run of its delivery "
                    "may have replaced it: `fewround model history NAME` lists the present ones.",
                )
            for index, result in enumerate(results):
                if result.status == "held":
                    accepted = decisions.accept_result(result, submitter)
                    results[index] = replace(accepted, recorded_at=time.time())
                    fields = {"model": result.model, "delivery": result.delivery, "job_id": job_id}
                    with audit_write("result_accepted", submitter=submitter, **fields):
                        await records.save_results(self._repository, [results[index]])
            return results

    async def delete_expired_results(self, name: str) -> list[str]:
        """Delete the results beyond the model's `keep_count`, and return the ids of their jobs."""
        async with self.lock:
            model = records.find_model(self._repository, name)
            if model is None or model.keep_count is None:
                return []
            runs = records.list_runs(self._repository, model.dataset)
            runs = [run for run in runs if name in run.request.models]
            # The client of the last run may not have exported its results yet.
            needed = {run.target.delivery for run in runs if run.results is None or run is runs[-1]}
            history = records.list_results(self._repository, name)
            expired = decisions.select_expired_results(history, model.keep_count, needed)
            await records.delete_results(self._repository, expired)
            if not expired:
                return []
            return records.list_expired_jobs(self._repository, model, expired[-1].position[0])

    async def _replace_model(
        self,
        existing: ModelRecord,
        creation: ModelCreation,
        settings: dict[str, Any],
        submitter: Submitter,
    ) -> None:
        if existing.dataset != creation.dataset:
            message = f"Model {existing.name!r} exists, and has the dataset {existing.dataset!r}."
            raise ApiError("conflict", f"{message} Choose another name.")
        model = await self._apply_settings(existing, settings)
        if model != existing and not creation.replace:
            message = f"Model {existing.name!r} exists with other settings."
            raise ApiError("conflict", f"{message} Change them with `fewround model update`.")
        await self._save_update(existing, model, submitter)

    async def _apply_settings(self, existing: ModelRecord, settings: dict[str, Any]) -> ModelRecord:
        """Return `existing` with `settings`, in a new version if they change what it fits."""
        model = replace(existing, **await self._resolve_settings(settings, existing))
        is_same_fit = (model.model, model.options) == (existing.model, existing.options)
        is_same_fit &= model.design_from is existing.design_from
        return model if is_same_fit else replace(model, version=model.version + 1)

    async def _save_update(
        self, existing: ModelRecord, model: ModelRecord, submitter: Submitter
    ) -> None:
        if model != existing:
            submitter.check_role("administer", "Changing a model")
            fields = {"model": model.name, "version": model.version}
            with audit_write("model_updated", submitter=submitter.name, **fields):
                await records.save_model(self._repository, model)

    async def _resolve_settings(
        self, settings: dict[str, Any], existing: ModelRecord | None
    ) -> dict[str, Any]:
        """Return valid `settings`, with the content of each fit that they refer to."""
        if "model" in settings:
            try:
                model = await catalog.embed_components(self._repository, settings["model"])
                settings = settings | {
                    "model": await asyncio.to_thread(_resolve_model, model, existing)
                }
            except RefusalError as error:
                raise ApiError("invalid_request", f"The model is invalid: {error}") from None
        if (reference := settings.get("design_from")) is None:
            return settings
        present_design = existing.design_from if existing else None
        return settings | {"design_from": await self._load_design(reference, present_design)}

    async def _load_design(self, reference: FitReference, present: SavedFit | None) -> SavedFit:
        """Return `present` itself if `reference` is that fit, whose job may have been deleted."""
        if isinstance(reference, str):
            if present and reference == present.job_id:
                return present
            return await catalog.load_fit(self._repository, reference)
        if present and compute_fits_digest({"": present}) == compute_fits_digest({"": reference}):
            return present
        return reference


def _resolve_model(model: ModelSpecification, existing: ModelRecord | None) -> ModelSpecification:
    """Return a valid `model` in its saved form. It may use the attachments of `existing`."""
    present = existing and resolve_attachments(existing.model)
    model = resolve_attachments(model, (present and present.attachments) or ())
    check_specification(model)
    return existing.model if existing and model == present else model


def _merge_options(present: Struct, options: dict[str, Any]) -> Struct:
    """Return `present` with `options`, in which None stands for a field's default."""
    fields = {key: item for key, item in (asdict(present) | options).items() if item is not None}
    try:
        return msgspec.convert(fields, type(present))
    except msgspec.ValidationError as error:
        raise ApiError("invalid_request", f"Invalid request body: {error}") from None
