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
        import pandas as pd

        frames = {}
        for table in self["tables"]:
            frame = pd.DataFrame(table["cells"])
            labels = pd.DataFrame(frame.pop("labels").tolist(), columns=table["axes"])
            frames[table["name"]] = frame.set_index([labels[axis] for axis in table["axes"]])
        return frames


class TermTests(dict[str, "Any"]):
    """The JSON object of the tests of dropped or added terms, as a dictionary."""

    @property
    def terms(self) -> pd.DataFrame:
        """Each term's deviance change, degrees of freedom and p-value."""
        return create_frame(self["terms"], "term")


def create_frame(rows: list[dict[str, Any]], index: str) -> pd.DataFrame:
    import pandas as pd

    return pd.DataFrame(rows).set_index(index) if rows else pd.DataFrame()
