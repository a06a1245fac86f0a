"""The analysis of deviance of two nested fits, as in R's `anova(..., test = "Chisq")`."""

from fewround.model.design.design import Design, Roles
from fewround.model.design.type_conflicts import has_conflict, pair_column_types
from fewround.model.formula.combinations import Feature, find_conflict
from fewround.model.formula.parser import parse_model, parse_where
from fewround.protocol.comparison import DevianceTest, HoldoutComparison
from fewround.protocol.results import FitResult, Manifest
from fewround.protocol.schema import ColumnType
from fewround.results.manifests import compute_row_digest
from fewround.results.nesting import ModelSpace

_LIKELIHOOD_SETTINGS = ("family", "link", "power", "shape")


def compute_deviance_test(
    first: tuple[FitResult, Design], second: tuple[FitResult, Design]
) -> DevianceTest | None:
    """Return the test of the smaller model at the larger one's dispersion, or None if invalid."""
    from scipy.special import chdtrc

    (smaller, smaller_design), (larger, larger_design) = sorted(
        (first, second), key=lambda side: len(side[0].coefficients)
    )
    degrees_of_freedom = len(larger.coefficients) - len(smaller.coefficients)
    if (
        not degrees_of_freedom
        or larger.manifest.diagnostics.is_exact_fit
        or (smaller.wide or larger.wide) is not None  # `ModelSpace` has dense matrices
        or not all(map(_has_deviance_test, (smaller, larger)))
        or not _have_same_rows(smaller.manifest, larger.manifest)
        or not _have_same_readings(smaller_design.roles, larger_design.roles)
        or _describe_likelihood(*first) != _describe_likelihood(*second)
        or not ModelSpace(larger_design, larger.merged_levels).contains(
            ModelSpace(smaller_design, smaller.merged_levels)
        )
    ):
        return None
    change = max(smaller.deviance - larger.deviance, 0.0)
    statistic = change / larger.dispersion
    error_bound = sum(fit.manifest.diagnostics.deviance_error_bound for fit in (smaller, larger))
    return DevianceTest(
        larger="first" if larger is first[0] else "second",
        deviance_change=change,
        deviance_change_error_bound=error_bound,
        degrees_of_freedom=degrees_of_freedom,
        dispersion=larger.dispersion,
        statistic=statistic,
        p_value=float(chdtrc(degrees_of_freedom, statistic)),
    )


def compare_holdouts(
    first: tuple[FitResult, Design], second: tuple[FitResult, Design]
) -> HoldoutComparison | None:
    if (old := first[0].holdout) is None or (new := second[0].holdout) is None:
        return None
    score, values = "deviance", (old.deviance, new.deviance)
    if old.log_likelihood is not None and new.log_likelihood is not None:
        score, values = "log-likelihood", (old.log_likelihood, new.log_likelihood)
    return HoldoutComparison(
        score=score,
        first=values[0],
        second=values[1],
        is_comparable=_have_same_holdout(first, second),
    )


def _have_same_holdout(first: tuple[FitResult, Design], second: tuple[FitResult, Design]) -> bool:
    """Return whether both fits have a holdout deviance of the same rows, by the same formula."""

    def describe_holdout(fit: FitResult, design: Design) -> list[object]:
        roles, model = design.roles, design.specification
        conditions = (parse_where(text, model) for text in (model.where, model.holdout))
        inputs = roles.response, roles.weights, *conditions
        # A negative binomial is ranked by its log-likelihood, which is comparable across shapes.
        settings = [model.family, model.power, fit.holdout and fit.holdout.row_count]
        return [*settings, *(item and item.expression for item in inputs)]

    return (
        _have_same_rows(first[0].manifest, second[0].manifest)
        and _have_same_readings(first[1].roles, second[1].roles)
        and describe_holdout(*first) == describe_holdout(*second)
    )


def _has_deviance_test(fit: FitResult) -> bool:
    return not find_conflict(parse_model(fit.model).features | Feature.DEVIANCE_TEST)


def _have_same_rows(first: Manifest, second: Manifest) -> bool:
    """Paths do not matter. A frame's fit of an earlier release has no digests, so it is unknown."""
    is_known = not first.is_frame or all(x.column_digests for x in (first, second))
    is_same_digest = compute_row_digest(first) == compute_row_digest(second)
    return is_same_digest and is_known and first.may_share_rows(second)


def _have_same_readings(first: Roles, second: Roles) -> bool:
    """Return whether an expression of the columns that both fits read has the same values."""
    pairs = pair_column_types(first, second)
    return all(_have_same_kind(old, new) and not has_conflict(old, new) for _, old, new in pairs)


def _have_same_kind(first: ColumnType, second: ColumnType) -> bool:
    """Only 0 and 1 convert to booleans, and only local midnights to dates, so no value changes."""
    kinds = {first.kind, second.kind}
    is_lossless = kinds in ({"boolean", "number"}, {"date", "timestamp"})
    return len(kinds - {"stored"}) <= 1 or (is_lossless and first.time_zone == second.time_zone)


def _describe_likelihood(fit: FitResult, design: Design) -> list[object]:
    """Return the distribution and the selection of rows, whatever the spelling of roles."""
    roles = design.roles
    inputs = (roles.response, roles.exposure, roles.offset, roles.weights, roles.where)
    return [
        {name: getattr(fit.model, name) for name in _LIKELIHOOD_SETTINGS},
        [item and item.expression for item in inputs],
        fit.row_count,
    ]
