"""A complete fit, with the attribute names of statsmodels' `GLMResults`."""

from __future__ import annotations

import json
import os

from fewround.client.documents import check_complete_result, load_document
from fewround.files import write_atomically

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    import pandas as pd

    Document = dict[str, Any]


class Summary(str):
    """Text that an interactive session displays without quotes."""

    def __repr__(self) -> str:
        return str(self)

    def as_text(self) -> str:
        return str(self)


class Fit:
    """The result `document` of a complete fit. No method needs a cluster."""

    def __init__(self, document: Document) -> None:
        check_complete_result(document, "fit")
        self.document = document
        self.job_id: str = document["job_id"]
        self.nobs: int = document["row_count"]
        self.df_resid: int = document["residual_degrees_of_freedom"]
        self.deviance: float = document["deviance"]
        self.null_deviance: float = document["null_deviance"]
        self.pearson_chi2: float = document["pearson_chi2"]
        self.scale: float = document["dispersion"]
        self.llf: float | None = document["log_likelihood"]
        self.aic: float | None = document["aic"]
        self.bic: float | None = document["bic"]

    def __repr__(self) -> str:
        return f"<Fit {self.job_id}: {self.document['model']['formula']}>"

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Fit:
        """Read a file of `save`, `fewround fit --output` or `fewround show --output`."""
        return cls(load_document(path, "fit"))

    def save(self, path: str | os.PathLike[str]) -> None:
        write_atomically(path, json.dumps(self.document, separators=(",", ":")).encode())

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

    def conf_int(self, alpha: float = 0.05) -> pd.DataFrame:
        """Return Wald intervals of coverage 1 - `alpha`, in the columns 0 and 1."""
        from statistics import NormalDist

        import pandas as pd

        if not 0 < alpha < 1:
            raise ValueError(f"alpha must be between 0 and 1, got {alpha}")
        half_width = -NormalDist().inv_cdf(alpha / 2) * self.bse
        return pd.DataFrame({0: self.params - half_width, 1: self.params + half_width})

    def cov_params(self) -> pd.DataFrame:
        import pandas as pd

        names = self.params.index
        return pd.DataFrame(self.document["covariance"], index=names, columns=names)

    def summary(self) -> Summary:
        """Return the text that `fewround fit` prints."""
        from fewround.client.summary import format_fit

        return Summary(format_fit(self.document))

    def predict(self, frame: Any) -> pd.Series[float]:
        """Return the mean response of each row, with the model's exposure and offset columns.

        `frame` is a pandas frame, whose index the result keeps, an Arrow table, a dictionary of
        columns, or one row. An unknown level without a fallback raises `RefusalError`.
        """
        import pandas as pd

        from fewround.results.scoring import Scorer

        index = frame.index if isinstance(frame, pd.DataFrame) else None
        return pd.Series(Scorer(self.document).predict_frame(frame), index=index, dtype=float)

    def get_rating_tables(self) -> pd.DataFrame:
        """Return the rows that `fewround tables` writes."""
        import pandas as pd

        from fewround.results.rating_tables import list_rating_rows

        return pd.DataFrame(list_rating_rows(self.document))

    def compare(self, second: Fit) -> Document:
        """Return what changed from this fit to `second`, as `fewround compare --json` prints."""
        from fewround.results.comparison import compare_fits

        return compare_fits(self.document, second.document)

    def verify(self, recomputation: Document | None = None) -> list[str]:
        """Return the problems that `fewround verify` finds: none for an intact result.

        `recomputation` is the result of `Client.recompute`.
        """
        from fewround.results.verification import verify_result

        return verify_result(self.document, recomputation)

    def render_report(self, evaluation: Document | None = None) -> str:
        """Return the HTML report. `evaluation` is the result of `Client.evaluate`."""
        from fewround.results.page import render_report

        return render_report(self.document, evaluation)

    def _get_series(self, key: str) -> pd.Series[float]:
        import pandas as pd

        entries = self.document["coefficients"]
        return pd.Series({entry["name"]: entry[key] for entry in entries}, dtype=float)
