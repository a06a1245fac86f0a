"""One replicate: each pilot on the same data, followed by the product's Newton rounds."""

import copy
import dataclasses
from functools import cached_property

import numpy as np
from msgspec import structs

from benchmarks.study.blocks import Cost
from benchmarks.study.classical import compute_averages
from benchmarks.study.datasets import create_dataset
from benchmarks.study.reference import fit_reference, has_finite_estimate
from fewround.errors import RefusalError
from fewround.passes.pilot.settings import Settings
from fewround.programs.newton.rounds import run_rounds
from fewround.programs.pilot.pilot import adapt_settings, find_pilot, fits_in_summary
from fewround.programs.pilot.sampling_interval import choose_sampling
from fewround.programs.pilot.summary import bind_objective

DEFAULTS = Settings()
TOLERANCES = (0.1, 0.01)
TIGHTEST_TOLERANCE = 1e-5
_PLAIN = structs.replace(DEFAULTS, compares_anchor=False, refinement_limit=0)
# The pilots that the product's own code computes, by name.
PRODUCT_PILOTS = {
    "default": DEFAULTS,
    **{f"pairs {order}": structs.replace(_PLAIN, order=order) for order in range(3)},
    "sample step": structs.replace(_PLAIN, order=0, has_local_fits=False),
    **{f"order {order}": structs.replace(DEFAULTS, order=order) for order in (0, 2)},
    **{f"ridge {ridge}": structs.replace(_PLAIN, ridge=ridge) for ridge in (0, 2, 32, 128)},
    **{
        f"interval {interval}": structs.replace(DEFAULTS, sampling_interval=interval)
        for interval in (1, 4, 16, 64, 256)
    },
    "no anchor preference": structs.replace(DEFAULTS, negligible_anchor_bias=0.0),
    "no refinement": structs.replace(DEFAULTS, refinement_limit=0),
}
AVERAGES = ("average", "coefficients 1", "coefficients 2")
COMPARED_PILOTS = (
    *AVERAGES,
    *(f"pairs {order}" for order in range(3)),
    *("sample step", "anchor", "intercept", "last night"),
)
TUNING_PILOTS = tuple(name for name in PRODUCT_PILOTS if name not in ("default", *COMPARED_PILOTS))


class Replicate:
    def __init__(self, dataset):
        self.dataset, self.driver = dataset, dataset.driver
        self.summary_cost = Cost()
        defaults = adapt_settings(DEFAULTS, dataset.design, None)
        self.objective, self.summary, self.doubts = self.bind_objective(defaults, self.summary_cost)
        self.initial_estimate = self.summary.compute_anchor(self.objective)
        self.default_pilot = self.run_pilot(self.summary, defaults, self.get_summary_cost())
        program = run_rounds(self.objective, self.default_pilot[1], TIGHTEST_TOLERANCE, self.doubts)
        start = self.driver.run_program(program).rounds[-1].coefficients
        self.pooled, self.errors = fit_reference(
            dataset, start, self.objective.has_estimated_dispersion
        )

    def get_summary_cost(self):
        return copy.deepcopy(self.summary_cost)

    def bind_objective(self, settings, cost):
        self.driver.discard_samples()
        sampling = choose_sampling(settings, self.driver.pooled.row_count)
        design, totals = self.dataset.design, self.driver.pooled.totals
        has_fits = fits_in_summary(design, sampling, settings)
        program = bind_objective(design, totals, sampling, settings if has_fits else None)
        return self.driver.run_program(program, cost)

    def run_pilot(self, summary, settings, cost):
        pilot = self.driver.run_program(find_pilot(self.objective, summary, settings), cost)
        local_pass_count = pilot.entry.evaluated_row_count / self.driver.pooled.row_count
        names = ("pairs", "sampling_interval", "local_fit_count", "unconverged_fit_count")
        details = {key: getattr(pilot.entry, key) for key in names}
        return (
            self.objective,
            pilot.estimate,
            cost,
            {"local_pass_count": local_pass_count} | details,
        )

    @cached_property
    def averages(self):
        return compute_averages(
            self.objective, self.summary.sampling, self.initial_estimate, self.driver.blocks
        )

    def create_pilot(self, name):
        """Return the objective, the pilot estimate, its cost and the details to record."""
        objective, cost = self.objective, self.get_summary_cost()
        if name == "default":
            return self.default_pilot
        if name in PRODUCT_PILOTS:
            cost, settings = Cost(), PRODUCT_PILOTS[name]
            return self.run_pilot(self.bind_objective(settings, cost)[1], settings, cost)
        if name in AVERAGES:
            order = AVERAGES.index(name)
            cost.exchange_counts["pilot"] += 1
            cost.byte_count += 2 * self.initial_estimate.nbytes
            details = {
                "local_pass_count": self.averages.pass_counts[order],
                "failure_rate": self.averages.failure_rates[order],
            }
            return objective, self.averages.estimates[order], cost, details
        if name == "anchor":
            return objective, self.initial_estimate, cost, {}
        if name == "intercept":
            return objective, objective.compute_null_estimate(), cost, {}
        assert name == "last night"
        program = run_rounds(objective, self.default_pilot[1], min(TOLERANCES))
        earlier = self.dataset.last_night.run_program(program).rounds[-1].coefficients
        return objective, np.linalg.solve(objective.transform, earlier), cost, {}

    def measure_drift(self, coefficients):
        return float(np.abs((coefficients - self.pooled) / self.errors).max())

    def measure_errors(self, coefficients):
        """Return the differences from the true parameters, in standard errors."""
        if self.dataset.truth is None:
            return None
        truth = [self.dataset.truth[name] for name in self.dataset.design.parameter_names]
        return np.round((coefficients - truth) / self.errors, 2).tolist()

    def measure_pilot(self, name):
        try:
            objective, estimate, cost, details = self.create_pilot(name)
        except RefusalError as error:  # last night's rows may have no finite estimate
            return {"pilot_refusal": error.reason.code}
        coefficients = objective.transform @ estimate
        record = details | {"drifts": [self.measure_drift(coefficients)]}
        record["errors"] = self.measure_errors(coefficients)
        try:
            coarse, fine, tight = (
                self.driver.run_program(
                    run_rounds(objective, estimate, tolerance, self.doubts), round_cost
                )
                for tolerance, round_cost in zip(
                    (*TOLERANCES, TIGHTEST_TOLERANCE), (None, cost, None), strict=True
                )
            )
        except RefusalError as error:
            return record | {"refusal": error.reason.code}
        record["drifts"] += [self.measure_drift(step.coefficients) for step in tight.rounds]
        errors = np.linalg.norm(fine.objective.transform @ fine.solution.covariance_root, axis=1)
        return record | {
            "bounds": [step.drift_bound for step in tight.rounds],
            "round_counts": [len(coarse.rounds), len(fine.rounds)],
            "standard_error_error": float(np.abs(errors / self.errors - 1).max()),
            "exchange_counts": dict(cost.exchange_counts),
            "read_count": cost.read_count,
            "byte_count": cost.byte_count,
        }


def run_replicate(setting, replicate_index, pilot_names):
    """Return a JSON record. It has "refusal" if the default fit is refused, and else "pilots"."""
    record = {"setting": dataclasses.asdict(setting), "replicate": replicate_index}
    dataset = create_dataset(setting, replicate_index)
    try:
        replicate = Replicate(dataset)
    except RefusalError as error:
        return record | {"refusal": error.reason.code, "is_finite": has_finite_estimate(dataset)}
    return record | {
        "pooled_errors": replicate.measure_errors(replicate.pooled),
        "pilots": {name: replicate.measure_pilot(name) for name in pilot_names},
    }
