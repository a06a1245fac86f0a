"""The checks of the options that select rows for a holdout and for cross-validation."""

from fewround.errors import RefusalError
from fewround.protocol.specification import ModelSpecification


def check_cross_validation(specification: ModelSpecification, has_auto_credibility: bool) -> None:
    if (specification.folds is None) != (specification.fold_by is None):
        message = (
            "`folds` and `fold_by` go together: the number of folds, and the column whose rows stay"
            " in one fold, such as the policy number."
        )
        raise RefusalError("invalid_model", message, ["folds", "fold_by"])
    if not specification.has_path:
        return
    if specification.folds is None:
        message = "Cross-validation chooses among several values of `alpha`. Set `folds`."
        raise RefusalError("invalid_model", message, ["alpha"])
    if has_auto_credibility or specification.shape == "auto":
        message = (
            "A path of `alpha` needs a fixed credibility and a fixed shape. Estimate them in a fit"
            " with one `alpha`, and write those values instead of auto."
        )
        raise RefusalError("invalid_model", message, ["alpha"])
