"""The table of which model features and commands can be combined (docs/formulas.md).

Every combination that `CONFLICTS` does not list is supported. tests/notebook/test_invariants.py
draws from `Feature`, so each member needs an entry there.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from enum import Flag, auto

from fewround.errors import RefusalError
from fewround.model.design.design import Fusion
from fewround.model.families.families import get_family
from fewround.model.formula.penalty_syntax import Credibility
from fewround.model.formula.smooth_syntax import Smooth
from fewround.protocol.specification import ModelSpecification


class Feature(Flag):
    """A model has the union of its features. A command on its fit adds one more."""

    EXPOSURE = auto()
    OFFSET = auto()
    WEIGHTS = auto()
    WHERE = auto()
    HOLDOUT = auto()
    FOLDS = auto()
    NAMED_TERMS = auto()
    DISPERSION = auto()
    IDENTITY_LINK = auto()
    ESTIMATED_SHAPE = auto()
    ESTIMATED_POWER = auto()
    ALPHA = auto()
    ALPHA_PATH = auto()
    CREDIBILITY = auto()
    ESTIMATED_CREDIBILITY = auto()
    MONOTONIC = auto()
    BOUNDED = auto()
    FUSED = auto()  # by a penalty
    FUSED_GROUPS = auto()
    SMOOTH = auto()  # with a given strength
    ESTIMATED_SMOOTH = auto()
    MODEL_COVARIANCE = auto()  # stated, not the default
    ROBUST_COVARIANCE = auto()
    CLUSTER = auto()
    # Commands and figures that not every fit has.
    TERMS_COMMAND = auto()
    DEVIANCE_TEST = auto()  # that of `compare`


PRIORS = (
    Feature.CREDIBILITY | Feature.ESTIMATED_CREDIBILITY | Feature.SMOOTH | Feature.ESTIMATED_SMOOTH
)
CONSTRAINTS = Feature.MONOTONIC | Feature.BOUNDED | Feature.FUSED_GROUPS
PENALTIES = Feature.ALPHA | Feature.ALPHA_PATH | Feature.FUSED | PRIORS | CONSTRAINTS
SANDWICHES = Feature.ROBUST_COVARIANCE | Feature.CLUSTER


@dataclass(frozen=True, slots=True)
class Conflict:
    """No member of `first` can be combined with a member of `second`."""

    first: Feature
    second: Feature
    options: tuple[str, ...]  # the `terms` of the refusal
    message: str


CONFLICTS = (
    Conflict(
        Feature.EXPOSURE,
        Feature.IDENTITY_LINK,
        ("exposure",),
        "Exposure multiplies the mean, which the identity link cannot express. Pass the column as"
        " weights or as an offset.",
    ),
    Conflict(
        Feature.MODEL_COVARIANCE,
        Feature.CLUSTER,
        ("covariance", "cluster"),
        "Clustered errors are robust errors. Omit the covariance 'model', or the cluster.",
    ),
    Conflict(
        SANDWICHES,
        PENALTIES,
        ("covariance",),
        "Robust and clustered standard errors ignore the bias of alpha, credibility, smooth, fused,"
        " bounded and monotonic terms, so they are not valid for this model. Omit covariance and"
        " cluster.",
    ),
    Conflict(
        Feature.ALPHA_PATH,
        Feature.ESTIMATED_CREDIBILITY | Feature.ESTIMATED_SHAPE | Feature.ESTIMATED_POWER,
        ("alpha",),
        "A path of `alpha` needs a fixed credibility and a fixed shape or power. Estimate them in a"
        " fit with one `alpha`, and write those values instead of auto.",
    ),
    Conflict(
        Feature.ALPHA_PATH,
        Feature.ESTIMATED_SMOOTH,
        ("alpha",),
        "A path of `alpha` needs a fixed strength for each smooth term. Estimate them in a fit with"
        " one `alpha`, and write those values as in s(x, strength=0.5).",
    ),
    Conflict(
        Feature.FOLDS | Feature.ALPHA_PATH,
        Feature.FUSED_GROUPS,
        ("folds",),
        "fused() chooses its groups from all fitted rows, so the folds would flatter it. Use"
        " `holdout` instead of `folds`.",
    ),
    Conflict(
        Feature.TERMS_COMMAND,
        Feature.ALPHA | Feature.ALPHA_PATH | Feature.FUSED,
        ("terms",),
        "Deviance and score tests are not valid with alpha or a fused lasso. Test the model without"
        " them, or compare fits by their `folds` or `holdout`.",
    ),
    Conflict(
        Feature.DEVIANCE_TEST,
        SANDWICHES | PENALTIES,
        ("covariance",),
        "A deviance test of two fits assumes the model's variance, and no penalty or constraint.",
    ),
)


# A model is wide by its data, so binding checks these: the features, their name and the remedy.
WIDE_CONFLICTS = (
    (Feature.ALPHA | Feature.ALPHA_PATH, "`alpha`", "Shrink factors with credibility=auto."),
    (Feature.MONOTONIC, "a monotonic term", "Use a smooth term or credibility=auto instead."),
    (Feature.BOUNDED, "a bounded term", "Use credibility=auto instead."),
    (Feature.FUSED | Feature.FUSED_GROUPS, "a fused term", "Use credibility=auto instead."),
    (Feature.FOLDS, "`folds`", "Evaluate the model on a `holdout`."),
    (Feature.CLUSTER, "`cluster`", "Omit it."),
    (Feature.ROBUST_COVARIANCE, "a robust `covariance`", "Omit it."),
    (Feature.ESTIMATED_SHAPE, "an estimated `shape`", "State the shape as a number."),
    (Feature.ESTIMATED_POWER, "an estimated `power`", "State the power as a number."),
    (Feature.TERMS_COMMAND, "`terms`", "Read the fit's `term_tests`, or compare holdouts."),
)


def collect_features(
    specification: ModelSpecification,
    credibilities: Iterable[Credibility],
    is_monotonic: bool,
    smooths: Iterable[Smooth],
) -> Feature:
    """Return the features of a model whose terms have `credibilities`."""
    strengths = set(filter(None, credibilities))
    are_estimated = {smooth.strengths is None for smooth in smooths}
    conditions = {
        Feature.EXPOSURE: specification.exposure is not None,
        Feature.OFFSET: specification.offset is not None,
        Feature.WEIGHTS: specification.weights is not None,
        Feature.WHERE: specification.where is not None,
        Feature.HOLDOUT: specification.holdout is not None,
        Feature.FOLDS: specification.folds is not None,
        Feature.NAMED_TERMS: bool(specification.terms),
        Feature.DISPERSION: specification.dispersion is not None,
        Feature.IDENTITY_LINK: get_family(specification).link == "identity",
        Feature.ESTIMATED_SHAPE: specification.shape == "auto",
        Feature.ESTIMATED_POWER: specification.power == "auto",
        Feature.ALPHA: bool(specification.alpha) and not specification.has_path,
        Feature.ALPHA_PATH: specification.has_path,
        Feature.CREDIBILITY: bool(strengths - {"auto"}),
        Feature.ESTIMATED_CREDIBILITY: "auto" in strengths,
        Feature.MONOTONIC: is_monotonic,
        Feature.SMOOTH: False in are_estimated,
        Feature.ESTIMATED_SMOOTH: True in are_estimated,
        Feature.MODEL_COVARIANCE: specification.covariance == "model",
        Feature.ROBUST_COVARIANCE: specification.covariance == "robust",
        Feature.CLUSTER: specification.cluster is not None,
    }
    return Feature(sum(feature.value for feature, is_present in conditions.items() if is_present))


def collect_fusion_features(
    specification: ModelSpecification, fusions: Mapping[str, Fusion]
) -> Feature:
    """Return the features of the fused terms, by name, or refuse one that has no strength."""
    features = Feature(0)
    for name, fusion in fusions.items():
        features |= Feature.FUSED_GROUPS if fusion.group_count else Feature.FUSED
        if not (fusion.group_count or fusion.strength or specification.alpha):
            message = f"{name} needs groups=N, strength=S or a positive `alpha`. State one of them."
            raise RefusalError("invalid_model", message, [name])
    return features


def find_conflict(features: Feature) -> Conflict | None:
    return next((x for x in CONFLICTS if features & x.first and features & x.second), None)


def check_combination(features: Feature) -> None:
    if conflict := find_conflict(features):
        raise RefusalError("invalid_model", conflict.message, conflict.options)


def check_folds(specification: ModelSpecification) -> None:
    """Refuse an option of cross-validation without the options that it needs."""
    if (specification.folds is None) != (specification.fold_by is None):
        message = (
            "`folds` and `fold_by` go together: the number of folds, and the column whose rows stay"
            " in one fold, such as the policy number."
        )
        raise RefusalError("invalid_model", message, ["folds", "fold_by"])
    if specification.has_path and specification.folds is None:
        message = "Cross-validation chooses among several values of `alpha`. Set `folds`."
        raise RefusalError("invalid_model", message, ["alpha"])
