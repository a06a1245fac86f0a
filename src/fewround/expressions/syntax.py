"""Translation of Python syntax to expressions. Only listed constructs pass; nothing is executed."""

import ast
import itertools
import math
import re
import unicodedata
import warnings
from collections.abc import Callable, Sequence

from fewround.columns.text import compose_accents
from fewround.errors import RefusalError, suggest_match
from fewround.expressions.nodes import Expression, create_column, create_constant
from fewround.expressions.operators import OPERATORS
from fewround.expressions.orders import (
    ORDER_DECLARATIONS,
    ORDER_PRESERVING_OPERATORS,
    ORDERING_OPERATORS,
    find_declaration,
)
from fewround.expressions.period_formats import find_format_problem
from fewround.limits import MAXIMUM_LABEL_LENGTH
from fewround.protocol.aggregate import Label

MAXIMUM_EXPRESSION_DEPTH = 40
MAXIMUM_BAND_COUNT = 250

_OPERATOR_NAMES = {
    syntax_type: name
    for name, operator in OPERATORS.items()
    for syntax_type in operator.syntax_types
}
ORDERING_SYNTAX = {key: name for key, name in _OPERATOR_NAMES.items() if name in ORDERING_OPERATORS}
_FUNCTION_NAMES = [name for name, operator in OPERATORS.items() if operator.is_function]
_ALIASES = {"isna": "isnull", "isnan": "isnull", "notna": "notnull", "absolute": "abs"}
_SYNTAX_HINTS = {
    r"[^=!<>]=[^=]": "write == to compare",
    r"(?<![\w'\"])\d{4}-\d\d?-\d": "put a date in quotes, as in '2024-12-31'",
    r"<>": "write != for unequal",
    r"\b(AND|OR|NOT|IN)\b|&&|\|\|": "write and, or, not, in",
    r"\b(class|from|as|return|global|lambda)\b(?!\.\w+\s*\()": "enclose a column named class,"
    " from or another Python keyword in backquotes",
    r"\bas\.(factor|character|ordered)\s*\(": "write C(x) for a factor",
    r"\bas\.(numeric|double|integer)\s*\(": "write x for a number, or lookup() to convert text",
    r"\bis\.na\s*\(": "write isnull(x) to test for null",
}
_OPERATOR_HINTS: dict[type, str] = {
    ast.BitXor: "; write ** for a power",
    ast.Is: "; write isnull(x) to test for null",
    ast.IsNot: "; write notnull(x) to test for null",
}
_FUNCTION_HINTS = {  # functions of R and patsy
    **dict.fromkeys(["factor", "relevel"], " Write C(x) for a factor."),
    **dict.fromkeys(["ns", "s", "cc"], " For a curve, use bs(), cr(), poly() or cut()."),
    **dict.fromkeys(["scale", "center", "standardize"], " Numbers need no centring or scaling."),
    **dict.fromkeys(["pmin", "pmax", "min", "max"], " Write minimum(x, y) or maximum(x, y)."),
    "cbind": " Write the proportion, as I(successes / trials), and pass the trials as weights.",
    "ifelse": " Write where(condition, x, y).",
}
_TERM_FUNCTION_NAMES = ("C", "poly", "bs", "cr", "offset")
# An escaped quote begins no string. Otherwise the search would take quadratic time.
STRING_OR_QUOTED_NAME = re.compile(r"""(?<!\\)(?:'(?:\\.|[^'\\])*'|"(?:\\.|[^"\\])*")|`([^`]*)`""")


class UnsupportedSyntaxError(Exception):
    """A clause that says what is wrong; `refuse_text` adds the text in which it occurs."""


def refuse_text(text: str, problem: object) -> RefusalError:
    shown = text if len(text) <= 200 else f"{text[:200]}..."
    return RefusalError("invalid_model", f"Cannot use {shown!r}: {problem}.", [shown])


def parse_syntax(text: str) -> ast.expr:
    """Parse `text`, in which a column's name may be enclosed in backquotes."""
    unquoted = STRING_OR_QUOTED_NAME.sub("", text)
    if "#" in unquoted:  # Python would ignore the rest of the line
        raise UnsupportedSyntaxError("enclose a column name that has a # in backquotes")
    for name in re.findall(r"\w+", unquoted):
        if not unicodedata.is_normalized("NFKC", name):  # Python would read `nº` as `no`
            raise UnsupportedSyntaxError(f"enclose the column name {name} in backquotes")
    if quote := re.search("[\u2018-\u201f]", unquoted):
        raise UnsupportedSyntaxError(f"replace the typographic quote {quote[0]} by ' or \"")
    source = re.sub(rf"{STRING_OR_QUOTED_NAME.pattern}|([^\S\n])", _convert_token, text)
    try:
        with warnings.catch_warnings(action="ignore"):
            root = ast.parse(f"({source}\n)", mode="eval").body
    except (SyntaxError, ValueError) as error:
        hints = [hint for pattern, hint in _SYNTAX_HINTS.items() if re.search(pattern, text)]
        raise UnsupportedSyntaxError("; ".join(["the syntax is not valid", *hints])) from error
    except (RecursionError, MemoryError) as error:
        raise UnsupportedSyntaxError("it is nested too deeply") from error
    if (root.lineno, root.col_offset) == (1, 0) and not isinstance(
        root, ast.Tuple | ast.GeneratorExp
    ):
        raise UnsupportedSyntaxError("it closes a parenthesis that it has not opened")
    nodes: list[ast.AST] = [root]
    for _ in range(MAXIMUM_EXPRESSION_DEPTH):
        nodes = [child for node in nodes for child in ast.iter_child_nodes(node)]
    if nodes:
        raise UnsupportedSyntaxError(f"it is nested more than {MAXIMUM_EXPRESSION_DEPTH} deep")
    return root


def _convert_token(match: re.Match[str]) -> str:
    """Return Python text for a string, a name in backquotes, or a space such as U+00A0."""
    if match[2]:
        return " "
    return match[0] if match[1] is None else f" Q({match[1]!r}) "


def parse_expression(text: str) -> Expression:
    try:
        return translate_node(parse_syntax(text))
    except UnsupportedSyntaxError as error:
        raise refuse_text(text, error) from None


def get_function_name(node: ast.expr) -> str:
    """Return the name that `node` is or calls, without the prefix `np.`; otherwise ""."""
    match node.func if isinstance(node, ast.Call) else node:
        case ast.Name(name) | ast.Attribute(ast.Name("np" | "numpy" | "pd"), name):
            return _ALIASES.get(name, name)
        case ast.Attribute(ast.Name(prefix), name):
            return f"{prefix}.{name}"
    return ""


def bind_arguments(
    call: ast.Call, required: Sequence[str], optional: Sequence[str] = ()
) -> dict[str, ast.expr]:
    """Return the arguments of `call` by parameter name."""
    names = [*required, *optional]
    arguments = dict(zip(names, call.args, strict=False))
    for keyword in call.keywords:
        if keyword.arg not in names or keyword.arg in arguments:
            break
        arguments[keyword.arg] = keyword.value
    if len(arguments) < len(call.args) + len(call.keywords) or set(required) - set(arguments):
        signature = ", ".join([*required, *(f"{name}=..." for name in optional)])
        raise UnsupportedSyntaxError(f"expected {get_function_name(call)}({signature})")
    return arguments


def read_literal(node: ast.expr) -> Label:
    match node:
        case ast.Constant(str(value)):
            if len(value) > MAXIMUM_LABEL_LENGTH or re.search("[\ud800-\udfff]", value):
                raise UnsupportedSyntaxError(
                    f"text must be Unicode of at most {MAXIMUM_LABEL_LENGTH} characters"
                )
            return compose_accents(value)
        case ast.Constant(int(value) | float(value)):
            if abs(value) >= (2**64 if isinstance(value, int) else math.inf):
                raise UnsupportedSyntaxError("a number is too large")
            return value
        case ast.UnaryOp(ast.USub(), ast.Constant(int() | float()) as operand):
            number = -read_number(operand)
            return number if number >= -(2**63) else float(number)
    raise UnsupportedSyntaxError(f"expected a number or quoted text, not {ast.unparse(node)}")


def read_unnormalized_text(node: ast.expr) -> str:
    """Unlike a label, the name of a column or a coefficient keeps its Unicode form."""
    label = read_literal(node)
    return str(node.value if isinstance(node, ast.Constant) else label)


def read_number(node: ast.expr) -> float:
    value = read_literal(node)
    if not isinstance(value, int | float):
        raise UnsupportedSyntaxError(f"expected a number, not {value!r}")
    return value


def read_flag(node: ast.expr | None, default: bool) -> bool:
    return default if node is None else bool(read_number(node))


def read_items(node: ast.expr) -> list[ast.expr]:
    if not isinstance(node, ast.List | ast.Tuple | ast.Set) or not node.elts:
        raise UnsupportedSyntaxError(f"expected a list such as [1, 2], not {ast.unparse(node)}")
    return node.elts


def read_distinct_labels(nodes: Sequence[ast.expr]) -> list[Label]:
    labels = [read_literal(node) for node in nodes]
    if len(set(labels)) < len(labels):
        repeated = next(label for index, label in enumerate(labels) if label in labels[:index])
        raise UnsupportedSyntaxError(f"{repeated!r} is listed twice")
    return labels


def translate_node(node: ast.expr, may_declare_order: bool = False) -> Expression:
    match node:
        case ast.Call() if may_declare_order and get_function_name(node) in ORDER_DECLARATIONS:
            is_period = get_function_name(node) == "period"
            return _translate_period(node) if is_period else _translate_code_points(node)
        case ast.Name(name):
            return create_column(name)
        case ast.Constant() | ast.UnaryOp(ast.USub(), ast.Constant()):
            return create_constant(read_literal(node))
        case ast.UnaryOp(ast.UAdd(), operand):
            return translate_node(operand)
        case ast.UnaryOp(operator, operand):
            return _translate_operation(operator, [operand])
        case ast.BinOp(left, binary_operator, right):
            return _translate_operation(binary_operator, [left, right])
        case ast.BoolOp(boolean_operator, operands):
            return _translate_operation(boolean_operator, operands)
        case ast.Compare(left, [comparison], [right]):
            return _translate_comparison(left, comparison, right)
        case ast.Compare(left, [first, second], [middle, right]) if not any(
            isinstance(child, ast.Compare) for child in ast.walk(middle)
        ):
            pair = (
                _translate_comparison(left, first, middle),
                _translate_comparison(middle, second, right),
            )
            return Expression("and", pair)
        case ast.Compare():
            raise UnsupportedSyntaxError("join comparisons with `and` or `or`")
        case ast.Call():
            return _translate_call(node)
    raise UnsupportedSyntaxError(
        f"{ast.unparse(node)} is not supported; enclose an unusual column name in backquotes"
    )


def _translate_operation(operator: ast.AST, operands: Sequence[ast.expr]) -> Expression:
    if type(operator) not in _OPERATOR_NAMES:
        hint = _OPERATOR_HINTS.get(type(operator), "")
        raise UnsupportedSyntaxError(
            f"the operator {type(operator).__name__} is not supported{hint}"
        )
    arguments = (translate_node(node, type(operator) in ORDERING_SYNTAX) for node in operands)
    return Expression(_OPERATOR_NAMES[type(operator)], tuple(arguments))


def _translate_comparison(left: ast.expr, operator: ast.cmpop, right: ast.expr) -> Expression:
    is_none = isinstance(right, ast.Constant) and right.value is None
    if is_none and isinstance(operator, ast.Is | ast.IsNot | ast.Eq | ast.NotEq):
        test = Expression("isnull", (translate_node(left),))
    elif isinstance(operator, ast.In | ast.NotIn):
        members = tuple(map(read_literal, read_items(right)))
        test = Expression("in", (translate_node(left),), members)
    elif any(
        isinstance(side, ast.Call) and get_function_name(side) == "hash" for side in (left, right)
    ):
        raise UnsupportedSyntaxError("hash() is an integer; write, for example, hash(id) % 10 < 2")
    else:
        return order_bands(_translate_operation(operator, [left, right]))
    is_negated = isinstance(operator, ast.IsNot | ast.NotEq | ast.NotIn)
    return Expression("not", (test,)) if is_negated else test


def order_bands(comparison: Expression) -> Expression:
    """Translate `cut(...) < label` and its like to the list of the bands that it selects."""
    if comparison.operator not in ORDERING_OPERATORS:
        return comparison
    if declaration := find_declaration(comparison):
        _check_declarations(declaration, comparison.arguments)
        return comparison
    bands, label = sorted(comparison.arguments, key=lambda item: not _find_band_order(item))
    if not (labels := _find_band_order(bands)):
        return comparison
    if not _has_only_labels(bands, labels):
        raise UnsupportedSyntaxError(
            "a label that is not a band of cut() has no order; list the labels with `in [...]`"
        )
    if label.operator != "constant" or label.constants[0] not in labels:
        raise UnsupportedSyntaxError("order the bands of cut() only against one of their labels")
    selects_lower = comparison.operator.startswith("less") == (bands is comparison.arguments[0])
    count = labels.index(label.constants[0]) + (
        comparison.operator.endswith("equal") == selects_lower
    )
    test = Expression("in", (bands,), labels[:count] or labels)
    return test if selects_lower == bool(count) else Expression("not", (test,))


def _check_declarations(declaration: Expression, operands: Sequence[Expression]) -> None:
    others = (item for item in operands if item.operator in ORDER_DECLARATIONS)
    if any(
        (e.operator, e.constants) != (declaration.operator, declaration.constants) for e in others
    ):
        raise UnsupportedSyntaxError("both operands of a comparison must declare the same order")


def _list_label_arguments(expression: Expression) -> tuple[Expression, ...]:
    """Return the arguments whose labels `expression` may return."""
    return expression.arguments[-2:] if expression.operator in ORDER_PRESERVING_OPERATORS else ()


def _find_band_order(expression: Expression) -> tuple[Label, ...]:
    """Return the labels of the first `cut` whose text `expression` may return, or ()."""
    if expression.operator == "cut":
        labels = expression.constants[3::2]
        return labels if any(isinstance(label, str) for label in labels) else ()
    return next(filter(None, map(_find_band_order, _list_label_arguments(expression))), ())


def _has_only_labels(expression: Expression, order: tuple[Label, ...]) -> bool:
    if expression.operator == "cut":
        return expression.constants[3::2] == order
    if expression.operator not in ("constant", *ORDER_PRESERVING_OPERATORS):
        return False
    return set(expression.constants[::2]) <= {None, *order} and all(
        _has_only_labels(argument, order) for argument in _list_label_arguments(expression)
    )


def _translate_call(call: ast.Call) -> Expression:
    name = get_function_name(call)
    if name in _FUNCTION_NAMES:
        arguments = bind_arguments(call, "xyz"[: OPERATORS[name].operand_count])
        return Expression(name, tuple(translate_node(arguments[key]) for key in sorted(arguments)))
    if name in _TRANSLATORS:
        return _TRANSLATORS[name](call)
    if name in _TERM_FUNCTION_NAMES:
        raise UnsupportedSyntaxError(f"{name}() must be a whole term on the right of ~")
    if name in ORDER_DECLARATIONS:
        term = "a whole factor, or " if name == "period" else ""
        raise UnsupportedSyntaxError(f"{name}() must be {term}a whole operand of <, <=, > or >=")
    known = sorted([*_FUNCTION_NAMES, *_TRANSLATORS, *_TERM_FUNCTION_NAMES, *ORDER_DECLARATIONS])
    hint = _FUNCTION_HINTS.get(name) or suggest_match(name, known)
    raise UnsupportedSyntaxError(
        f"the function {name or ast.unparse(call.func)} is not supported."
        f"{hint} The functions are {', '.join(known)}"
    )


def _translate_argument(call: ast.Call) -> Expression:
    return translate_node(bind_arguments(call, ["x"])["x"])


def _translate_quoted_name(call: ast.Call) -> Expression:
    return create_column(read_unnormalized_text(bind_arguments(call, ["name"])["name"]))


def _translate_clip(call: ast.Call) -> Expression:
    arguments = bind_arguments(call, ["x"], ["lower", "upper"])
    result = translate_node(arguments["x"])
    limits = []
    for name, operator in (("lower", "maximum"), ("upper", "minimum")):
        if name in arguments and ast.unparse(arguments[name]) != "None":
            limits.append(read_number(arguments[name]))
            result = Expression(operator, (result, create_constant(limits[-1])))
    if limits != sorted(limits):
        raise UnsupportedSyntaxError("lower exceeds upper")
    return result


def _read_edge(node: ast.expr) -> float:
    text = ast.unparse(node)
    if re.fullmatch(r"-?((np|numpy|math)\.)?inf", text):
        return -math.inf if text.startswith("-") else math.inf
    if isinstance(read_literal(node), str):
        raise UnsupportedSyntaxError(
            f"an edge must be a number, not {text}; for dates, cut year(x) or a difference of dates"
        )
    return read_number(node)


def _translate_cut(call: ast.Call) -> Expression:
    arguments = bind_arguments(call, ["x", "bins"], ["right", "labels", "include_lowest"])
    edges = [_read_edge(node) for node in read_items(arguments["bins"])]
    pairs = list(itertools.pairwise(edges))
    if not 1 <= len(pairs) <= MAXIMUM_BAND_COUNT or any(low >= high for low, high in pairs):
        raise UnsupportedSyntaxError(f"bins must be 2 to {MAXIMUM_BAND_COUNT + 1} increasing edges")
    is_right_closed = read_flag(arguments.get("right"), True)
    includes_lowest = read_flag(arguments.get("include_lowest"), False)
    labels: list[Label] = [
        f"{'[' if includes_lowest and low == edges[0] else '('}{low}, {high}]"
        if is_right_closed
        else f"[{low}, {high})"
        for low, high in pairs
    ]
    if "labels" in arguments:
        labels = read_distinct_labels(read_items(arguments["labels"]))
        if len(labels) != len(pairs):
            raise UnsupportedSyntaxError(f"{len(edges)} edges need {len(pairs)} labels")
    constants: list[Label] = [is_right_closed, includes_lowest]
    for edge, label in itertools.zip_longest(edges, labels):
        constants += [edge if math.isfinite(edge) else str(edge), label]  # JSON has no infinity
    return Expression("cut", (translate_node(arguments["x"]),), tuple(constants[:-1]))


def _translate_mapping(call: ast.Call) -> Expression:
    """Translate `group(x, {group: [label, ...]})` or `lookup(x, {label: number})`."""
    operator = get_function_name(call)
    arguments = bind_arguments(call, ["x", "mapping"], ["default"])
    mapping = arguments["mapping"]
    if operator == "lookup" and (names := _read_table_column(mapping)):
        default = read_literal(arguments["default"]) if "default" in arguments else None
        return Expression("table_lookup", (translate_node(arguments["x"]),), (default, *names))
    if not isinstance(mapping, ast.Dict) or not mapping.keys or None in mapping.keys:
        example = "{'North': ['A', 'B']}" if operator == "group" else "{'A': 1.1, 'B': 0.9}"
        table = ", or a table's column such as zones.zone" if operator == "lookup" else ""
        raise UnsupportedSyntaxError(f"expected a mapping such as {example}{table}")
    pairs = [(key, value) for key, value in zip(mapping.keys, mapping.values, strict=True) if key]
    read_result: Callable[[ast.expr], Label] = read_number
    if operator == "group":
        pairs = [(member, name) for name, members in pairs for member in read_items(members)]
        read_result = read_literal
    constants = [read_result(arguments["default"]) if "default" in arguments else None]
    keys = read_distinct_labels([key for key, _ in pairs])
    for key, (_, result) in zip(keys, pairs, strict=True):
        constants += [key, read_result(result)]
    return Expression(operator, (translate_node(arguments["x"]),), tuple(constants))


def _read_table_column(node: ast.expr) -> tuple[str, str] | None:
    """Return the names in `table.column`, whose column may be in backquotes."""
    match node:
        case ast.Attribute(ast.Name(table), column):
            return table, column
        case ast.Call(ast.Attribute(ast.Name(table), "Q"), [column_node], []):
            return table, read_unnormalized_text(column_node)
    return None


def _translate_prediction(call: ast.Call) -> Expression:
    """Return `predict` with the model's name, and whether its exposure is 1."""
    arguments = bind_arguments(call, ["model"], ["exposure"])
    if "exposure" in arguments and ast.unparse(arguments["exposure"]) not in ("1", "1.0"):
        raise UnsupportedSyntaxError("exposure can only be 1; multiply that rate by another one")
    is_text = isinstance(node := arguments["model"], ast.Constant)
    name = create_column(read_unnormalized_text(node)) if is_text else translate_node(node)
    if name.operator != "column":
        raise UnsupportedSyntaxError("expected a name under [models], as in predict(frequency)")
    return Expression("predict", (), (name.constants[0], "exposure" in arguments))


def _translate_hash(call: ast.Call) -> Expression:
    arguments = bind_arguments(call, ["x"], ["seed"])
    seed = read_number(arguments["seed"]) if "seed" in arguments else 0
    if type(seed) is not int:
        raise UnsupportedSyntaxError("seed must be an integer")
    return Expression("hash", (translate_node(arguments["x"]),), (seed,))


def _translate_period(call: ast.Call) -> Expression:
    """Return `period` with the format or the cycle's length, and then the placeholders."""
    arguments = bind_arguments(call, ["x"], ["format", "cycle", "placeholders"])
    if ("format" in arguments) == ("cycle" in arguments):
        raise UnsupportedSyntaxError(
            "period() needs either format, as in format='%d%m%y', or cycle, as in cycle=12"
        )
    is_cycle = "cycle" in arguments
    option = read_number(arguments["cycle"]) if is_cycle else str(read_literal(arguments["format"]))
    if problem := find_format_problem(option):
        raise UnsupportedSyntaxError(problem)
    nodes = read_items(arguments["placeholders"]) if "placeholders" in arguments else []
    constants = (option, *read_distinct_labels(nodes))
    return Expression("period", (translate_node(arguments["x"]),), constants)


def _translate_code_points(call: ast.Call) -> Expression:
    arguments = bind_arguments(call, ["x"], ["check_periods"])
    checks_periods = read_flag(arguments.get("check_periods"), False)
    return Expression("code_points", (translate_node(arguments["x"]),), (checks_periods,))


def _translate_legacy(call: ast.Call) -> Expression:
    if (column := _translate_argument(call)).operator != "column":
        raise UnsupportedSyntaxError("the argument of legacy() must be a column")
    return Expression("legacy", (column,))


_TRANSLATORS: dict[str, Callable[[ast.Call], Expression]] = {
    "I": _translate_argument,
    "Q": _translate_quoted_name,
    "clip": _translate_clip,
    "cut": _translate_cut,
    "group": _translate_mapping,
    "lookup": _translate_mapping,
    "predict": _translate_prediction,
    "hash": _translate_hash,
    "legacy": _translate_legacy,
    "notnull": lambda call: Expression(
        "not", (Expression("isnull", (_translate_argument(call),)),)
    ),
    "square": lambda call: Expression("power", (_translate_argument(call), create_constant(2))),
}
