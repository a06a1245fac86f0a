"""What a user asks to fit."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct, structs, to_builtins

from fewround.limits import MAXIMUM_GRAPH_PAIR_COUNT
from fewround.protocol.attachments import Attachment, is_digest

Alphas = Annotated[tuple[float, ...], Meta(min_length=1, max_length=100)]
Graph = Annotated[  # pairs of adjacent labels
    tuple[tuple[str | int, str | int], ...], Meta(min_length=1, max_length=MAXIMUM_GRAPH_PAIR_COUNT)
]
Table = dict[str, list[str | int | float | bool | None]]  # by column; the first has the keys
# In a result, each of their values is the digest of one of the model's `attachments`.
ATTACHED_OPTIONS = ("graphs", "tables", "models")
_UNLISTED_OPTIONS = (*ATTACHED_OPTIONS, "attachments")


class ModelSpecification(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A model as the user wrote it: the `model` object of the API and of a model file."""

    formula: str
    family: str = "poisson"
    link: str | None = None  # None selects the family's link
    power: float | Literal["auto"] | None = None  # Tweedie. A result has the estimate for "auto".
    # Negative binomial: variance = mean + mean**2 / shape. A result has the estimate for "auto".
    shape: float | Literal["auto"] | None = None
    exposure: str | None = None
    offset: str | None = None
    weights: str | None = None
    where: str | None = None
    dispersion: Literal["pearson", "fixed"] | None = None  # "fixed" is 1; None is the family's
    # The strength of the elastic net, per unit of weight. Cross-validation chooses among several,
    # or along the path "auto", and the result has the chosen one.
    alpha: float | Alphas | Literal["auto"] | None = None
    l1_ratio: float | None = None  # its lasso share; None is 0, a ridge
    terms: dict[str, str] | None = None  # the operand that each name in `formula` stands for
    covariance: Literal["model", "robust"] | None = None  # None is "robust" only with a cluster
    cluster: str | None = None  # the column whose values group dependent rows
    holdout: str | None = None  # the rows within `where` that are evaluated instead of fitted
    folds: Annotated[int, Meta(ge=2, le=20)] | None = None
    fold_by: str | None = None  # the column whose equal values are in one fold
    # By column, the lower and the upper bound of its mean in each file that a refit finds new.
    mean_bounds: dict[str, tuple[float, float]] | None = None
    graphs: dict[str, str | Graph] | None = None  # by the name that `mrf` gives
    # So many refits keep the wide effects of each full fit.
    frozen_refits: Annotated[int, Meta(ge=1, le=10_000)] | None = None
    tables: dict[str, str | Table] | None = None  # by the name that `lookup` gives
    # By the name that `predict` gives: a job id, or the result of a fit.
    models: dict[str, str | dict[str, Any]] | None = None
    attachments: tuple[Attachment, ...] | None = None  # a design's specification lacks them

    def __post_init__(self) -> None:
        for name, (lower, upper) in (self.mean_bounds or {}).items():
            if not -1e290 <= lower <= upper <= 1e290:
                raise ValueError(
                    f"`mean_bounds` of {name!r} must be a finite lower and upper bound, in that"
                    f" order; got {lower:g} and {upper:g}"
                )

    @property
    def fitted_condition(self) -> str | None:
        """The condition that selects the fitted rows."""
        if self.holdout is None:
            return self.where
        return join_conditions(self.where, f"not ({self.holdout})")

    @property
    def has_path(self) -> bool:
        return isinstance(self.alpha, tuple | str)

    @property
    def estimates_family_parameter(self) -> bool:
        return "auto" in (self.power, self.shape)

    def create_in_scope(self, formula: str, **options: Any) -> "ModelSpecification":
        """Return another model, whose expressions may name the tables and models of this one."""
        return ModelSpecification(
            formula=formula, tables=self.tables, models=self.models, **options
        )

    def describe_attachments(self) -> dict[str, str]:
        """Return the description of each, by a text such as "table zones"."""
        descriptions = {item.digest: item.description for item in self.attachments or ()}
        return {
            name: descriptions.get(item, "") if isinstance(item, str) else f"{len(item):,} pairs"
            for name, item in self._name_attached_items().items()
        }

    def list_settings(self) -> dict[str, Any]:
        """Return the options for display, with a description instead of each attachment."""
        omitted: dict[str, Any] = dict.fromkeys(_UNLISTED_OPTIONS)
        settings: dict[str, Any] = to_builtins(structs.replace(self, **omitted))
        return settings | self.describe_attachments()

    def list_changed_options(self, earlier: "ModelSpecification") -> list[str]:
        """Return the names that `list_settings` has. Both models must have digests."""
        first, second = (
            {key: x for key, x in structs.asdict(model).items() if key not in _UNLISTED_OPTIONS}
            | model._name_attached_items()
            for model in (earlier, self)
        )
        return [key for key in first | second if first.get(key) != second.get(key)]

    def _name_attached_items(self) -> dict[str, Any]:
        return {
            f"{option.removesuffix('s')} {name}": item
            for option in ATTACHED_OPTIONS
            for name, item in (getattr(self, option) or {}).items()
        }

    def remove_attachments(self) -> "ModelSpecification":
        return structs.replace(self, attachments=None) if self.attachments else self

    def list_definitions(self) -> list[str]:
        """Return the formula, and then a line for each named term."""
        return [self.formula, *(f"{name} = {text}" for name, text in (self.terms or {}).items())]

    def __hash__(self) -> int:
        return hash((self.formula, self.family, self.where))  # `terms` is not hashable


class FitOptions(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Settings of the estimator. They do not change the pooled answer."""

    tolerance: Annotated[float, Meta(ge=1e-5, le=1)] = 0.01
    order: Literal[0, 1, 2] | None = None  # None selects the default for the data


def list_component_jobs(models: object) -> dict[str, str]:
    """Return the job ids in the option `models`, by name."""
    items = models.items() if isinstance(models, dict) else ()
    return {name: item for name, item in items if isinstance(item, str) and not is_digest(item)}


def join_conditions(first: str | None, second: str | None) -> str | None:
    """Return the condition that both hold. None selects every row."""
    if first is None or second is None:
        return second if first is None else first
    return f"({first}) and ({second})"
