"""A model's text, checked and translated before any data is read."""

import ast
import functools
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from typing import Literal

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, create_column, list_columns
from fewround.expressions.orders import ORDER_DECLARATIONS
from fewround.expressions.period_formats import format_option, get_cycle_length, parse_period
from fewround.expressions.syntax import (
    UnsupportedSyntaxError,
    bind_arguments,
    get_function_name,
    parse_expression,
    parse_syntax,
    read_distinct_labels,
    read_flag,
    read_items,
    read_literal,
    read_number,
    refuse_text,
    translate_node,
)
from fewround.limits import MAXIMUM_FORMULA_LENGTH, MAXIMUM_PARAMETER_COUNT
from fewround.model.design.design import CoefficientBounds, Fusion, Input, Roles, SplineOptions
from fewround.model.families.families import get_family
from fewround.model.formula.bound_syntax import BOUND_OPTIONS, read_bounds
from fewround.model.formula.combinations import (
    Feature,
    check_combination,
    check_folds,
    collect_features,
    collect_fusion_features,
)
from fewround.model.formula.consistency import (
    check_exposure_is_not_offset,
    check_response_is_not_predictor,
    check_smooth_terms,
)
from fewround.model.formula.fusion_syntax import FUSION_OPTIONS, read_fusion
from fewround.model.formula.penalty_syntax import (
    DIRECTIONS,
    Credibility,
    check_elastic_net,
    combine_credibilities,
    read_credibility,
)
from fewround.model.formula.predicted_exposures import check_exposure_is_not_predicted
from fewround.model.formula.references import bind_references
from fewround.model.formula.smooth_syntax import SMOOTH_FUNCTIONS, Smooth, parse_smooth
from fewround.model.formula.spline_syntax import parse_spline
from fewround.model.formula.term_algebra import Operand, OperandTerm, expand_formula
from fewround.model.formula.wide_syntax import check_graphs, read_graph_name, read_graph_strength
from fewround.protocol.aggregate import Label
from fewround.protocol.specification import ModelSpecification

MAXIMUM_OFFSET_COUNT = 50
MAXIMUM_POLYNOMIAL_DEGREE = 8
_C = ast.Name("C")

ComponentKind = Literal[
    "inferred", "factor", "raw_polynomial", "polynomial", "spline", "smooth", "offset"
]


@dataclass(frozen=True, slots=True, kw_only=True)
class Component:
    """One operand of a term. The kind "inferred" is a factor if its values are text."""

    name: str
    expression: Expression
    kind: ComponentKind = "inferred"
    degree: int = 1
    spline: SplineOptions | None = None
    levels: tuple[Label, ...] | None = None
    reference: Label = None
    uses_exposure_reference: bool = False
    missing_label: Label = None
    fallback: Label = None
    credibility: Credibility = None
    direction: Literal[-1, 0, 1] = 0
    period: Expression | None = None  # the call of `period` around `expression`
    first_period: Label = None  # its argument `first`
    smooth: Smooth | None = None
    fusion: Fusion | None = None
    bounds: CoefficientBounds | None = None
    within: tuple["Component", ...] = ()  # the factors that group its levels
    graph: str | None = None  # the name of the graph of `mrf`

    def list_margins(self) -> list["Component"]:
        """Return the spline of each number of a smooth term, or else this operand."""
        if self.smooth is None:
            return [self]
        return [
            Component(
                name=f"{self.name}[{margin.text}]" if self.smooth.margins[1:] else self.name,
                expression=margin.argument,
                kind="spline",
                spline=margin.options,
            )
            for margin in self.smooth.margins
        ]


@dataclass(frozen=True, slots=True)
class FormulaTerm:
    name: str
    components: tuple[Component, ...]  # none for the intercept

    @property
    def credibility(self) -> Credibility:
        return combine_credibilities([component.credibility for component in self.components])


@dataclass(frozen=True, slots=True)
class ParsedModel:
    roles: Roles
    terms: tuple[FormulaTerm, ...]
    removed_columns: tuple[str, ...]  # of operands that `-` removes; they must still exist
    features: Feature

    def list_components(self) -> list[Component]:
        """Return the operands, with the margins of each smooth term in its place."""
        operands = (item for term in self.terms for item in term.components)
        return list(dict.fromkeys(margin for item in operands for margin in item.list_margins()))


def check_specification(specification: ModelSpecification) -> None:
    """Raise `RefusalError` if the model is invalid whatever the data."""
    parse_model(specification)


def parse_model(specification: ModelSpecification) -> ParsedModel:
    return _parse_detached_model(specification.remove_attachments())


@functools.lru_cache(maxsize=64)  # a job parses its model again when it starts and ends
def _parse_detached_model(specification: ModelSpecification) -> ParsedModel:
    get_family(specification)
    check_elastic_net(specification)
    for name in ("formula", "exposure", "offset", "weights", "holdout", "fold_by"):
        _check_text(name, getattr(specification, name))
    left, right, removed = expand_formula(specification.formula)
    if len(left) != 1 or len(left[0]) != 1:
        problem = "the left of ~ must be one response; write arithmetic inside I()"
        raise refuse_text(specification.formula, problem)
    definitions = _parse_definitions(specification.terms or {})

    @functools.cache
    def parse_operand(operand: Operand) -> Component:
        component = definitions.get(operand.text) or _parse_operand(operand)
        return _bind_component(component, specification)

    response = parse_operand(left[0][0])
    if response.kind != "inferred" or response.direction or response.bounds:
        raise refuse_text(response.name, "the response must be a number")
    terms, offsets = _parse_terms(right, parse_operand)
    if not terms:
        raise refuse_text(specification.formula, "it has no term; `~ 1` fits only an intercept")
    if offset := _parse_role(specification.offset, specification):
        offsets.insert(0, offset)
    for condition in (specification.where, specification.holdout):  # each must be valid by itself
        parse_where(condition, specification)
    exposure = _parse_role(specification.exposure, specification)
    weights = _parse_role(specification.weights, specification)
    roles = Roles(
        response=Input(response.name, response.expression),
        exposure=exposure,
        offset=functools.reduce(_add_inputs, offsets) if offsets else None,
        weights=weights,
        where=parse_where(specification.fitted_condition, specification),
        multipliers=tuple(filter(None, (weights, exposure))),
    )
    removed_columns = list_columns(*(parse_operand(operand).expression for operand in removed))
    is_monotonic = any(item.direction for term in terms for item in term.components)
    smooths = {item.name: item.smooth for term in terms for item in term.components if item.smooth}
    credibilities = (term.credibility for term in terms)
    features = collect_features(specification, credibilities, is_monotonic, smooths.values())
    fusions = {item.name: item.fusion for term in terms for item in term.components if item.fusion}
    features |= collect_fusion_features(specification, fusions)
    if any(item.bounds for term in terms for item in term.components):
        features |= Feature.BOUNDED
    model = ParsedModel(roles, tuple(terms), tuple(removed_columns), features)
    check_smooth_terms(smooths, has_intercept=not terms[0].components)
    check_graphs(specification, (item.graph for item in model.list_components()))
    check_folds(specification)
    check_combination(features)
    check_exposure_is_not_predicted(roles.exposure, roles.offset)
    check_exposure_is_not_offset(roles.exposure, roles.offset)
    check_response_is_not_predictor(
        Input(response.name, response.expression),
        (Input(item.name, item.expression) for item in model.list_components()),
    )
    for name, count in Counter(item.name for item in model.list_components()).items():
        if count > 1:
            raise refuse_text(name, "it is both a column's name and an expression; write Q('name')")
    return model


def parse_where(text: str | None, scope: ModelSpecification | None = None) -> Input | None:
    """Here and below, `scope` is the model whose tables and models `text` may name."""
    _check_text("where", text)
    return None if text is None else Input(text, bind_references(parse_expression(text), scope))


def parse_role(
    text: str | None, name: str, scope: ModelSpecification | None = None
) -> Input | None:
    """Parse the option `name`, whose `text` is a column's name or an expression."""
    _check_text(name, text)
    return _parse_role(text, scope)


def parse_factor(text: str, scope: ModelSpecification | None = None) -> Component:
    """Parse a column's name, a call of `C`, or an expression such as a call of `cut`."""
    _check_text("factor", text)
    try:
        component = _parse_operand(Operand(text, False))
    except RefusalError as error:
        return Component(name=text, expression=_require_column(text, error), kind="factor")
    component = _bind_component(component, scope)
    if component.kind == "factor":
        return component
    return Component(
        name=text, expression=_prefer_column(text, component.expression), kind="factor"
    )


def _check_text(name: str, text: str | None) -> None:
    if text is None:
        return
    if len(text) > MAXIMUM_FORMULA_LENGTH:
        message = (
            f"The {name} has {len(text)} characters, and the limit is {MAXIMUM_FORMULA_LENGTH}."
            " Store long mappings as a column of the data."
        )
        raise RefusalError("limit_exceeded", message, [name])
    if not text.strip() or text.encode(errors="replace").decode() != text:
        message = f"`{name}` is empty or not valid Unicode. Correct it, or omit it."
        raise RefusalError("invalid_model", message, [name])


def _parse_definitions(terms: Mapping[str, str]) -> dict[str, Component]:
    """Return the component that each name stands for. Names inside a definition are columns.

    The upgrade of a saved fit names the explicit form of an operand by the operand's own text.
    """
    _check_text("table of terms", "".join([*terms, *terms.values()]) or None)
    definitions = {}
    for name, text in terms.items():
        _check_text(f"terms.{name}", text)
        is_explicit_form = any(f"{item}(" in text for item in ("legacy", *ORDER_DECLARATIONS))
        if not (name.isidentifier() or is_explicit_form) or name == "Intercept":
            problem = "a name in `terms` has only letters, digits and _, and is not Intercept"
            raise refuse_text(name, problem)
        definitions[name] = replace(_parse_operand(Operand(text, False)), name=name)
    return definitions


def _parse_terms(
    operand_terms: list[OperandTerm], parse_operand: Callable[[Operand], Component]
) -> tuple[list[FormulaTerm], list[Input]]:
    if len(operand_terms) > MAXIMUM_PARAMETER_COUNT:
        message = (
            f"The formula has {len(operand_terms)} terms, and a model has at most"
            f" {MAXIMUM_PARAMETER_COUNT} parameters. Remove some interactions."
        )
        raise RefusalError("limit_exceeded", message, ["formula"])
    terms, offsets = [], []
    for operands in operand_terms:
        name = ":".join(operand.text for operand in operands) or "Intercept"
        components = tuple(map(parse_operand, operands))
        if len(components) > 1 and any(component.direction for component in components):
            raise refuse_text(name, "a monotonic term cannot be part of an interaction")
        if len(components) > 1 and any(component.fusion for component in components):
            raise refuse_text(name, "a fused term cannot be part of an interaction")
        if len(components) > 1 and any(component.bounds for component in components):
            raise refuse_text(name, "a bounded term cannot be part of an interaction")
        if len(components) > 1 and any(component.smooth for component in components):
            problem = "a smooth term cannot be part of an interaction; use ti(), cr() or bs()"
            raise refuse_text(name, problem)
        if len(components) > 1 and any(item.within or item.graph for item in components):
            raise refuse_text(name, "mrf() and within= cannot be part of an interaction")
        if all(component.kind != "offset" for component in components):
            terms.append(FormulaTerm(name, components))
        elif len(components) == 1:
            offsets.append(Input(name, components[0].expression))
        else:
            raise refuse_text(name, "offset() cannot be part of an interaction")
    if len(offsets) > MAXIMUM_OFFSET_COUNT:
        message = f"A formula has at most {MAXIMUM_OFFSET_COUNT} offset() terms."
        raise RefusalError("limit_exceeded", message, ["formula"])
    return terms + _list_parent_terms(terms), offsets


def _list_parent_terms(terms: list[FormulaTerm]) -> list[FormulaTerm]:
    """Return a term with credibility for each factor of `within` that the formula lacks."""
    effects = [term.components[0] for term in terms if len(term.components) == 1]
    shrunk = {item.expression for item in effects if item.credibility and not item.graph}
    parents = {parent.expression: parent for item in effects for parent in item.within}
    return [FormulaTerm(item.name, (item,)) for key, item in parents.items() if key not in shrunk]


def _add_inputs(left: Input, right: Input) -> Input:
    return Input(
        f"{left.name} + {right.name}", Expression("add", (left.expression, right.expression))
    )


def _parse_role(text: str | None, scope: ModelSpecification | None) -> Input | None:
    """Parse the name of a column, which may have any characters, or else an expression."""
    if text is None:
        return None
    try:
        expression = parse_expression(text)
    except RefusalError as error:
        return Input(text, _require_column(text, error))
    return Input(text, _prefer_column(text, bind_references(expression, scope)))


def _bind_component(component: Component, scope: ModelSpecification | None) -> Component:
    if smooth := component.smooth:
        margins = (replace(x, argument=bind_references(x.argument, scope)) for x in smooth.margins)
        smooth = replace(smooth, margins=tuple(margins))
    return replace(
        component,
        expression=bind_references(component.expression, scope),
        period=component.period and bind_references(component.period, scope),
        smooth=smooth,
        within=tuple(_bind_component(parent, scope) for parent in component.within),
    )


def _require_column(name: str, error: RefusalError) -> Expression:
    """Return the column `name`, with the syntax error to show if it turns out not to exist."""
    return Expression("column", constants=(name, str(error)))


def _prefer_column(name: str, expression: Expression) -> Expression:
    column = create_column(name)
    return column if expression == column else Expression("alternative", (column, expression))


def _parse_operand(operand: Operand) -> Component:
    name = operand.text
    if operand.is_column:
        return Component(name=name, expression=create_column(name))
    try:
        return _parse_node(name, parse_syntax(name))
    except UnsupportedSyntaxError as error:
        raise refuse_text(name, error) from None


def _parse_node(name: str, node: ast.expr) -> Component:
    if not isinstance(node, ast.Call):
        return Component(name=name, expression=translate_node(node))
    match get_function_name(node):
        case "C":
            return _parse_categorical(name, node)
        case "period":
            return _parse_categorical(name, ast.Call(_C, [node], []))
        case "mrf":
            return _parse_random_field(name, node)
        case "poly":
            return _parse_polynomial(name, node)
        case "bs" | "cr":
            expression, options = parse_spline(node)
            return Component(name=name, expression=expression, kind="spline", spline=options)
        case function if function in SMOOTH_FUNCTIONS:
            smooth = parse_smooth(node)
            expression = smooth.margins[0].argument
            return Component(name=name, expression=expression, kind="smooth", smooth=smooth)
        case function if function in DIRECTIONS:
            return _parse_monotonic(name, node, DIRECTIONS[function])
        case "fused":
            return _parse_fused(name, node)
        case "bounded":
            return _parse_bounded(name, node)
        case "offset":
            argument = bind_arguments(node, ["x"])["x"]
            return Component(name=name, expression=translate_node(argument), kind="offset")
    return Component(name=name, expression=translate_node(node))


def _parse_monotonic(name: str, call: ast.Call, direction: Literal[-1, 1]) -> Component:
    argument = bind_arguments(call, ["term"])["term"]
    component = _parse_node(name, argument)
    spline = component.spline
    if (
        component.direction
        or component.fusion
        or component.bounds
        or component.within
        or component.graph
        or component.kind not in ("inferred", "factor", "spline")
        or (spline and spline.function != "bs")
    ):
        raise UnsupportedSyntaxError("a monotonic term is one factor, number, cut() or bs()")
    if spline and spline.is_centered:
        raise UnsupportedSyntaxError("a monotonic spline cannot be centred")
    return replace(component, name=name, direction=direction)


def _parse_fused(name: str, call: ast.Call) -> Component:
    arguments = bind_arguments(call, ["term"], FUSION_OPTIONS)
    component = _parse_node(name, arguments["term"])
    is_penalized = component.direction or component.fusion or component.credibility
    if is_penalized or component.bounds or component.kind not in ("inferred", "factor"):
        raise UnsupportedSyntaxError("a fused term is one factor or cut(), without another penalty")
    return replace(component, name=name, kind="factor", fusion=read_fusion(arguments))


def _parse_bounded(name: str, call: ast.Call) -> Component:
    arguments = bind_arguments(call, ["term"], BOUND_OPTIONS)
    component = _parse_node(name, arguments["term"])
    is_constrained = component.direction or component.fusion or component.bounds
    is_wide = component.within or component.graph
    if is_constrained or is_wide or component.kind not in ("inferred", "factor"):
        problem = "a bounded term is one factor, number or cut(), without another constraint"
        raise UnsupportedSyntaxError(problem)
    return replace(component, name=name, bounds=read_bounds(arguments, component.kind == "factor"))


def _parse_categorical(name: str, call: ast.Call) -> Component:
    arguments = bind_arguments(
        call, ["data"], ["contrasts", "levels", "missing", "fallback", "credibility", "within"]
    )
    reference = _find_reference(arguments["contrasts"]) if "contrasts" in arguments else None
    uses_exposure = reference is not None and get_function_name(reference) == "most_exposure"
    levels, data = arguments.get("levels"), arguments["data"]
    period, first_period = _parse_period(data)
    return Component(
        name=name,
        expression=period.arguments[0] if period else translate_node(data),
        period=period,
        first_period=first_period,
        kind="factor",
        levels=None if levels is None else tuple(read_distinct_labels(read_items(levels))),
        reference=None if reference is None or uses_exposure else read_literal(reference),
        uses_exposure_reference=uses_exposure,
        missing_label=read_literal(arguments["missing"]) if "missing" in arguments else None,
        fallback=read_literal(arguments["fallback"]) if "fallback" in arguments else None,
        credibility=read_credibility(arguments.get("credibility")),
        within=_parse_parents(arguments),
    )


def _parse_period(node: ast.expr) -> tuple[Expression | None, Label]:
    """Return the call of `period`, and apart from it its `first`, which only a factor has."""
    if not (isinstance(node, ast.Call) and get_function_name(node) == "period"):
        return None, None
    call = ast.Call(node.func, node.args, [item for item in node.keywords if item.arg != "first"])
    period = translate_node(call, may_declare_order=True)
    first = next((read_literal(item.value) for item in node.keywords if item.arg == "first"), None)
    option = period.constants[0]
    assert isinstance(option, str | int)
    if first is not None and not get_cycle_length(option):
        raise UnsupportedSyntaxError("first applies only to a cycle, or to a format without a year")
    if first is not None and parse_period(option, first) is None:
        raise UnsupportedSyntaxError(f"first={first!r} does not match {format_option(option)}")
    return period, first


def _parse_parents(arguments: Mapping[str, ast.expr]) -> tuple[Component, ...]:
    """Return the factors of `within`, with an estimated credibility unless they state one."""
    if (node := arguments.get("within")) is None:
        return ()
    if "credibility" not in arguments:
        raise UnsupportedSyntaxError("within needs credibility=auto or a given credibility")
    parents = []
    for item in node.elts if isinstance(node, ast.List | ast.Tuple) else [node]:
        if isinstance(item, ast.Constant):
            raise UnsupportedSyntaxError("within lists columns without quotes, as in [district]")
        is_factor = isinstance(item, ast.Call) and get_function_name(item) == "C"
        call = item if is_factor and isinstance(item, ast.Call) else ast.Call(_C, [item], [])
        names = {keyword.arg for keyword in call.keywords}
        if "within" in names or ast.dump(call.args[0] if call.args else call) == ast.dump(
            arguments["data"]
        ):
            raise UnsupportedSyntaxError("within lists other columns, as in [district, region]")
        if "credibility" not in names:
            keyword = ast.keyword("credibility", ast.Name("auto"))
            call = ast.Call(call.func, call.args, [*call.keywords, keyword])
        parents.append(_parse_categorical(ast.unparse(call), call))
    return tuple(parents)


def _parse_random_field(name: str, call: ast.Call) -> Component:
    arguments = bind_arguments(call, ["x"], ["graph", "strength", "missing"])
    return Component(
        name=name,
        expression=translate_node(arguments["x"]),
        kind="factor",
        missing_label=read_literal(arguments["missing"]) if "missing" in arguments else None,
        credibility=read_graph_strength(arguments.get("strength")),
        graph=read_graph_name(arguments.get("graph")),
    )


def _find_reference(contrasts: ast.expr) -> ast.expr | None:
    parameter = {"Treatment": "reference", "contr.treatment": "base"}.get(
        get_function_name(contrasts)
    )
    if parameter is None:
        raise UnsupportedSyntaxError("the only contrast is Treatment(reference='label')")
    if not isinstance(contrasts, ast.Call):
        return None
    return bind_arguments(contrasts, [], [parameter]).get(parameter)


def _parse_polynomial(name: str, call: ast.Call) -> Component:
    arguments = bind_arguments(call, ["x"], ["degree", "raw"])
    degree = read_number(arguments["degree"]) if "degree" in arguments else 1
    if type(degree) is not int or not 1 <= degree <= MAXIMUM_POLYNOMIAL_DEGREE:
        raise UnsupportedSyntaxError(f"degree must be from 1 to {MAXIMUM_POLYNOMIAL_DEGREE}")
    return Component(
        name=name,
        expression=translate_node(arguments["x"]),
        kind="raw_polynomial" if read_flag(arguments.get("raw"), False) else "polynomial",
        degree=degree,
    )
