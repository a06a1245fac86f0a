"""The part of an evaluation that compares its predictions with a baseline (docs/impact.md).

A change is a prediction divided by its baseline, minus 1. Totals include the weights.
"""

from typing import Literal

from msgspec import Struct

BaselineUnit = Literal["row", "weight", "exposure"]


class _Record(Struct, omit_defaults=True, gc=False):
    """Like `results.Record`, whose module imports this one."""


class ImpactGroup(_Record, kw_only=True):
    labels: list[str | int | float | bool | None]  # one for each axis of its table
    row_count: int
    exposure: float
    actual: float
    expected: float
    baseline: float
    change: float  # of the totals
    lower: float | None = None  # the least change of a band or of a double lift group
    capped: float | None = None  # with a cap, the total of the capped predictions
    capped_exposure: float | None = None  # that of the rows whose prediction the cap changes


class SegmentTable(_Record, kw_only=True):
    name: str
    axes: list[str]
    is_requested: bool  # by `by`
    groups: list[ImpactGroup]


class ChangeQuantile(_Record, kw_only=True):
    share: float  # of the exposure
    change: float
    error_bound: float


class CapSide(_Record, kw_only=True):
    """The rows whose change is beyond one limit of a cap."""

    row_count: int
    exposure: float
    adjustment: float  # their capped total minus their expected total


class CapEffect(_Record, kw_only=True):
    share: float
    increases: CapSide
    decreases: CapSide
    capped: float
    change: float  # of `capped` against the baseline
    off_balance_factor: float  # times the capped predictions, it restores the expected total
    # Times the predictions before the cap, it restores that total. None if no factor can.
    balancing_factor: float | None
    balancing_factor_error_bound: float | None


class Impact(_Record, kw_only=True):
    baseline_job_id: str | None = None
    baseline_severity_job_id: str | None = None
    baseline_column: str | None = None  # instead of `baseline_job_id`; it may be an expression
    baseline_unit: BaselineUnit
    baseline_divisor: str | None = None  # the expression of that unit, unless it is the row
    # Of a baseline fit: whether its `where` and `holdout` exclude all evaluated rows.
    is_baseline_held_out: bool | None = None
    rebase_factor: float | None = None  # every figure of the baseline includes it
    baseline: float
    change: float
    minimum_change: float
    maximum_change: float
    baseline_deviance: float | None  # in the family of the evaluated fit
    baseline_gini: float | None
    baseline_gini_error_bound: float | None
    quantiles: list[ChangeQuantile]
    distribution: list[ImpactGroup]
    double_lift: list[ImpactGroup]
    segments: list[SegmentTable]
    cap: CapEffect | None = None
