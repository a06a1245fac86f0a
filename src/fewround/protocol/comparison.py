"""The comparison of two fits, as `fewround compare --json` prints it."""

from typing import Any, Literal

from fewround.protocol.results import Label, MergedLevel, Record


class ComparedFit(Record, kw_only=True):
    job_id: str
    row_count: int
    deviance: float
    aic: float | None
    merged_levels: list[MergedLevel]
    dataset: str
    snapshot: str


class SettingChange(Record):
    first: Any
    second: Any


class DevianceTest(Record, kw_only=True):
    larger: Literal["first", "second"]
    deviance_change: float
    deviance_change_error_bound: float
    degrees_of_freedom: int
    dispersion: float
    statistic: float
    p_value: float


class ReferenceChange(Record):
    factor: str
    first: Label
    second: Label
    common: Label


class ContrastEstimate(Record):
    estimate: float
    standard_error: float | None


class CoefficientChange(Record):
    name: str
    first: ContrastEstimate | None  # None if that fit lacks the coefficient
    second: ContrastEstimate | None
    difference: float | None
    shift: float | None  # in standard errors of the first fit


class PathChange(Record, kw_only=True):
    """A block or a directory that differs."""

    first_path: str | None = None  # of a renamed block, which has no row counts
    path: str
    first_row_count: int | None = None
    second_row_count: int | None = None


class BlockComparison(Record, kw_only=True):
    added: list[PathChange]
    removed: list[PathChange]
    rewritten: list[PathChange]
    renamed: list[PathChange]
    unchanged_count: int

    def group_changes(self) -> dict[str, list[PathChange]]:
        return {x: getattr(self, x) for x in ("added", "removed", "rewritten", "renamed")}


class HoldoutComparison(Record, kw_only=True):
    score: str  # "deviance", or for a negative binomial "log-likelihood"
    first: float
    second: float
    is_comparable: bool  # both are of the same rows, by the same formula

    def describe_change(self) -> str:
        if not self.is_comparable:
            causes = "rows, response, weights, family or power"
            return f"The holdouts differ in {causes}, and are not comparable."
        return (
            f"The holdout {self.score} changes by {self.second - self.first:+z,.2f}, from"
            f" {self.first:,.2f} in the first fit to {self.second:,.2f} in the second."
        )


class FitComparison(Record, kw_only=True):
    first: ComparedFit
    second: ComparedFit
    model_changes: dict[str, SettingChange]
    deviance_test: DevianceTest | None
    references: list[ReferenceChange]
    coefficients: list[CoefficientChange]
    blocks: BlockComparison | None  # None if a compact manifest does not show the changes
    directories: list[PathChange]  # empty if a manifest is compact
    holdout: HoldoutComparison | None = None  # if both fits have one
