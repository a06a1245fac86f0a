"""The response distributions. Each pair of a family and a link is one entry in `FAMILIES`."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from fewround.errors import RefusalError, suggest_match
from fewround.model.families import binomial_links, row_functions, saturated
from fewround.model.families.links import LINKS
from fewround.model.families.row_math import RowTerms
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.specification import ModelSpecification


@dataclass(frozen=True, slots=True, kw_only=True)
class Family:
    """A distribution with its link. Its loss satisfies |f'''| <= `curvature_rate` * f''.

    With a `rate_function`, that rate is only typical: a proof needs `bound_curvature_rate`.
    """

    name: str
    link: str  # a key of `LINKS`
    row_function: Callable[[Any, Any, Any, float], RowTerms]
    saturated_function: Callable[[FloatArray, Any, float, float], Any]
    domain: str  # completes "The response must be ..."
    minimum: float = 0.0
    maximum: float = math.inf
    # The limits of the domain that a response may equal. Only rows at a boundary can be separated:
    # their loss falls without a minimum as the predictor goes to -inf (lower) or +inf (upper).
    lower_boundary: float | None = None
    upper_boundary: float | None = None
    has_fixed_dispersion: bool = False  # standard errors use 1, not the Pearson estimate
    has_dispersion_parameter: bool = False  # the likelihood depends on the dispersion
    is_canonical: bool = False  # the observed information is the expected information
    curvature_rate: float = 1.0
    rate_function: Callable[[float, float], float] | None = None  # of a range of predictors
    offset_range: tuple[float, float] = (-math.inf, math.inf)  # covers offset + log(exposure)
    parameter_name: Literal["power", "shape"] | None = None
    parameter_range: tuple[float, float] = (0.0, math.inf)  # an open interval
    parameter: float = 0.0

    def evaluate_rows(self, response: Any, predictor: Any, exposure: Any = 1.0) -> RowTerms:
        """Return the score, observed and expected information, deviance and Pearson term."""
        return self.row_function(response, predictor, exposure, self.parameter)

    def find_valid_responses(self, response: NDArray[Any]) -> NDArray[np.bool_]:
        """Return which responses are in the domain, an interval. NaN and infinities are not."""
        is_valid: NDArray[np.bool_] = (response > self.minimum) & (response < self.maximum)
        for boundary in (self.lower_boundary, self.upper_boundary):
            if boundary is not None:
                is_valid |= response == boundary
        return is_valid

    def compute_mean(self, predictor: Any) -> Any:
        """Apply the inverse link to a predictor that includes the offset and log(exposure)."""
        return LINKS[self.link].invert(predictor)

    def compute_variance(self, mean: FloatArray) -> FloatArray:
        """Return the variance of a response of unit weight, at a dispersion of 1."""
        match self.name:
            case "binomial":
                return mean * (1 - mean)
            case "negative_binomial":
                return mean + mean * mean / self.parameter
        return mean ** {"gaussian": 0, "poisson": 1, "gamma": 2}.get(self.name, self.parameter)

    def apply_link(self, mean: Any) -> Any:
        return LINKS[self.link].apply(mean)


_BINOMIAL = Family(
    name="binomial",
    link="logit",
    row_function=row_functions.evaluate_binomial,
    saturated_function=saturated.compute_binomial_likelihood,
    domain="between 0 and 1",
    maximum=1.0,
    lower_boundary=0.0,
    upper_boundary=1.0,
    has_fixed_dispersion=True,
    is_canonical=True,
)
FAMILIES = (
    Family(
        name="poisson",
        link="log",
        row_function=row_functions.evaluate_poisson,
        saturated_function=saturated.compute_poisson_likelihood,
        domain="zero or positive",
        lower_boundary=0.0,
        has_fixed_dispersion=True,
        is_canonical=True,
    ),
    _BINOMIAL,
    replace(
        _BINOMIAL,
        link="probit",
        row_function=binomial_links.evaluate_probit,
        rate_function=binomial_links.bound_probit_rate,
        is_canonical=False,
    ),
    replace(
        _BINOMIAL,
        link="cloglog",
        row_function=binomial_links.evaluate_cloglog,
        rate_function=binomial_links.bound_cloglog_rate,
        is_canonical=False,
    ),
    Family(
        name="gamma",
        link="log",
        row_function=row_functions.evaluate_gamma,
        saturated_function=saturated.compute_gamma_likelihood,
        domain="positive",
        has_dispersion_parameter=True,
    ),
    Family(
        name="tweedie",
        link="log",
        row_function=row_functions.evaluate_tweedie,
        saturated_function=saturated.compute_tweedie_likelihood,
        domain="zero or positive",
        lower_boundary=0.0,
        has_dispersion_parameter=True,
        parameter_name="power",
        parameter_range=(1.0, 2.0),
    ),
    Family(
        name="gaussian",
        link="identity",
        row_function=row_functions.evaluate_gaussian,
        saturated_function=saturated.compute_gaussian_likelihood,
        domain="finite",
        minimum=-math.inf,
        has_dispersion_parameter=True,
        is_canonical=True,
        curvature_rate=0.0,
    ),
    Family(
        name="negative_binomial",
        link="log",
        row_function=row_functions.evaluate_negative_binomial,
        saturated_function=saturated.compute_negative_binomial_likelihood,
        domain="zero or positive",
        lower_boundary=0.0,
        has_fixed_dispersion=True,
        parameter_name="shape",
    ),
)
# A family's first entry has its default link.
FAMILIES_BY_NAME = {
    family.name: next(first for first in FAMILIES if first.name == family.name)
    for family in FAMILIES
}
_INITIAL_PARAMETERS = {"power": 1.5, "shape": 1.0}  # for "auto", until a fit has replaced it


def get_family(specification: ModelSpecification) -> Family:
    """Return the family of a model, or refuse its family, link, power, shape or exposure."""
    name = specification.family
    family = FAMILIES_BY_NAME.get(name)
    if family is None:
        hint = suggest_match(name, FAMILIES_BY_NAME)
        if name.lower().startswith("quasi"):
            hint = " For quasi-likelihood errors, set the dispersion to 'pearson'."
        raise RefusalError(
            "invalid_model",
            f"Unknown family {name!r}.{hint} The families are {', '.join(FAMILIES_BY_NAME)}.",
            ["family"],
        )
    if specification.link not in (None, family.link):
        by_link = {item.link: item for item in FAMILIES if item.name == name}
        if specification.link not in by_link:
            raise RefusalError(
                "invalid_model",
                f"The {name} family has the {' or '.join(by_link)} link, not"
                f" {specification.link!r}. Omit the link, or choose another family.",
                ["link"],
            )
        family = by_link[specification.link]
    if specification.dispersion is not None:
        family = replace(family, has_fixed_dispersion=specification.dispersion == "fixed")
    return _bind_parameter(family, specification)


def _bind_parameter(family: Family, specification: ModelSpecification) -> Family:
    for name, setting in (("power", specification.power), ("shape", specification.shape)):
        value = _INITIAL_PARAMETERS[name] if isinstance(setting, str) else setting
        if name != family.parameter_name:
            if value is not None:
                message = f"The {family.name} family has no {name}. Omit it, or change the family."
                raise RefusalError("invalid_model", message, [name])
            continue
        lower, upper = family.parameter_range
        if value is None or not lower < value < upper:
            limit = "finite" if math.isinf(upper) else f"less than {upper:g}"
            given = "none was given" if value is None else f"it is {value:g}"
            raise RefusalError(
                "invalid_model",
                f"The {family.name} family needs a {name} that is greater than {lower:g}"
                f" and {limit}, or 'auto', but {given}.",
                [name],
            )
        family = replace(family, parameter=float(value))
    return family
