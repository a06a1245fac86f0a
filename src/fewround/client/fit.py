"""A complete fit, with the attribute names of statsmodels' `GLMResults`."""

from __future__ import annotations

import os
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING, Any

import msgspec

from fewround.client.documents import (
    decode_json,
    decode_result,
    read_document,
    require_complete_result,
    require_verified_fit,
)
from fewround.client.errors import ClientError
from fewround.client.frames import Comparison, create_frame
from fewround.client.refit_text import describe_broken_limits, find_broken_limits
from fewround.client.summary import format_fit
from fewround.files import write_atomically
from fewround.properties import cached_property
from fewround.protocol.results import EvaluationResult, FitResult, RecomputationResult, encode_json

if TYPE_CHECKING:
    import pandas as pd

Document = dict[str, Any]


class Summary(str):
    """Text that an interactive session displays without quotes."""

    def __repr__(self) -> str:
        return str(self)

    def as_text(self) -> str:
        return str(self)


class Fit:
    """A complete fit, from its result as JSON or as a dictionary. No method needs a cluster."""

    def __init__(self, document: bytes | Document, source: str = "The result") -> None:
        self._content = document if isinstance(document, bytes) else encode_json(document)
        self._expand: Callable[[bytes], bytes] | None = None  # from compact to full
        # `result`, whose manifest may be compact until that property is read.
        self.received_result = result = decode_result(self._content, FitResult, source)
        self.job_id = result.job_id
        self.nobs = result.row_count
        self.df_resid = result.residual_degrees_of_freedom
        penalty = result.penalty
        self.edf = penalty.effective_degrees_of_freedom if penalty else len(result.coefficients)
        self.deviance = result.deviance
        self.null_deviance = result.null_deviance
        self.pearson_chi2 = result.pearson_chi2
        self.scale = result.dispersion
        self.llf = result.log_likelihood
        self.aic = result.aic
        self.bic = result.bic

    def __repr__(self) -> str:
        return f"<Fit {self.job_id}: {self.received_result.model.formula}>"

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Fit:
        """Read a file of `save`, `fewround fit --output` or `fewround show --output`."""
        return cls(read_document(path), os.fspath(path))

    def save(self, path: str | os.PathLike[str]) -> None:
        write_atomically(path, encode_json(self.document))

    @cached_property
    def result(self) -> FitResult:
        if self._expand:
            full = decode_result(self._expand(self._content), FitResult)
            self.received_result.manifest = full.manifest
        return self.received_result

    @cached_property
    def _verified_result(self) -> FitResult:
        return require_verified_fit(self.received_result)

    @cached_property
    def document(self) -> Document:
        """The whole result, with any fields that `result` does not have."""
        return decode_json(self._expand(self._content) if self._expand else self._content, Document)

    @property
    def params(self) -> pd.Series[float]:
        return self._get_series("estimate")

    @property
    def bse(self) -> pd.Series[float]:
        return self._get_series("standard_error")

    @property
    def tvalues(self) -> pd.Series[float]:
        return self._get_series("statistic")

    @property
    def pvalues(self) -> pd.Series[float]:
        return self._get_series("p_value")

    @property
    def folds(self) -> pd.DataFrame:
        """The held-out deviance of each fold. It is empty for a fit without `folds`."""
        folds = self.document.get("cross_validation", {}).get("folds", [])
        return create_frame([{"fold": index, **row} for index, row in enumerate(folds)], "fold")

    @property
    def path(self) -> pd.DataFrame:
        """The deviances and the coefficients at each `alpha`. It is empty for a single one."""
        names = [entry.name for entry in self.result.coefficients]
        rows = [
            {key: getattr(point, key) for key in ("alpha", "deviance", "held_out_deviance")}
            | {f"coefficient {x}": y for x, y in zip(names, point.coefficients, strict=True)}
            for point in (self.result.cross_validation.path if self.result.cross_validation else ())
        ]
        return create_frame(rows, "alpha")

    def conf_int(self, alpha: float = 0.05) -> pd.DataFrame:
        """Return Wald intervals of coverage 1 - `alpha`, in the columns 0 and 1."""
        from statistics import NormalDist

        import pandas as pd

        if not 0 < alpha < 1:
            raise ValueError(f"alpha must be between 0 and 1, got {alpha}")
        half_width = -NormalDist().inv_cdf(alpha / 2) * self.bse
        return pd.DataFrame({0: self.params - half_width, 1: self.params + half_width})

    def cov_params(self) -> pd.DataFrame:
        """Return the covariance of the coefficients, without those of wide factors."""
        import pandas as pd

        names = self.params.index[: self.received_result.dense_coefficient_count]
        return pd.DataFrame(
            self.received_result.covariance, index=names, columns=names, dtype=float
        )

    def summary(self) -> Summary:
        """Return the text that `fewround fit` prints."""
        return Summary(format_fit(self.received_result))

    def predict(
        self, frame: Any, *, column_types: Mapping[str, str] | None = None
    ) -> pd.Series[float]:
        """Return the mean response of each row, with the model's exposure and offset columns.

        `frame` is a pandas frame, whose index the result keeps, a Polars frame, an Arrow table,
        a dictionary of columns, or one row. A later period counts as the latest, and an unseen
        level with credibility as the average. Any other unknown level without a fallback raises
        `RefusalError`. The logger `fewround` warns of rows outside the fitted range, and of rows
        that count as another level. `column_types` declares
        how `frame` stores a column, as in `{"zip": "text"}`.
        """
        import logging

        import pandas as pd

        from fewround.results.scoring import Scorer

        index = frame.index if isinstance(frame, pd.DataFrame) else None
        if isinstance(frame, dict) and any(isinstance(x, pd.Series) for x in frame.values()):
            index = pd.DataFrame(frame).index
        scorer = Scorer(self._verified_result, column_types)
        means = scorer.predict_frame(frame)
        for notice in scorer.list_notices():
            logging.getLogger("fewround").warning(notice)
        return pd.Series(means, index=index, dtype=float)

    def get_rating_tables(
        self,
        evaluation: Document | None = None,
        *,
        per_value: bool = False,
        severity: Fit | None = None,
    ) -> pd.DataFrame:
        """Return the rows that `fewround tables` writes. `evaluation` adds their exposure."""
        import pandas as pd

        from fewround.results.rating_tables import list_rating_rows

        decoded = None if evaluation is None else _decode_evaluation(evaluation)
        second = severity._verified_result if severity else None
        return pd.DataFrame(list_rating_rows(self._verified_result, decoded, per_value, second))

    def render_sql(
        self,
        *others: Fit,
        table: str = "policies",
        column: str = "prediction",
        decimals: int | None = None,
        base: Mapping[str, Any] | None = None,
    ) -> str:
        """Return a SELECT of `table` that adds the prediction, times those of `others`.

        DuckDB and PostgreSQL run it. With `decimals`, it computes the tables of `render_workbook`.
        """
        from fewround.results.export.documents import export_sql

        fits = [fit._verified_result for fit in (self, *others)]
        return export_sql(fits, table, column, decimals, base).content.decode()

    def render_workbook(
        self, *others: Fit, decimals: int | None = None, base: Mapping[str, Any] | None = None
    ) -> bytes:
        """Return an xlsx workbook with a sheet for each table of this fit and of `others`.

        `decimals` rounds the relativities. `base` moves the base, as in `{"region": "North"}`.
        """
        from fewround.results.export.documents import export_workbook

        fits = [fit._verified_result for fit in (self, *others)]
        return export_workbook(fits, decimals, base).content

    def compare(self, second: Fit) -> Comparison:
        """Return what changed from this fit to `second`, as `fewround compare --json` prints."""
        from fewround.results.comparison import compare_fits

        results = (require_verified_fit(fit.result) for fit in (self, second))
        return Comparison(msgspec.to_builtins(compare_fits(*results)))

    def verify(self, recomputation: Document | None = None) -> list[str]:
        """Return the problems that `fewround verify` finds: none for an intact result.

        `recomputation` is the result of `Client.recompute`.
        """
        from fewround.results.verification import verify_result

        if recomputation is None:
            return verify_result(self.result)
        recomputed = decode_result(encode_json(recomputation), RecomputationResult)
        return verify_result(self.result, recomputed)

    def render_report(self, evaluation: Document | None = None, *others: Document) -> str:
        """Return the HTML report. The arguments are results of `Client.evaluate`."""
        from fewround.results.report.page import render_report

        evaluations = map(_decode_evaluation, filter(None, (evaluation, *others)))
        return render_report(self.result, *evaluations)

    def render_comparison(self, second: Fit) -> str:
        """Return the HTML page of what changed from this fit to `second`."""
        from fewround.results.report.page import render_comparison

        return render_comparison(self.result, second.result)

    def _get_series(self, key: str) -> pd.Series[float]:
        import pandas as pd

        entries = self._verified_result.coefficients
        return pd.Series({entry.name: getattr(entry, key) for entry in entries}, dtype=float)


class RateChangeError(ClientError):
    """A result breaks `max_rate_change` or `max_delivery_ratio`. `fit` is the saved result."""

    def __init__(self, message: str, fit: Fit) -> None:
        super().__init__("rate_change", message)
        self.fit = fit

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.message, self.fit), self.__dict__


def require_accepted_result(content: bytes) -> bytes:
    """Return the result of a job of any kind, if it is complete and breaks no limit."""
    if message := find_broken_limits(require_complete_result(content)):
        raise RateChangeError(message, Fit(content))
    return content


def decode_accepted_fit(content: bytes, expand: Callable[[bytes], bytes] | None = None) -> Fit:
    """Return `Fit(require_accepted_result(expand(content)))`.

    It calls `expand` only when its manifest is read, which takes time for each block.
    """
    try:
        fit = Fit(content)
    except ClientError:
        fit = None  # so that a refusal's traceback does not show this error
    if fit is None or describe_broken_limits(fit.job_id, fit.received_result.changes):
        return Fit(require_accepted_result(expand(content) if expand else content))
    fit._expand = expand
    return fit


def _decode_evaluation(evaluation: Document) -> EvaluationResult:
    return decode_result(encode_json(evaluation), EvaluationResult)
