"""The response distributions. Each pair of a family and a link is one entry in `FAMILIES`.

A row function takes `(response, predictor, exposure, parameter)`, where `predictor` includes the
offset but not `log(exposure)`. It returns, for a unit weight and unit dispersion:

    score                  -f'
    observed information   f''
    expected information   E[f'']
    deviance               2 f
    Pearson term           (response - mean)**2 / variance

where the loss f is half the unit deviance and derivatives are in the predictor. Row functions are
NumPy expressions of arithmetic, `exp`, `log`, `minimum` and `maximum`: they accept arrays, and the
kernels compile the same code to vector instructions.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from fewround.errors import RefusalError, suggest_match
from fewround.model import binomial_links
from fewround.model.links import LINKS
from fewround.model.row_math import TINY, RowTerms, log, multiply_lazily
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.specification import ModelSpecification

_LOGIT_LIMIT = 300.0  # beyond it the binomial loss is linear to rounding
# An outlier's predictor can be beyond this at the estimate, on a side where the loss is linear.
# The score and the deviance stay exact there, and the Pearson term is capped.
_LOG_MEAN_LIMIT = 600.0
_WRIGHT_LIMIT = 600.0  # on |log| of the argument of the Tweedie series; it overflows at 709


def _log_ratio(ratio: Any, excess: Any) -> Any:
    """Return log(`ratio`), with the digits near 1 that only `excess` = `ratio` - 1 retains."""
    return log(ratio) + (np.minimum(excess, 1.0) - (np.minimum(ratio, 2.0) - 1.0))


def evaluate_poisson(response: Any, predictor: Any, exposure: Any, _: float) -> RowTerms:
    limited = np.maximum(predictor, -_LOG_MEAN_LIMIT)
    mean = exposure * np.exp(limited) + TINY
    residual = response - mean
    precision = 1.0 / mean
    gain = multiply_lazily(response, lambda: log(response * precision) + (limited - predictor))
    return residual, mean, mean, 2.0 * (gain - residual), residual * precision * residual


def evaluate_binomial(response: Any, predictor: Any, exposure: Any, _: float) -> RowTerms:
    limited = np.minimum(np.maximum(predictor, -_LOGIT_LIMIT), _LOGIT_LIMIT)
    odds = exposure * np.exp(limited) + TINY
    complement = 1.0 / (1.0 + odds)
    mean = odds * complement
    variance = mean * complement
    precision = 1.0 / variance
    failure = 1.0 - response
    residual = response * complement - failure * mean  # no cancellation as the mean nears 1
    loss = multiply_lazily(response, lambda: log(response * complement * precision))
    loss = loss + failure * log(failure * (1.0 + odds)) + residual * (limited - predictor)
    return residual, variance, variance, 2.0 * loss, residual * precision * residual


def evaluate_gamma(response: Any, predictor: Any, exposure: Any, _: float) -> RowTerms:
    limited = np.minimum(predictor, _LOG_MEAN_LIMIT)
    ratio = response / (exposure * np.exp(limited) + TINY)
    score = ratio - 1.0
    return score, ratio, 1.0, 2.0 * (score - log(ratio) + (predictor - limited)), score * score


def evaluate_tweedie(response: Any, predictor: Any, exposure: Any, power: float) -> RowTerms:
    mean = exposure * np.exp(predictor) + TINY
    order = 2.0 - power
    expected = np.exp(order * (predictor + log(exposure)))  # mean**(2 - power)
    ratio = response / mean
    score = expected * (ratio - 1.0)
    observed = expected * (order + (power - 1.0) * ratio)
    saturated = multiply_lazily(response, lambda: np.exp((1.0 - power) * log(response)))
    deviance = (order * ratio * expected + (power - 1.0) * expected - saturated) * (
        2.0 / (order * (power - 1.0))
    )
    return score, observed, expected, deviance, score * (ratio - 1.0)


def evaluate_gaussian(response: Any, predictor: Any, _exposure: Any, _: float) -> RowTerms:
    residual = response - predictor
    return residual, 1.0, 1.0, residual * residual, residual * residual


def evaluate_negative_binomial(
    response: Any, predictor: Any, exposure: Any, shape: float
) -> RowTerms:
    limited = np.minimum(np.maximum(predictor, -_LOG_MEAN_LIMIT), _LOG_MEAN_LIMIT)
    mean = exposure * np.exp(limited) + TINY
    precision = 1.0 / mean
    reciprocal = 1.0 / (mean + shape)
    ratio = (response + shape) * reciprocal
    residual = response - mean
    score = residual * shape * reciprocal
    expected = mean * shape * reciprocal
    gain = multiply_lazily(response, lambda: log(response * precision / ratio))
    loss = gain - shape * _log_ratio(ratio, residual * reciprocal) + score * (limited - predictor)
    return score, expected * ratio, expected, 2.0 * loss, score * precision * residual


# Saturated log-likelihoods take `(response, weights, dispersion, parameter)` and return each row's
# log-likelihood at mean = response. They import SciPy on first use to keep this module light.


def saturate_poisson(response: FloatArray, weights: Any, _dispersion: float, _: float) -> Any:
    from scipy.special import gammaln

    return weights * (response * (log(response) - 1.0) - gammaln(response + 1.0))


def saturate_binomial(response: FloatArray, weights: Any, _dispersion: float, _: float) -> Any:
    from scipy.special import gammaln

    # The weights are trials. The binomial coefficient extends to fractional counts.
    failure = 1.0 - response
    entropy = response * log(response) + failure * log(failure)
    orders = gammaln(weights * response + 1.0) + gammaln(weights * failure + 1.0)
    return weights * entropy + (gammaln(weights + 1.0) - orders)


def saturate_gamma(response: FloatArray, weights: Any, dispersion: float, _: float) -> Any:
    shape = weights / dispersion
    return 0.5 * log(shape / math.tau) - _compute_stirling_remainder(shape) - log(response)


def _compute_stirling_remainder(value: Any) -> Any:
    """Return log Γ(value) minus Stirling's approximation, without cancellation at large values."""
    from scipy.special import gammaln

    small, reciprocal = np.minimum(value, 100.0), 1.0 / np.maximum(value, 100.0)
    difference = gammaln(small) - (small - 0.5) * log(small) + small - 0.5 * math.log(math.tau)
    series = reciprocal * (1 / 12 - reciprocal**2 * (1 / 360 - reciprocal**2 / 1260))
    return np.where(value < 100.0, difference, series)


def saturate_tweedie(response: FloatArray, weights: Any, dispersion: float, power: float) -> Any:
    from scipy.special import log_wright_bessel

    shape = (2.0 - power) / (power - 1.0)
    rate = weights * response ** (2.0 - power) / (dispersion * (2.0 - power))
    log_argument = log(rate) + shape * log(rate * shape)
    is_extreme = np.abs(log_argument) > _WRIGHT_LIMIT
    series = log_wright_bessel(shape, 0.0, np.exp(np.where(is_extreme, 0.0, log_argument)))
    series[is_extreme] = _sum_wright_series(log_argument[is_extreme], rate[is_extreme], shape)
    return series - rate * (1.0 + shape) - log(response)


def _sum_wright_series(log_argument: FloatArray, peak: FloatArray, shape: float) -> Any:
    """Return log Σ_j argument**j / (j! Γ(shape j)) from the terms around j = `peak`.

    Terms half a standard deviation apart give the sum of a wide, smooth peak to rounding.
    """
    from scipy.special import gammaln

    stride = np.maximum(np.floor(np.sqrt(peak / (1.0 + shape)) / 2.0), 1.0)
    total = np.full(len(peak), -np.inf)
    for distance in range(-32, 33) if len(peak) else ():
        index = np.maximum(np.round(peak) + distance * stride, 0.0)
        term = index * log_argument - gammaln(index + 1.0) - gammaln(shape * index)
        total = np.logaddexp(total, term)
    return total + np.log(stride)


def saturate_gaussian(response: FloatArray, weights: Any, dispersion: float, _: float) -> Any:
    return np.broadcast_to(-0.5 * log(2.0 * math.pi * dispersion / weights), response.shape)


def saturate_negative_binomial(
    response: FloatArray, weights: Any, _dispersion: float, shape: float
) -> Any:
    remainder = _compute_stirling_remainder(response + shape) - _compute_stirling_remainder(shape)
    correction = remainder - 0.5 * np.log1p(response / shape)
    return saturate_poisson(response, weights, 1.0, 0.0) + weights * correction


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

    def apply_link(self, mean: Any) -> Any:
        return LINKS[self.link].apply(mean)


_BINOMIAL = Family(
    name="binomial",
    link="logit",
    row_function=evaluate_binomial,
    saturated_function=saturate_binomial,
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
        row_function=evaluate_poisson,
        saturated_function=saturate_poisson,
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
        row_function=evaluate_gamma,
        saturated_function=saturate_gamma,
        domain="positive",
        has_dispersion_parameter=True,
    ),
    Family(
        name="tweedie",
        link="log",
        row_function=evaluate_tweedie,
        saturated_function=saturate_tweedie,
        domain="zero or positive",
        lower_boundary=0.0,
        has_dispersion_parameter=True,
        parameter_name="power",
        parameter_range=(1.0, 2.0),
    ),
    Family(
        name="gaussian",
        link="identity",
        row_function=evaluate_gaussian,
        saturated_function=saturate_gaussian,
        domain="finite",
        minimum=-math.inf,
        has_dispersion_parameter=True,
        is_canonical=True,
        curvature_rate=0.0,
    ),
    Family(
        name="negative_binomial",
        link="log",
        row_function=evaluate_negative_binomial,
        saturated_function=saturate_negative_binomial,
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
_INITIAL_SHAPE = 1.0  # stands for "auto" until a fit has replaced it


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
    if specification.exposure is not None and family.link == "identity":
        raise RefusalError(
            "invalid_model",
            f"Exposure multiplies the mean, which the identity link of the {name} family cannot"
            " express. Pass the column as weights or as an offset.",
            ["exposure"],
        )
    if specification.dispersion is not None:
        family = replace(family, has_fixed_dispersion=specification.dispersion == "fixed")
    return _bind_parameter(family, specification)


def _bind_parameter(family: Family, specification: ModelSpecification) -> Family:
    shape = _INITIAL_SHAPE if isinstance(specification.shape, str) else specification.shape
    for name, value in (("power", specification.power), ("shape", shape)):
        if name != family.parameter_name:
            if value is not None:
                message = f"The {family.name} family has no {name}. Omit it, or change the family."
                raise RefusalError("invalid_model", message, [name])
            continue
        lower, upper = family.parameter_range
        if value is None or not lower < value < upper:
            limit = "finite" if math.isinf(upper) else f"less than {upper:g}"
            alternative = ", or 'auto'" if name == "shape" else ""
            given = "none was given" if value is None else f"it is {value:g}"
            raise RefusalError(
                "invalid_model",
                f"The {family.name} family needs a {name} that is greater than {lower:g}"
                f" and {limit}{alternative}, but {given}.",
                [name],
            )
        family = replace(family, parameter=float(value))
    return family
