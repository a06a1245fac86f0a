"""Random models, with monthly rows that are invalid wherever the model does not read them.

Each input has its text for the product, and a NumPy function of the clean rows for the reference.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

POLICY_COUNT = 2500
SPARSE_NAMES = frozenset(
    {"cancelled", "cancel_day", "manual_exposure", "manual_weight", "manual_count", "rebate"}
    | {"claims", "has_claim", "amount", "cents", "paid"}
)


class Role(NamedTuple):
    text: str | None
    evaluate: Callable


class Exclusion(NamedTuple):
    where: str | None
    select: Callable
    weight: str | None = None
    has_zero_exposure: bool = False


EXCLUSIONS = [
    Exclusion(None, lambda rows: rows.age > 0),
    Exclusion("cancelled == 0", lambda rows: rows.cancelled == 0),
    Exclusion("cancelled == 0", lambda rows: rows.cancelled == 0),
    Exclusion("isnull(cancel_day)", lambda rows: rows.cancelled == 0),
    Exclusion("not is_void", lambda rows: rows.cancelled == 0),
    Exclusion(None, lambda rows: rows.cancelled == 0, weight="(1 - cancelled)"),
    Exclusion(None, lambda rows: rows.cancelled == 0, has_zero_exposure=True),
    Exclusion("amount < 400", lambda rows: rows.amount < 400),
    Exclusion("grade >= 1", lambda rows: rows.grade >= 1),
    Exclusion("month != 1", lambda rows: rows.month != 1),
    Exclusion("month == 0 or cancelled == 0", lambda rows: rows.month * rows.cancelled == 0),
]
EXPOSURES = [
    Role(None, lambda rows: 1.0),
    Role("exposure", lambda rows: rows.exposure),
    Role("exposure", lambda rows: rows.exposure),
    Role("exposure * share", lambda rows: rows.exposure * rows.share),
    Role(
        "fillna(manual_exposure, exposure)", lambda rows: rows.manual_exposure.fillna(rows.exposure)
    ),
    Role("exposure * exp(0.155 * year)", lambda rows: rows.exposure * np.exp(0.155 * rows.year)),
    Role("exposure * exp(-0.2 * year)", lambda rows: rows.exposure * np.exp(-0.2 * rows.year)),
]
OFFSETS = [
    *[Role(None, lambda rows: 0.0)] * 5,
    Role("rebate", lambda rows: rows.rebate),
    Role("log(share)", lambda rows: np.log(rows.share)),
    Role("-0.31 * year", lambda rows: -0.31 * rows.year),
    Role("-0.15 * year", lambda rows: -0.15 * rows.year),
    Role("0.3 * year + log(share)", lambda rows: 0.3 * rows.year + np.log(rows.share)),
    Role("-0.31 * build_year", lambda rows: -0.31 * rows.build_year),
    Role("0.16 * build_year", lambda rows: 0.16 * rows.build_year),
]
WEIGHTS = [
    *[Role(None, lambda rows: 1.0)] * 3,
    Role("share", lambda rows: rows.share),
    Role("exposure", lambda rows: rows.exposure),
    Role("fillna(manual_weight, share)", lambda rows: rows.manual_weight.fillna(rows.share)),
]
CLAIMS, AMOUNT = Role("claims", lambda rows: rows.claims), Role("amount", lambda rows: rows.amount)
HAS_CLAIM = Role("has_claim", lambda rows: rows.has_claim)
# The options, the response, and the further condition that it needs.
RESPONSES = [
    *[({}, CLAIMS, None)] * 4,
    ({"covariance": "robust"}, CLAIMS, None),
    ({"covariance": "robust"}, CLAIMS, None),
    ({}, Role("fillna(manual_count, visits)", lambda r: r.manual_count.fillna(r.visits)), None),
    ({}, Role("visits", lambda rows: rows.visits), None),
    ({"family": "negative_binomial", "shape": 2.0}, CLAIMS, None),
    ({"family": "tweedie", "power": 1.5}, AMOUNT, None),
    ({"family": "tweedie", "power": 1.3, "covariance": "robust"}, AMOUNT, None),
    ({"family": "binomial"}, HAS_CLAIM, None),
    ({"family": "gamma"}, Role("premium", lambda rows: rows.premium), None),
    ({"family": "gaussian"}, AMOUNT, None),
    (
        {"family": "gamma"},
        Role("I(cents / claims)", lambda rows: rows.cents / rows.claims),
        Role("claims > 0 and cents > 0", lambda rows: rows.cents > 0),
    ),
    (
        {"family": "gaussian"},
        Role("paid", lambda rows: rows.paid),
        Role("is_settled", lambda rows: rows.is_settled),
    ),
]
LOWEST = np.finfo(np.float64).min
MISSING_TERM = "C(channel, missing='web')"
TERMS = [
    "C(region)",
    "C(region) + C(fuel)",
    "C(fuel) * age",
    MISSING_TERM,
    "C(year)",
    "month",
    "age + I(age ** 2)",
    "cut(age, [17, 30, 50, 99])",
    "log(mileage)",
    "sqrt(mileage)",
    "poly(mileage, 3)",
    "I(1 / log(doors * mileage / 2))",
    "cr(slope, df=4)",
    "poly(slope, 5)",
    "bs(log(value), df=7, degree=1)",
    "bs(log(value), df=4, degree=0)",
    "bs(log(value), df=4)",
    "I(rebate < 0)",
]
# What a row may have in each column that the model does not read in that row.
_NUMBER_FAULTS = [None, None, None, np.nan, 0.0, -1.0, np.inf, 1e6, LOWEST, LOWEST]
FAULTS = {
    **dict.fromkeys(["mileage", "slope", "value", "share", "exposure", "premium"], _NUMBER_FAULTS),
    **dict.fromkeys(["age", "visits", "build_year"], (None, None, -1, 9999)),
    **dict.fromkeys(["region", "fuel"], (None, "unknown")),
}


@dataclass(frozen=True)
class Case:
    options: dict  # of `ModelSpecification`
    terms: str
    tables: list[pa.Table]  # by month
    rows: pd.DataFrame  # those that the model reads, with its roles in the columns `reference_*`


def draw_case(seed, terms=None, faults=None, **choices):
    """The other arguments replace draws. `choices` has items of the lists above, or their texts."""
    generator = np.random.default_rng(seed)

    def choose(name, items):
        if name in choices:
            items = [item for item in items if choices[name] in (item, item[0])]
        return items[generator.integers(len(items))]

    settings, response, condition = choose("response", RESPONSES)
    exclusion, exposure = choose("where", EXCLUSIONS), choose("exposure", EXPOSURES)
    offset, weights = choose("offset", OFFSETS), choose("weights", WEIGHTS)
    if settings.get("family") in ("gaussian", "binomial"):
        exposure = EXPOSURES[0]
    if "exp(" in (exposure.text or "") and "year" in (offset.text or ""):
        offset = OFFSETS[0]  # together they would exceed the range of float64
    if exclusion.has_zero_exposure and exposure.text != "exposure":
        exclusion = EXCLUSIONS[1]
    terms = terms or _draw_terms(generator)
    rows = _create_rows(generator, may_merge=not choices)
    is_read = exclusion.select(rows) & (condition.evaluate(rows) if condition else True)
    clean = rows[is_read]
    roles = {"response": response, "exposure": exposure, "offset": offset, "weights": weights}
    clean = clean.assign(**{f"reference_{name}": x.evaluate(clean) for name, x in roles.items()})
    options = settings | {
        "formula": f"{response.text} ~ {terms}",
        "exposure": exposure.text,
        "offset": offset.text,
        "weights": " * ".join(filter(None, [weights.text, exclusion.weight])) or None,
        "where": " and ".join(
            f"({x})" for x in (exclusion.where, condition and condition.text) if x
        )
        or None,
    }
    columns = {name: pa.array(rows[name]) for name in rows}
    _add_faults(generator, columns, rows, ~is_read.to_numpy(), options, exclusion, faults)
    table = pa.table(columns)
    tables = [table.filter(pa.array(rows.month == month)) for month in rows.month.unique()]
    return Case(options, terms, tables, clean)


def _draw_terms(generator):
    """Return terms that read different columns, so that few models are aliased."""
    groups = [("region", "fuel", "age"), ("year", "month"), ("mileage",), ("slope",), ("value",)]
    terms = []
    for term in generator.permutation(TERMS)[: generator.integers(1, 5)]:
        shared = [names for names in groups if any(name in term for name in names)]
        if not any(name in other for names in shared for name in names for other in terms):
            terms.append(str(term))
    return "0 + " * ("C(year)" in terms and generator.random() < 0.5) + " + ".join(terms)


def _create_rows(generator, may_merge):
    count, month_count = POLICY_COUNT, int(generator.integers(3, 7))
    policies = pd.DataFrame(
        {
            "region": generator.choice(list("abcd"), count),
            "fuel": generator.choice(["diesel", "petrol"], count),
            "channel": generator.choice(["agent", "web", None], count),
            "age": generator.integers(18, 80, count),
            "grade": (generator.random(count) > 0.05) * generator.integers(1, 4, count),
            "doors": generator.choice([0, 3, 5], count, p=[0.2, 0.4, 0.4]),
            "build_year": generator.integers(2019, 2023, count),
            "slope": generator.integers(0, 200, count) / 10,
            "share": generator.uniform(0.5, 1.5, count),
            "is_settled": generator.random(count) < 0.04,
        }
    )
    rows = pd.concat([policies.assign(month=month) for month in range(month_count)])
    rows = rows.reset_index(drop=True).assign(
        year=lambda rows: 2020 + rows.month.clip(upper=3) // 2
    )
    # Values that change every month get no dictionary, and those that do not let the rows merge.
    size = count if generator.random() < 0.4 and may_merge else len(rows)
    tied_value = (
        generator.integers(8_000, 14_000) if may_merge and generator.random() < 0.5 else 1e4
    )
    values = np.where(generator.random(size) < 0.3, tied_value, generator.lognormal(9.3, 0.6, size))
    rows["value"], rows["mileage"], rows["score"] = (
        np.resize(item, len(rows))
        for item in (values, generator.uniform(1, 30, size), generator.normal(size=size))
    )

    def draw_rare(values, default=np.nan):
        return np.where(generator.random(len(rows)) < 0.03, values, default)

    exposure = generator.choice([1.0, 0.5, 0.25], len(rows), p=[0.9, 0.05, 0.05]) / 12
    claims = generator.poisson(0.55 * exposure * np.exp(0.2 * (rows.fuel == "diesel")))
    amount = claims * generator.gamma(2.0, 100.0, len(rows))
    cancelled = draw_rare(1, 0)
    return rows.assign(
        exposure=exposure,
        claims=claims,
        has_claim=(claims > 0).astype(int),
        amount=amount,
        cents=(amount.round(-2) * 100).astype(np.uint64),
        paid=np.where(rows.is_settled, generator.normal(3, 20, len(rows)), np.nan),
        visits=generator.poisson(0.8, len(rows)),
        premium=generator.gamma(3.0, 1.0, len(rows)),
        cancelled=cancelled,
        is_void=cancelled > 0,
        cancel_day=np.where(cancelled, generator.integers(1, 29, len(rows)), np.nan),
        rebate=draw_rare(-0.2, 0.0),
        manual_exposure=draw_rare(generator.uniform(0.05, 0.1, len(rows))),
        manual_weight=draw_rare(2.0),
        manual_count=draw_rare(generator.poisson(2, len(rows))),
    )


def _add_faults(generator, columns, rows, is_excluded, options, exclusion, faults):
    def replace_values(name, is_replaced, value):
        mask, column = pa.array(np.asarray(is_replaced)), columns[name]
        columns[name] = pc.if_else(mask, pa.scalar(value, column.type), column)

    for name, value in (faults or {}).items():
        replace_values(name, is_excluded, value)
    share = 0 if faults else generator.choice([0, 0.15, 0.5, 1])
    for name, values in FAULTS.items():
        # A weight of zero times an invalid factor is not zero.
        is_factor = exclusion.where is None and name in (options["weights"] or "")
        if generator.random() < share and not is_factor:
            replace_values(name, is_excluded, values[generator.integers(len(values))])
    if exclusion.has_zero_exposure:
        for name in ("exposure", "claims", "amount", "visits", "has_claim", "cents", "premium"):
            replace_values(name, rows.cancelled > 0, 0)
        replace_values("manual_count", rows.cancelled > 0, None)
    text = " ".join(str(item) for item in options.values())
    for manual, name in (
        ("manual_exposure", "exposure"),
        ("manual_weight", "share"),
        (
            "manual_count",
            "visits",
        ),
    ):
        if text.replace(manual, "").count(name) == 1 and f"fillna({manual}" in text:
            replace_values(name, rows[manual].notna(), None)
    for value in generator.choice([np.nan, np.nan, np.inf, -np.inf, 1e308], generator.integers(3)):
        replace_values("score", np.arange(len(rows)) == generator.integers(len(rows)), value)
