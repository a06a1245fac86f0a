"""What a fit's standard errors and shape are, where they differ from the default."""

from fewround.protocol.results import FitResult


def get_drift_unit(fit: FitResult) -> str:
    return "model-based standard errors" if fit.model.covariance == "robust" else "standard errors"


def describe_inference(fit: FitResult) -> list[str]:
    sentences, model = [], fit.model
    if model.cluster is not None:
        error = fit.sketch_error or 0.0
        sketch = f"Their sketch has a random error of {error:.1%} (one standard deviation)."
        sentences.append(f"Standard errors and tests are clustered by {model.cluster}.")
        sentences += [sketch] if error > 1e-6 else []
    elif model.covariance == "robust":
        sentences.append("Standard errors and tests are robust (HC0).")
    if fit.shape_estimate is not None:
        sentences.append(
            f"The shape {model.shape:.6g} is a maximum likelihood estimate with the standard error"
            f" {fit.shape_estimate.standard_error:.3g}. The drift bound holds at that shape."
        )
    return sentences
