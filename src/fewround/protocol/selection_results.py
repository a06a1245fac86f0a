"""The results of `describe` and `terms` (docs/selection.md)."""

from typing import Literal

from fewround.protocol.results import Count, Label, Record, Result

TestCondition = Literal["strengths", "constraints"]  # what a test takes as known


class ColumnDescription(Record, kw_only=True):
    name: str
    type: str  # several, joined by " or ", if the files differ
    null_count: Count
    minimum: float | str | None  # a date or a timestamp is text
    maximum: float | str | None


class Cell(Record, kw_only=True):
    labels: list[Label]  # the level or band in each axis of its table
    row_count: Count
    exposure: float
    response: float | None
    rate: float | None
    responses: list[float | None] | None = None  # of each of the result's `response_names`
    rates: list[float | None] | None = None


class DescriptionTable(Record, kw_only=True):
    name: str
    axes: list[str]
    cells: list[Cell]  # those that have rows


class DescriptionResult(Result, kw_only=True, tag="describe"):
    where: str | None
    row_count: Count
    exposure: float
    response: float | None
    rate: float | None
    columns: list[ColumnDescription]  # of all rows of the snapshot
    tables: list[DescriptionTable]
    response_names: list[str] | None = None  # only if there are several; `response` is the first
    responses: list[float | None] | None = None
    rates: list[float | None] | None = None


class TermChange(Record, kw_only=True):
    term: str
    deviance_change: float  # not negative: the deviance without the term minus that with it
    degrees_of_freedom: Count
    p_value: float | None
    statistic: float | None  # `deviance_change` divided by the dispersion
    deviance_change_error_bound: float | None  # None for a score test, which only estimates it
    effective_degrees_of_freedom: float | None = None  # of a shrunk term
    adjusted_p_value: float | None = None  # in a screen of interactions, by Holm's method


class TermsResult(Result, kw_only=True, tag="terms"):
    fit_job_id: str
    test: Literal["deviance", "score"]  # of dropped terms, or of added ones
    row_count: Count
    dispersion: float
    terms: list[TermChange]
    untested_terms: list[str]  # see docs/selection.md
    conditions: list[TestCondition] | None = None
