"""The cases of features.py, by group."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass, field, replace

import numpy as np
import pyarrow.compute as pc
from jobs import checks
from jobs.checks import create_fold_check, create_log_moments, create_pooled_check
from jobs.data import NUMERIC_COLUMNS, Data, add_integer_columns, add_numeric_columns
from jobs.glum_runs import UNITS, time_path, time_penalty, time_splines
from support import shuffle_terms

from fewround.synthetic.portfolio import COVARIATES, FACTORS, MAIN_FORMULA, TERRITORY_FORMULA

EXPOSURE = {"exposure": "exposure"}
RIGHT_SIDE = MAIN_FORMULA.partition(" ~ ")[2]
EVENT_FORMULA = f"I(claim_count > 0) ~ {RIGHT_SIDE}"
FACTOR_TERMS = [f"C({factor.name})" for factor in FACTORS]
LARGE_DATA = Data(20_000_000)


@dataclass(frozen=True)
class Case:
    formula: str = MAIN_FORMULA
    model: dict = field(default_factory=EXPOSURE.copy)  # options of `fit`
    data: Data = field(default_factory=Data)
    check_results: Callable = field(default_factory=create_pooled_check)
    kind: str = "fit"  # of the timed job; `evaluate`, `recompute` and `terms` read the model's fit
    job_options: dict = field(default_factory=dict)  # of a job that is not a fit
    is_timed_cold: bool = True
    time_glum: Callable | None = None

    def create_options(self, generator):
        """Return the options of the timed job. A fit has its terms in a new order each time."""
        if self.kind != "fit":
            return self.job_options
        return {"formula": shuffle_terms(self.formula, generator), **self.model}


def create_family_case(response, compute_moments, has_dispersion=True, row_filter=None, **model):
    pooled = {"response": response, "exposure": model.get("exposure"), "row_filter": row_filter}
    check = create_pooled_check(
        compute_moments=compute_moments, has_dispersion=has_dispersion, **pooled
    )
    formula = EVENT_FORMULA if response == "has_claim" else f"{response} ~ {RIGHT_SIDE}"
    return Case(formula, model, check_results=check)


def create_model_case(formula=MAIN_FORMULA, model=EXPOSURE, **fields):
    """Return a case of model development: 20 million loaded rows, checked by recomputation."""
    defaults = {"data": LARGE_DATA, "check_results": checks.recompute_fits, "is_timed_cold": False}
    return Case(formula, model, **defaults | fields)


def create_penalty_case(l1_ratio):
    model = EXPOSURE | {"alpha": 1e-5, "l1_ratio": l1_ratio}
    return create_model_case(model=model, time_glum=time_penalty)


def create_spline_case(age_term, mileage_term, **fields):
    formula = MAIN_FORMULA.replace("vehicle_age", age_term).replace("annual_mileage", mileage_term)
    data = replace(LARGE_DATA, transform_table=add_integer_columns)
    return create_model_case(formula, data=data, **fields)


def create_description_case(*tables, response="claim_count"):
    options = {"by": list(tables), "response": response, **EXPOSURE} if tables else {}
    check = checks.check_descriptions
    return create_model_case(kind="describe", job_options=options, check_results=check)


def create_credibility_formula(has_interaction):
    """Give the two factors with the most levels an estimated credibility."""
    formula, terms = MAIN_FORMULA, []
    for factor in sorted(FACTORS, key=lambda factor: -len(factor.effects))[:2]:
        terms.append(f"C({factor.name}, credibility=auto)")
        formula = formula.replace(f"C({factor.name})", terms[-1])
    return f"{formula} + {':'.join(terms)}" if has_interaction else formula


GAMMA_MOMENTS = create_log_moments(np.square)
MONOTONIC_TERM = f"increasing(bs({COVARIATES[0].name}, df=8))"
SCALED_TERMS = [*FACTOR_TERMS, *(f"I({name} / {unit})" for name, unit in UNITS.items())]
ADDED_TERMS = [
    *(f"I({name} ** 2)" for name in UNITS),
    *(f"{term}:vehicle_age" for term in FACTOR_TERMS[-4:]),
    *map(":".join, itertools.islice(itertools.combinations(FACTOR_TERMS[-6:], 2), 12)),
]
CONSTRAINED_FORMULA = (
    MAIN_FORMULA.replace(COVARIATES[0].name, MONOTONIC_TERM)
    .replace(FACTOR_TERMS[0], f"C({FACTORS[0].name}, credibility=500)")
    .replace(FACTOR_TERMS[1], f"bounded({FACTOR_TERMS[1]}, lower=-0.1, upper=0.1)")
)
TWO_WAY_FIELDS = {
    "kind": "evaluate",
    "job_options": {"by": [f"{FACTORS[0].name}:{factor.name}" for factor in FACTORS[1:4]]},
    "check_results": checks.check_two_way_tables,
}

GROUPS = {
    "families": {
        "poisson": Case(),
        "gaussian": create_family_case("claim_amount", lambda x: (x, 1.0, 1.0), family="gaussian"),
        "binomial": create_family_case(
            "has_claim", checks.compute_logit_moments, False, family="binomial"
        ),
        # The only column that is positive in every row, so that the pass covers all rows.
        "gamma": create_family_case("exposure", GAMMA_MOMENTS, family="gamma"),
        "tweedie": create_family_case(
            "claim_amount",
            create_log_moments(lambda mean: mean**1.5),
            family="tweedie",
            power=1.5,
            **EXPOSURE,
        ),
        "negative_binomial": create_family_case(
            "claim_count",
            create_log_moments(lambda mean: mean + mean**2 / 2),
            False,
            family="negative_binomial",
            shape=2.0,
            **EXPOSURE,
        ),
        "severity": create_family_case(
            "claim_amount",
            GAMMA_MOMENTS,
            row_filter=pc.field("claim_count") == 1,
            family="gamma",
            where="claim_count == 1",
        ),
        "where": Case(
            model=EXPOSURE | {"where": "credit_score < 575"},
            check_results=create_pooled_check(row_filter=pc.field("credit_score") < 575),
        ),
    },
    "layouts": {
        "500_parameters": Case(
            TERRITORY_FORMULA,
            data=Data(synth={"territory": True}),
            check_results=create_pooled_check(500),
        ),
        "40_numeric": Case(
            f"claim_count ~ C(region) + {' + '.join(NUMERIC_COLUMNS)}",
            data=Data(transform_table=add_numeric_columns),
            check_results=create_pooled_check(52),
        ),
        "sorted": Case(data=Data(synth={"layout": "sorted"})),
        "region": Case(data=Data(synth={"layout": "region"})),
        "hive": Case(data=Data(synth={"layout": "hive"})),
        "policy_months": Case(data=Data(synth={"layout": "policy-months"})),
        "monthly": Case(data=Data(synth={"layout": "monthly"})),
        "skewed": Case(data=Data(synth={"size_skew": 1})),
        "4000_files": Case(data=Data(file_count=4000)),
        "small_row_groups": Case(data=Data(writer={"row_group_size": 10_000})),
        "no_dictionaries": Case(data=Data(writer={"use_dictionary": False})),
        "gzip": Case(data=Data(writer={"compression": "gzip", "compression_level": 6})),
    },
    "review": {
        "evaluate": Case(
            kind="evaluate", check_results=checks.check_evaluations, is_timed_cold=False
        ),
        "recompute": Case(
            kind="recompute", check_results=checks.check_recomputations, is_timed_cold=False
        ),
    },
    "penalties": {
        "plain": create_model_case(),
        "ridge": create_penalty_case(0),
        "elastic_net": create_penalty_case(0.5),
        "lasso": create_penalty_case(1),
        "credibility": create_model_case(create_credibility_formula(False)),
        "credibility_interaction": create_model_case(create_credibility_formula(True)),
        "monotonic": create_model_case(MAIN_FORMULA.replace(COVARIATES[0].name, MONOTONIC_TERM)),
    },
    "splines": {
        "no_spline": create_spline_case("vehicle_age", "annual_mileage"),
        "integer_splines": create_spline_case(
            "bs(whole_age, df=6)", "bs(whole_mileage, df=6)", time_glum=time_splines
        ),
        "wide_integer_splines": create_spline_case(
            "bs(whole_age, df=8)", "bs(whole_mileage, df=16)"
        ),
        "natural_splines": create_spline_case("cr(whole_age, df=6)", "cr(whole_mileage, df=6)"),
        "float_splines": create_spline_case(
            "bs(vehicle_age, df=6)", "bs(annual_mileage, df=6)", time_glum=time_splines
        ),
        "wide_float_splines": create_spline_case(
            "bs(vehicle_age, df=15)", "bs(annual_mileage, df=15)"
        ),
    },
    "selection": {
        "plain": create_model_case(),
        "schema": create_description_case(),
        "one_way_tables": create_description_case(*FACTOR_TERMS, *UNITS),
        "two_way_table": create_description_case("region:vehicle_age"),
        "holdout": create_model_case(
            model=EXPOSURE | {"holdout": "hash(policy_id) % 5 == 0"},
            check_results=checks.check_holdouts,
        ),
        "dropped_terms": create_model_case(kind="terms", check_results=checks.check_terms),
        "added_terms": create_model_case(
            kind="terms", job_options={"add": ADDED_TERMS}, check_results=checks.check_terms
        ),
        "folds": create_model_case(
            model=EXPOSURE | {"folds": 5, "fold_by": "policy_id"},
            check_results=create_fold_check("hash(policy_id, seed=1009) % 5"),
        ),
        "lasso_path": create_model_case(
            f"I(claim_count / exposure) ~ {' + '.join(SCALED_TERMS)}",
            dict(weights="exposure", alpha="auto", l1_ratio=1, folds=5, fold_by="policy_id % 5"),  # noqa: C408
            check_results=create_fold_check("policy_id % 5"),
            time_glum=time_path,
        ),
    },
    "inference": {
        "plain": create_model_case(),
        "robust": create_model_case(model=EXPOSURE | {"covariance": "robust"}),
        "cluster": create_model_case(model=EXPOSURE | {"cluster": "policy_id"}),
        **{
            link: create_model_case(EVENT_FORMULA, {"family": "binomial", "link": link})
            for link in ("logit", "probit", "cloglog")
        },
        # Multiplying the counts makes them overdispersed, so that the shape has a finite estimate.
        "shape": create_model_case(
            f"I(2 * claim_count) ~ {RIGHT_SIDE}",
            EXPOSURE | {"family": "negative_binomial", "shape": "auto"},
        ),
    },
    "filing": {
        "plain": create_model_case(),
        "constrained": create_model_case(CONSTRAINED_FORMULA),
        "constrained_terms": create_model_case(
            CONSTRAINED_FORMULA, kind="terms", check_results=checks.check_terms
        ),
        "interactions": create_model_case(
            kind="terms",
            job_options={"interactions": True},
            check_results=checks.check_interactions,
        ),
        **{
            name: create_model_case(
                f"claim_amount ~ {RIGHT_SIDE}", EXPOSURE | {"family": "tweedie", "power": power}
            )
            for name, power in (("given_power", 1.5), ("power", "auto"))
        },
        "one_way_evaluation": create_model_case(
            kind="evaluate", check_results=checks.check_evaluations
        ),
        "two_way_evaluation": create_model_case(**TWO_WAY_FIELDS),
        "auc": create_model_case(EVENT_FORMULA, {"family": "binomial"}, **TWO_WAY_FIELDS),
        "one_way_tables": create_description_case(*FACTOR_TERMS, *UNITS),
        "three_responses": create_description_case(
            *FACTOR_TERMS, *UNITS, response=["claim_count", "claim_amount", "claim_count > 0"]
        ),
    },
}
CASES = {name: case for group in GROUPS.values() for name, case in group.items()}
