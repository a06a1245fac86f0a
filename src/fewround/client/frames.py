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
        """Actual against expected by level or band, for each column and each "A:B" of `by`."""
        frames = {table["name"]: create_frame(table["groups"], "label") for table in self["tables"]}
        pairs = self.get("two_way_tables", ())
        return frames | {x["name"]: _create_cell_frame(x["cells"], x["axes"]) for x in pairs}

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
        """Rows, exposure, response and rate, with an index level for each axis of the table.

        Several responses have the columns `response_NAME` and `rate_NAME`.
        """
        frames = {x["name"]: _create_cell_frame(x["cells"], x["axes"]) for x in self["tables"]}
        for frame in frames.values() if "response_names" in self else ():
            values = {key: frame.pop(f"{key}s").tolist() for key in ("response", "rate")}
            del frame["response"], frame["rate"]
            for index, name in enumerate(self["response_names"]):
                for key, rows in values.items():
                    frame[f"{key}_{name}"] = [row[index] for row in rows]
        return frames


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
