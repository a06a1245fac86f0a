"""The client's methods for registered models and their runs."""

from __future__ import annotations

import os
from collections.abc import Callable, Iterable

from fewround import TYPE_CHECKING
from fewround.client.connection import Connection, Document, quote_segment
from fewround.client.errors import ClientError, CommitRefusedError, RunError
from fewround.client.submissions import (
    create_commit_request,
    encode_fit_reference,
    encode_model,
    list_strings,
    omit_null_values,
)

if TYPE_CHECKING:
    from typing import Any

    from fewround.client.fit import Fit

_POLL_SECONDS = 0.25
_MODEL_SETTINGS = ("max_rate_change", "max_delivery_ratio", "keep_count")
_FIT_OPTIONS = ("tolerance", "order")


class ModelMethods(Connection):
    def create_model(
        self, name: str, dataset: str, formula: str, *, replace: bool = False, **settings: Any
    ) -> Document:
        """Register a model, and return its description. With `replace`, it may exist already.

        `settings` are the other keys of a model file, and `tolerance`, `order`, `design_from`,
        `max_rate_change` (0.05; None for no limit), `max_delivery_ratio` and `keep_count`.
        """
        body, model = _encode_settings(settings)
        body["model"] = encode_model({"formula": formula, **model})
        body |= {"name": name, "dataset": dataset, "replace": replace}
        return self._send_request("POST", "/v1/models", body)

    def update_model(
        self, name: str, formula: str | None = None, *, replace: bool = False, **settings: Any
    ) -> Document:
        """Change only the given `settings` of `create_model`. None removes a model option.

        With `replace`, the model options that are not given return to their defaults.
        """
        body, model = _encode_settings(settings)
        model |= {} if formula is None else {"formula": formula}
        if replace:
            body["model"] = encode_model(model)
        elif model:
            body["model_options"] = model | encode_model(model)
        return self._send_request("PATCH", _format_model_path(name), body)

    def get_model(self, name: str) -> Document:
        return self._send_request("GET", _format_model_path(name))

    def list_models(self) -> list[Document]:
        return list(self._send_request("GET", "/v1/models")["models"])

    def delete_model(self, name: str) -> None:
        """Delete a model with its history. Its jobs stay, and so do the dataset's holds."""
        self.get_model(name)
        try:
            self._send_request("DELETE", _format_model_path(name))
        except ClientError as error:
            if error.code != "not_found":  # a retransmission finds the model already deleted
                raise

    def list_model_results(self, name: str) -> list[Document]:
        """Return the model's history, from its latest delivery to its earliest."""
        return list(self._send_request("GET", f"{_format_model_path(name)}/results")["results"])

    def download_model_result(self, name: str, delivery: str | None = None) -> bytes:
        """Return the document of `delivery`, which may be held, or the latest published one."""
        if delivery is None:
            if not (published := self.get_model(name)["published"]):
                raise ClientError("not_found", f"Model {name!r} has no published result yet.")
            delivery = published["delivery"]
        path = f"{_format_model_path(name)}/results/{quote_segment(delivery)}"
        return self._transport.send_request("GET", path)[1]

    def get_model_fit(self, name: str, delivery: str | None = None) -> Fit:
        """Return the fit of `download_model_result`."""
        from fewround.client.fit import Fit

        return Fit(self.download_model_result(name, delivery))

    def accept_job(self, job_id: str) -> list[Document]:
        """Publish a held result, and return its entries in the models' histories."""
        path = f"/v1/jobs/{quote_segment(job_id)}/accept"
        return list(self._send_request("POST", path)["results"])

    def import_nights(
        self, name: str, directory: str | os.PathLike[str], *, allow_other_model: bool = False
    ) -> list[Document]:
        """Add the nights of an output directory that the model lacks, and return their entries."""
        from fewround.client.night_directories import read_new_nights

        history, keep_count = self.list_model_results(name), self.get_model(name)["keep_count"]
        path, imported = f"{_format_model_path(name)}/results", []
        for night in read_new_nights(directory, history, keep_count):
            night["allow_other_model"] = allow_other_model
            try:
                imported.append(self._send_request("POST", path, night))
            except ClientError as error:
                if error.code != "not_found" or "content" in night:  # else it has not committed
                    raise
        return imported

    def run_models(
        self,
        dataset: str,
        *,
        output_directory: str | os.PathLike[str] | None = None,
        **settings: Any,
    ) -> Document:
        """Commit, refit the dataset's models, and return the run once all are published.

        `settings` are those of `submit_run`. Raise `CommitRefusedError`, or `RunError` after the
        export if a result is not published.
        """
        run = self.submit_run(dataset, **settings)
        if run["status"] == "refused":
            raise CommitRefusedError(run["commit"])
        run = self.wait_for_run(run, output_directory)
        if any(result["status"] != "published" for result in run["results"]):
            raise RunError(run)
        return run

    def submit_run(
        self,
        dataset: str,
        *,
        models: str | Iterable[str] | None = None,
        snapshot: str | None = None,
        atomic: bool = False,
        new_fit: bool = False,
        accept_job: str | None = None,
        night: str | None = None,
        previous_night: str | None = None,
        priority: int | None = None,
        delay_timeout: float | None = None,
        **commit_options: Any,
    ) -> Document:
        """Commit with the options of `create_commit_request`, and return the run's status.

        With `snapshot`, nothing is committed.
        """
        if snapshot is not None and commit_options:
            raise TypeError(f"snapshot commits nothing, so omit {', '.join(commit_options)}")
        if models is not None and not (models := list_strings(models)):
            raise ClientError("invalid_request", "models lists no model; omit it to run them all")
        body = omit_null_values(
            {
                "dataset": dataset,
                "snapshot": snapshot,
                "models": models,
                "atomic": atomic,
                "new_fit": new_fit,
                "accept_job": accept_job,
                "night": night,
                "previous_night": previous_night,
                "priority": priority,
                "delay_timeout": delay_timeout,
                "request_id": os.urandom(16).hex(),
            }
        )
        if snapshot is not None:
            return self._send_request("POST", "/v1/runs", body)
        body["commit"] = create_commit_request(**commit_options)
        return self._send_commit("/v1/runs", dataset, body, "commit")

    def wait_for_run(
        self,
        run: Document,
        output_directory: str | os.PathLike[str] | None = None,
        on_result: Callable[[Document], None] | None = None,
    ) -> Document:
        """Return the finished `run`. Each published result is exported as soon as it exists.

        If an export fails, its error is raised after those of the other models were tried.
        """
        path = f"/v1/runs/{quote_segment(run['run_id'])}?wait={_POLL_SECONDS}"
        finished: set[str] = set()
        reported: dict[str, str | None] = {}
        errors: list[ClientError | OSError] = []
        while True:
            for result in run["results"]:
                name, message = result["model"], result["message"]
                if result["status"] == "running":
                    if message and message != reported.get(name):
                        self._on_notice(f"Model {name} is delayed. {message}")
                    reported[name] = message
                elif name not in finished:
                    finished.add(name)
                    if result["status"] in ("published", "held") and output_directory is not None:
                        try:
                            self._export_result(result, output_directory)
                        except (ClientError, OSError) as error:
                            if getattr(error, "code", None) == "unreachable":
                                raise
                            errors.append(error)
                    if on_result:
                        on_result(result)
            if run["status"] != "running":
                break
            run = self._send_request("GET", path) | {"commit": run["commit"]}
        for other in errors[1:]:
            self._on_notice(f"Error: {other}")
        if errors:
            raise errors[0]
        return run

    def _export_result(self, result: Document, directory: str | os.PathLike[str]) -> None:
        from pathlib import Path

        from fewround.client.night_directories import (
            has_job_result,
            write_held_result,
            write_published_result,
        )

        path = Path(directory, result["model"], f"{result['delivery']}.json")
        if "/" in (name := result["delivery"]):  # an idempotency key of an earlier release
            message = f"Delivery {name!r} has no valid file name. Save its result with"
            raise ClientError("conflict", f"{message} `fewround show {result['job_id']} --output`.")
        if result["is_expired"] and has_job_result(path, result["job_id"]):
            return
        content = self.download_model_result(result["model"], result["delivery"])
        if result["status"] == "held":
            write_held_result(path.parent, result["delivery"], content)
        elif not write_published_result(path, content, result["job_id"], result["is_accepted"]):
            self._on_notice(f"{path} keeps an earlier job's equal fit of the same snapshot.")


def _format_model_path(name: str) -> str:
    return f"/v1/models/{quote_segment(name)}"


def _encode_settings(settings: Document) -> tuple[Document, Document]:
    """Return the request's fields, and the remaining `settings`, which are the model's options."""
    model = dict(settings)
    body = {key: model.pop(key) for key in _MODEL_SETTINGS if key in model}
    if "design_from" in model:
        body["design_from"] = encode_fit_reference(model.pop("design_from"))
    if options := omit_null_values({key: model.pop(key, None) for key in _FIT_OPTIONS}):
        body["options"] = options
    return body, model
