"""The checks for a token with a list of datasets. They precede every look-up of a request.

The ordinary errors for an unknown name suggest other names, so these checks raise their own.
"""

from contextlib import suppress

import msgspec
from msgspec import Struct

from fewround.coordinator.access.tokens import Submitter
from fewround.coordinator.errors import ApiError
from fewround.coordinator.models import records
from fewround.errors import abbreviate_names
from fewround.protocol.api import AnySubmission, FitReference
from fewround.protocol.job_kinds import list_fit_references
from fewround.protocol.models import ModelCreation, ModelUpdate, ResultImport, RunRequest
from fewround.protocol.saved_fits import SavedFit
from fewround.protocol.specification import ModelSpecification, list_component_jobs
from fewround.store.repository import Repository


class _Origin(Struct):
    """The dataset of a `SavedFit`, or of a result's manifest."""

    dataset: str = ""
    manifest: "_Origin | None" = None


def create_limit_error(submitter: Submitter, action: str) -> ApiError:
    names = abbreviate_names(submitter.datasets or ())
    message = (
        f"Token {submitter.name!r} is limited to the datasets {names}, so it may not {action}."
    )
    return ApiError("forbidden", message)


class DatasetLimit:
    """Each method raises `ApiError` unless its argument belongs to a dataset of `submitter`."""

    def __init__(self, repository: Repository, submitter: Submitter) -> None:
        self._repository, self._submitter = repository, submitter

    def check_dataset(self, name: str) -> None:
        self._check_access(name)
        if name not in self._repository.datasets:
            raise ApiError("not_found", f"There is no dataset {name!r}.")

    def check_model(self, name: str) -> None:
        model = records.find_model(self._repository, name)
        self._check_owner("model", name, model.dataset if model else None)

    def check_job(self, job_id: str) -> None:
        if job := self._repository.jobs.get(job_id):
            return self._check_owner("job", job_id, job.dataset)
        datasets = (  # a model's imported result has a job id, but no job
            name
            for name in self._submitter.datasets or ()
            for result in records.list_dataset_results(self._repository, name)
            if result.job_id == job_id
        )
        return self._check_owner("job", job_id, next(datasets, None))

    def check_run(self, run_id: str) -> None:
        run = records.find_run(self._repository, run_id)
        self._check_owner("run", run_id, run.request.dataset if run else None)

    def check_body(self, body: Struct) -> None:
        """Check the fields `dataset` and `*_dataset`, and each fit, model and run of `body`."""
        for key in body.__struct_fields__:
            if key == "dataset":
                self.check_dataset(getattr(body, key))
            elif key.endswith("_dataset") and (name := getattr(body, key)):
                self._check_access(name, f"write the output {name!r}, which must be listed too")
        if isinstance(model := getattr(body, "model", None), ModelSpecification):
            self._check_components(model.models)
        if isinstance(body, AnySubmission):
            for reference in list_fit_references(body).values():
                self._check_fit(reference)
        elif isinstance(body, ModelCreation | ModelUpdate):
            self._check_model_settings(body)
        elif isinstance(body, ResultImport):
            with suppress(msgspec.DecodeError):  # the route refuses it
                self._check_origin(msgspec.json.decode(body.content or "{}", type=_Origin))
        elif isinstance(body, RunRequest):
            for name in body.models:
                self.check_model(name)
            if run := records.find_run(self._repository, body.request_id):
                self._check_unused("request_id", run.run_id, run.request.dataset)

    def _check_model_settings(self, body: ModelCreation | ModelUpdate) -> None:
        if isinstance(body, ModelCreation):
            self._check_model_name(body.name, body.dataset)
        options = getattr(body, "model_options", None) or {}
        self._check_components(options.get("models"))
        if isinstance(body.design_from, str | SavedFit):
            self._check_fit(body.design_from)

    def _check_model_name(self, name: str, dataset: str) -> None:
        """A new name must begin with `dataset`, or its refusal would reveal another's model."""
        model = records.find_model(self._repository, name)
        if model and self._submitter.can_access(model.dataset):
            return
        self._submitter.check_role("administer", "Registering a model")
        if name.rpartition(".")[0] != dataset:
            example = f"{dataset}.{name.replace('.', '-')}"
            action = f"register a model as {name!r}. Use DATASET.NAME, such as {example!r}"
            raise create_limit_error(self._submitter, action)
        if model:
            self._check_unused("name", name, model.dataset)

    def _check_components(self, models: object) -> None:
        for job_id in list_component_jobs(models).values():
            self.check_job(job_id)
        for document in models.values() if isinstance(models, dict) else ():
            with suppress(msgspec.ValidationError):  # a job id, or a fit that the route refuses
                self._check_origin(msgspec.convert(document, _Origin))

    def _check_origin(self, fit: _Origin) -> None:
        for name in self._repository.datasets.keys() & {fit.dataset, (fit.manifest or fit).dataset}:
            self._check_access(name)

    def _check_fit(self, reference: FitReference) -> None:
        """A refit lists the files of its saved fit's snapshot, if this cluster has that dataset."""
        if isinstance(reference, str):
            self.check_job(reference)
        elif reference.dataset in self._repository.datasets:
            self._check_access(reference.dataset)

    def _check_access(self, dataset: str, action: str = "") -> None:
        if not self._submitter.can_access(dataset):
            raise create_limit_error(self._submitter, action or f"use dataset {dataset!r}")

    def _check_owner(self, kind: str, name: str, dataset: str | None) -> None:
        if dataset is None or not self._submitter.can_access(dataset):
            owner = f"the datasets of token {self._submitter.name!r}"
            raise ApiError("not_found", f"There is no {kind} {name!r} in {owner}.")

    def _check_unused(self, field: str, value: str, dataset: str) -> None:
        if not self._submitter.can_access(dataset):
            message = f"The {field} {value!r} is in use for another dataset. Choose another."
            raise ApiError("conflict", message)
