"""Result documents whose lists are also available as pandas frames."""

from __future__ import annotations

from fewround import TYPE_CHECKING

if TYPE_CHECKING:
    from typing import Any

    import pandas as pd


class Evaluation(dict[str, "Any"]):
    """The JSON object of an evaluation, as a dictionary."""

    @property
    def lift(self) -> pd.DataFrame:
        """Actual against expected in groups of equal exposure, by ascending predicted rate."""
        return create_frame(self["lift"], "label")

    @property
    def tables(self) -> dict[str, pd.DataFrame]:
        """Actual against expected by level or band, for each factor and numeric column."""
        return {table["name"]: create_frame(table["groups"], "label") for table in self["tables"]}

    @property
    def distribution(self) -> pd.DataFrame:
        """The totals by band of the change from the baseline."""
        return _create_cell_frame(self._get_impact()["distribution"], ["band"])

    @property
    def double_lift(self) -> pd.DataFrame:
        """The totals in groups of similar exposure, by ascending change from the baseline."""
        return _create_cell_frame(self._get_impact()["double_lift"], ["group"])

    @property
    def segments(self) -> dict[str, pd.DataFrame]:
        """The totals and the change from the baseline, with an index level for each axis."""
        tables = self._get_impact()["segments"]
        return {x["name"]: _create_cell_frame(x["groups"], x["axes"]) for x in tables}

    def _get_impact(self) -> Any:
        if "impact" not in self:
            raise AttributeError("The evaluation has no impact analysis; pass `baseline`.")
        return self["impact"]


class Comparison(dict[str, "Any"]):
    """The JSON object of a comparison of two fits, as a dictionary."""

    @property
    def coefficients(self) -> pd.DataFrame:
        """Each side's estimate and standard error, and the shift in standard errors."""
        rows = [
            {"name": row["name"], "shift": row["shift"]}
            | {
                f"{side}_{key}": (row[side] or {}).get(key)
                for side in ("first", "second")
                for key in ("estimate", "standard_error")
            }
            for row in self["coefficients"]
        ]
        return create_frame(rows, "name").astype(float)


class Description(dict[str, "Any"]):
    """The JSON object of a description of a dataset, as a dictionary."""

    @property
    def columns(self) -> pd.DataFrame:
        """Each column's type, null count and extremes."""
        return create_frame(self["columns"], "name")

    @property
    def tables(self) -> dict[str, pd.DataFrame]:
        """Rows, exposure, response and rate, with an index level for each axis of the table."""
        return {x["name"]: _create_cell_frame(x["cells"], x["axes"]) for x in self["tables"]}


class TermTests(dict[str, "Any"]):
    """The JSON object of the tests of dropped or added terms, as a dictionary."""

    @property
    def terms(self) -> pd.DataFrame:
        """Each term's deviance change, degrees of freedom and p-value."""
        return create_frame(self["terms"], "term")


def _create_cell_frame(cells: list[dict[str, Any]], axes: list[str]) -> pd.DataFrame:
    import pandas as pd

    frame = pd.DataFrame(cells)
    labels = pd.DataFrame(frame.pop("labels").tolist(), columns=axes)
    return frame.set_index([labels[axis] for axis in axes])


def create_frame(rows: list[dict[str, Any]], index: str) -> pd.DataFrame:
    import pandas as pd

    return pd.DataFrame(rows).set_index(index) if rows else pd.DataFrame()
