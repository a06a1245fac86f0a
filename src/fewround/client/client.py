"""The Python client. Requests and responses are the JSON objects of the HTTP API."""

from __future__ import annotations

import json
import os
from collections.abc import Callable, Iterable, Mapping

from fewround import TYPE_CHECKING
from fewround.client.connection import quote_segment
from fewround.client.datasets import DatasetMethods
from fewround.client.errors import ClientError
from fewround.client.frames import Description, Evaluation, TermTests
from fewround.client.history import HistoryMethods
from fewround.client.models import ModelMethods
from fewround.client.placement import PlacementMethods
from fewround.client.submissions import (
    check_setting_names,
    create_commit_request,
    create_description,
    create_evaluation,
    create_fit_submission,
    create_recomputation,
    create_scoring,
    create_term_tests,
    encode_fit_reference,
    is_file_name,
    omit_null_values,
)

# Results are decoded with msgspec, whose import takes 25 ms. It is deferred until a job is running.
if TYPE_CHECKING:
    from typing import Any

    from fewround.client.fit import Fit
    from fewround.protocol.manifest_parts import BlockList
    from fewround.protocol.results import FitResult, ManifestForm

Document = dict[str, "Any"]

POLL_SECONDS = 0.25  # the interval between progress reports; a result is returned at once
_QUIET_POLL_SECONDS = 0.75  # without progress reports; below `PENDING_INTERVAL_SECONDS`


class Client(DatasetMethods, HistoryMethods, ModelMethods, PlacementMethods):
    """A connection to the cluster of the file `config`, by default that of FEWROUND_CONFIG.

    A request raises `ClientError` after `timeout` seconds without a serving coordinator.
    `on_notice` receives the reason of each wait; by default it is logged as a warning.
    Jobs with one `name` share one client's part of a busy cluster; the default name is random.
    """

    _block_list: BlockList | None = None  # that of the last full manifest

    def fit(
        self, dataset: str, formula: str, *, manifest: ManifestForm = "full", **settings: Any
    ) -> Fit:
        """Fit a model and wait for it. `settings` are those of `create_fit_submission`.

        Raise `RateChangeError`, which has the saved fit, if it breaks a limit against `previous`.
        """
        check_manifest_form(manifest)
        check_setting_names(settings)
        job = self.submit(create_fit_submission(dataset, formula, **settings))
        return self.get_fit(job["job_id"], manifest=manifest)

    def refit(
        self, fit: Fit | str | os.PathLike[str], *, manifest: ManifestForm = "full", **settings: Any
    ) -> Fit:
        """Fit a saved model to new rows and wait for it. The arguments are those of `submit_refit`.

        Raise `RateChangeError`, which has the saved refit, if it breaks a limit.
        """
        check_manifest_form(manifest)
        return self.get_fit(self.submit_refit(fit, **settings)["job_id"], manifest=manifest)

    def submit_refit(
        self,
        fit: Fit | str | os.PathLike[str],
        *,
        snapshot: str | None = None,
        max_rate_change: float | None = None,
        max_delivery_ratio: float | None = None,
        priority: int | None = None,
        idempotency_key: str | None = None,
        delay_timeout: float | None = None,
        commit: bool = False,
        **commit_options: Any,
    ) -> Document:
        """Return the status of the refit of `fit`: a `Fit`, a job id or a result file's path.

        With `commit`, the job first commits the dataset, with the `commit_options` of
        `create_commit_request`. If that is refused, `get_fit` raises `CommitRefusedError`.
        """
        if commit not in (True, False, None):
            raise TypeError("commit must be True or False; pass its options as keyword arguments")
        commit_request = create_commit_request(**commit_options)
        if commit_options and not commit:
            raise TypeError(f"{', '.join(commit_options)} can be used only with commit=True")
        if isinstance(fit, os.PathLike) or (isinstance(fit, str) and is_file_name(fit)):
            from fewround.client.fit import Fit

            fit = Fit.load(fit)
        submission = {
            "kind": "refit",
            "dataset": find_dataset(self, fit),
            "fit": encode_fit_reference(fit),
            "commit": commit_request if commit else None,
            "snapshot": snapshot,
            "max_rate_change": max_rate_change,
            "max_delivery_ratio": max_delivery_ratio,
            "priority": priority,
            "idempotency_key": idempotency_key,
            "delay_timeout": delay_timeout,
        }
        return self.submit(omit_null_values(submission))

    def get_fit(self, job_id: str, *, manifest: ManifestForm = "full") -> Fit:
        """Wait for a submitted fit. Raise `RefusalError` or `RateChangeError`, as `fit` does."""
        from fewround.client.fit import decode_accepted_fit

        return decode_accepted_fit(*self._download_result(job_id, None, manifest))

    def evaluate(
        self,
        fit: Fit | str,
        *,
        where: str | None = None,
        by: str | Iterable[str] = (),
        dataset: str | None = None,
        snapshot: str | None = None,
        holdout: str | None = None,
        severity: Fit | str | None = None,
        amount: str | None = None,
        claim_count: str | None = None,
        allow_different_data: bool = False,
        baseline: Fit | str | os.PathLike[str] | None = None,
        baseline_severity: Fit | str | None = None,
        baseline_unit: str | None = None,
        rebase: bool = False,
        cap: float | None = None,
    ) -> Evaluation:
        """Return the deviance, lift, Gini and actual against expected of a fit or a job id.

        `holdout` selects within the fit's filter, which `where` replaces. With `severity`, the
        figures are those of the two models' product, the pure premium. `amount` and `claim_count`
        are the expressions for a row's total cost and number of claims, unless the two formulas
        show them. `allow_different_data` accepts fits of two snapshots, without the leak check.

        `baseline` adds the `impact` of replacing a fit, or a column such as the current premium. It
        is per "row", "weight" or "exposure" as `baseline_unit` states, by default as the prediction
        is. `rebase` scales it to the expected total, and `cap` limits each row's change.
        """
        result = self._load_result(fit)
        submission = create_evaluation(
            result,
            where,
            by,
            dataset,
            snapshot,
            holdout,
            severity=severity,
            amount=amount,
            claim_count=claim_count,
            allow_different_data=allow_different_data,
            baseline=baseline,
            baseline_severity=baseline_severity,
            baseline_unit=baseline_unit,
            rebase=rebase,
            cap=cap,
        )
        return Evaluation(self.run(submission))

    def describe(
        self,
        dataset: str,
        by: str | Iterable[str] = (),
        *,
        response: str | Iterable[str] | None = None,
        exposure: str | None = None,
        weights: str | None = None,
        where: str | None = None,
        snapshot: str | None = None,
    ) -> Description:
        """Return the schema, and exposure, response and rate by each "A" or "A:B" of `by`."""
        roles = {"response": response, "exposure": exposure, "weights": weights, "where": where}
        return Description(self.run(create_description(dataset, by, snapshot=snapshot, **roles)))

    def terms(
        self,
        fit: Fit | str,
        add: str | Iterable[str] = (),
        *,
        interactions: bool = False,
        snapshot: str | None = None,
    ) -> TermTests:
        """Test dropping each term of `fit`, or adding each of `add` or all `interactions`."""
        request = create_term_tests(self._load_result(fit), add, snapshot, interactions)
        return TermTests(self.run(request))

    def predict(
        self,
        fit: Fit | str,
        *,
        output_dataset: str,
        dataset: str | None = None,
        snapshot: str | None = None,
        where: str | None = None,
        keep: str | Iterable[str] = (),
        column: str = "prediction",
        overwrite: bool = False,
        priority: int | None = None,
        idempotency_key: str | None = None,
        delay_timeout: float | None = None,
    ) -> Document:
        """Have each worker write its rows' predictions to `output_dataset` in its output directory.

        `dataset` defaults to that of `fit`, and `keep` to all columns. The result lists the files.
        """
        from fewround.client.documents import require_verified_fit

        request = create_scoring(
            require_verified_fit(self._load_result(fit)),
            output_dataset,
            dataset,
            keep,
            snapshot=snapshot,
            where=where,
            column=column,
            overwrite=overwrite,
            priority=priority,
            idempotency_key=idempotency_key,
            delay_timeout=delay_timeout,
        )
        return self.run(request, manifest="compact")

    def recompute(self, fit: Fit | str) -> Document:
        """Measure the drift of a fit or a job id by a dense pass, for `Fit.verify`."""
        return self.run(create_recomputation(self._load_result(fit)))

    def _load_result(self, fit: Fit | str) -> FitResult:
        """Return a fit for review, even if it breaks a limit."""
        from fewround.client.documents import require_complete_result
        from fewround.client.fit import Fit

        if isinstance(fit, str):
            fit = Fit(require_complete_result(self.wait(fit, manifest="compact")))
        return fit.received_result

    def render_report(self, job_id: str) -> str:
        """Return the HTML page of a complete fit or of a refused job: `RefusalError.job_id`."""
        path = f"/v1/jobs/{quote_segment(job_id)}/report"
        return self._transport.send_request("GET", path)[1].decode()

    def run(self, submission: Mapping[str, Any], *, manifest: ManifestForm = "full") -> Document:
        """Submit a job of any kind and return its result. Raise the errors of `get_fit`."""
        from fewround.client.documents import parse_complete_result
        from fewround.client.fit import require_accepted_result

        check_manifest_form(manifest)
        content = self.wait(self.submit(submission)["job_id"], manifest=manifest)
        return parse_complete_result(require_accepted_result(content))

    def submit(self, submission: Mapping[str, Any]) -> Document:
        """Return the status of the job. Retransmissions create no second job."""
        body: Document = {
            "kind": "fit",
            "client": self._name,
            "request_id": os.urandom(16).hex(),
            **submission,
        }
        if body.get("idempotency_key") is None:
            body["idempotency_key"] = os.urandom(16).hex()
        if isinstance(body.get("commit"), Mapping) and isinstance(body.get("dataset"), str):
            return self._send_commit("/v1/jobs", body["dataset"], body, "commit")
        return self._send_request("POST", "/v1/jobs", body)

    def wait(
        self,
        job_id: str,
        on_status: Callable[[Document], None] | None = None,
        *,
        manifest: ManifestForm = "full",
    ) -> bytes:
        """Return the saved bytes of a job's result, whichever final state the job reaches.

        A "compact" `manifest` lists only the blocks that a refit read.
        """
        content, expand = self._download_result(job_id, on_status, manifest)
        return expand(content) if expand else content

    def _download_result(
        self, job_id: str, on_status: Callable[[Document], None] | None, manifest: ManifestForm
    ) -> tuple[bytes, Callable[[bytes], bytes] | None]:
        """Return a result, and if it is not in the form `manifest`, the function that expands it.

        The blocks of a full manifest are downloaded while the workers compute.
        """
        check_manifest_form(manifest)
        if manifest == "compact":
            return self._poll_result(job_id, on_status, "compact"), None
        from fewround.client.split_results import decode_split_result

        blocks = self._download_blocks(job_id)
        content = self._poll_result(job_id, on_status, "split")
        return decode_split_result(content, blocks, lambda: self._download_blocks(job_id))

    def _download_blocks(self, job_id: str) -> BlockList:
        from fewround.client.split_results import decode_block_list

        known = self._block_list
        query = f"?known_digest={known.digest}" if known else ""
        path = f"/v1/jobs/{quote_segment(job_id)}/blocks{query}"
        blocks = decode_block_list(self._transport.send_request("GET", path)[1])
        if known and blocks.digest in ("", known.digest):
            return known
        self._block_list = blocks
        return blocks

    def _poll_result(
        self, job_id: str, on_status: Callable[[Document], None] | None, form: str
    ) -> bytes:
        seconds = POLL_SECONDS if on_status else _QUIET_POLL_SECONDS
        path = f"/v1/jobs/{quote_segment(job_id)}/result?wait={seconds}&manifest={form}"
        reported_reason = None
        while True:
            status_code, content = self._transport.send_request("GET", path)
            if status_code == 200:
                return content
            job = json.loads(content)
            reason = job.get("reason")
            if reason is not None and reason != reported_reason:
                self._on_notice(f"Job {job_id} is delayed ({reason['code']}): {reason['message']}")
            reported_reason = reason
            if on_status is not None:
                on_status(job)

    def get_job(self, job_id: str) -> Document:
        return self._send_request("GET", f"/v1/jobs/{quote_segment(job_id)}")

    def list_jobs(self, limit: int = 50) -> list[Document]:
        """Return the newest `limit` jobs, newest first."""
        return list(self._send_request("GET", f"/v1/jobs?limit={limit:d}")["jobs"])

    def cancel_job(self, job_id: str) -> Document:
        return self._send_request("POST", f"/v1/jobs/{quote_segment(job_id)}/cancel")

    def delete_job(self, job_id: str) -> None:
        """Delete a finished job and its result."""
        self.get_job(job_id)
        try:
            self._send_request("DELETE", f"/v1/jobs/{quote_segment(job_id)}")
        except ClientError as error:
            if error.code != "not_found":  # a retransmission finds the job already deleted
                raise

    def get_status(self) -> Document:
        return self._send_request("GET", "/v1/status")

    def confirm_store(self) -> Document:
        """Declare the store current when no worker will connect, and return the status."""
        return self._send_request("POST", "/v1/store/confirm")


def find_dataset(client: Client, fit: Fit | str) -> str:
    """Return the name of the dataset of a fit or a job id."""
    return (
        client.get_job(fit)["dataset"]
        if isinstance(fit, str)
        else fit.received_result.manifest.dataset
    )


def check_manifest_form(manifest: str) -> None:
    if manifest not in ("full", "compact"):
        raise ValueError(f"manifest must be 'full' or 'compact', got {manifest!r}")
