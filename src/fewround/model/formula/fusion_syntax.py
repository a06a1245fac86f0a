"""The options of `fused()`."""

import ast
from collections.abc import Mapping

from fewround.expressions.syntax import UnsupportedSyntaxError
from fewround.model.design.design import Fusion

FUSION_OPTIONS = ("strength", "groups", "pairs")
MAXIMUM_GROUP_COUNT = 100


def read_fusion(arguments: Mapping[str, ast.expr]) -> Fusion:
    """Return the `Fusion` of the `FUSION_OPTIONS` among `arguments`."""
    strength, group_count, pairs = (
        node.value if isinstance(node := arguments.get(name), ast.Constant) else None
        for name in FUSION_OPTIONS
    )
    if isinstance(strength, int | float) and strength is not True and 0 < strength < 1e30:
        return _check_options(arguments, Fusion(strength=float(strength)), pairs)
    if "strength" in arguments:
        raise UnsupportedSyntaxError("strength must be a positive number")
    if type(group_count) is int and 2 <= group_count <= MAXIMUM_GROUP_COUNT:
        fusion = Fusion(group_count=group_count, is_unordered=pairs == "all")
        return _check_options(arguments, fusion, pairs)
    if "groups" in arguments:
        message = f"groups must be a whole number from 2 to {MAXIMUM_GROUP_COUNT}"
        raise UnsupportedSyntaxError(message)
    return _check_options(arguments, Fusion(), pairs)


def _check_options(arguments: Mapping[str, ast.expr], fusion: Fusion, pairs: object) -> Fusion:
    if "strength" in arguments and "groups" in arguments:
        raise UnsupportedSyntaxError("fused() takes strength or groups, but not both")
    if "pairs" in arguments and pairs not in ("adjacent", "all"):
        raise UnsupportedSyntaxError("pairs must be 'adjacent' or 'all'")
    if pairs == "all" and fusion.group_count is None:
        raise UnsupportedSyntaxError("pairs='all' needs a number of groups, as in groups=5")
    return fusion
