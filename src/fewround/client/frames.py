"""Result documents whose lists are also available as pandas frames."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    import pandas as pd


class Evaluation(dict[str, Any]):
    """The JSON object of an evaluation, as a dictionary."""

    @property
    def lift(self) -> pd.DataFrame:
        """Actual against expected in groups of equal exposure, by ascending predicted rate."""
        return create_frame(self["lift"], "label")

    @property
    def tables(self) -> dict[str, pd.DataFrame]:
        """Actual against expected by level or band, for each factor and numeric column."""
        return {table["name"]: create_frame(table["groups"], "label") for table in self["tables"]}


class Comparison(dict[str, Any]):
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


def create_frame(rows: list[dict[str, Any]], index: str) -> pd.DataFrame:
    import pandas as pd

    return pd.DataFrame(rows).set_index(index) if rows else pd.DataFrame()
