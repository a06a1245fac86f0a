"""What a fit's standard errors and shape are."""

from fewround.errors import abbreviate_names
from fewround.protocol.results import EXACT_CLUSTER_COUNT, FitResult, PenaltySummary


def describe_posterior(penalty: PenaltySummary) -> str:
    priors = ["the credibility"] * bool(penalty.credibility or not penalty.smooths)
    priors += ["the smoothing"] * bool(penalty.smooths)
    note = (
        f"Standard errors are posterior standard deviations given {' and '.join(priors)}, and"
        " intervals are posterior intervals."
    )
    if penalty.has_approximate_errors:
        note += " They are estimates, which omit the uncertainty of the estimated strengths."
    return note


def describe_constraints(penalty: PenaltySummary) -> str:
    if not penalty.has_active_constraints:
        return "No constraint is active, so none affects the standard errors."
    return (
        "Standard errors and tests are at the active constraints, which they treat as known: tied"
        " levels share one error, and a coefficient that a constraint fixes has the error 0."
    )


def explain_missing_errors(fit: FitResult) -> str:
    """Return why a fit has no covariance."""
    if fit.model.alpha or (fit.penalty and fit.penalty.fused):
        return "With alpha or a fused lasso, no standard error or test is valid"
    return "Releases before 0.6.0 gave a monotonic model no standard errors; a refit has them"


def _has_active_constraints(fit: FitResult) -> bool:
    return bool(fit.covariance and fit.penalty and fit.penalty.has_active_constraints)


def _has_prior(fit: FitResult) -> bool:
    return bool(fit.penalty and (fit.penalty.get_strengths() or not fit.penalty.constraints))


def get_drift_unit(fit: FitResult) -> str:
    if _has_active_constraints(fit):
        return "unconstrained standard errors"
    return "model-based standard errors" if fit.model.covariance == "robust" else "standard errors"


def get_interval_name(fit: FitResult) -> str:
    """Return what the fit's 95% intervals are. Those of a penalized fit depend on its prior."""
    condition = " at the active constraints" * _has_active_constraints(fit)
    if _has_prior(fit):
        return f"95% posterior intervals{condition}"
    kind = "robust" if fit.model.covariance == "robust" else "model-based"
    kind = kind if fit.model.cluster is None else "clustered"
    return f"{kind} 95% confidence intervals{condition}"


def describe_inference(fit: FitResult) -> list[str]:
    sentences, model = [], fit.model
    if model.cluster is not None:
        error = fit.sketch_error or 0.0
        sketch = f"Their sketch has a random error of {error:.1%} (one standard deviation)."
        count = fit.cluster_count or 0  # earlier releases have none
        amount = f"about {count:,}" if count > EXACT_CLUSTER_COUNT else f"{count:,}"
        clusters = f", which has {amount} clusters" if count else ""
        sentences.append(f"Standard errors and tests are clustered by {model.cluster}{clusters}.")
        sentences += [sketch] if error > 1e-6 else []
    elif model.covariance == "robust":
        sentences.append("Standard errors and tests are robust (HC0).")
    elif fit.covariance is not None and fit.penalty and _has_prior(fit):
        sentences.append(describe_posterior(fit.penalty))
    elif fit.covariance is not None:
        sentences.append(
            "Standard errors and tests are model-based: they assume independent rows and the"
            " family's variance."
        )
    if fit.covariance is not None and fit.penalty and fit.penalty.constraints:
        sentences.append(describe_constraints(fit.penalty))
    if fit.wide and fit.wide.has_estimated_errors:
        sentences.append(
            "With two wide factors, standard errors are estimates: the fit infers the factors'"
            " cross table, so they are not proven to be within 1%."
        )
    if fit.wide and (frozen := fit.wide.frozen):
        names = abbreviate_names(name for factor in fit.wide.factors for name in factor.terms)
        sentences.append(
            f"The effects of {names} are frozen at those of job {frozen.job_id}, in refit"
            f" {frozen.refit_count} of {model.frozen_refits}. Other figures treat them as known."
        )
        sentences += (entry.describe_count() for entry in frozen.unseen_labels or ())
    withheld = [entry.name for entry in fit.coefficients if entry.standard_error is None]
    if withheld and model.covariance == "robust":
        unit = "row" if model.cluster is None else "cluster"
        sentences.append(
            f"There is no standard error for {abbreviate_names(withheld)}: each estimate depends"
            f" on a single {unit} that the model fits exactly, so its variance cannot be measured."
        )
    for name, estimate in (("shape", fit.shape_estimate), ("power", fit.power_estimate)):
        if estimate is not None:
            sentences.append(
                f"The {name} {getattr(model, name):.6g} is a maximum likelihood estimate with the"
                f" standard error {estimate.standard_error:.3g}. The drift bound holds at that"
                f" {name}."
            )
    return sentences
