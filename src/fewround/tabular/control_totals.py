"""Compares a table with the totals that its source states."""

from decimal import Decimal

import pyarrow as pa
import pyarrow.compute as pc

from fewround.errors import RefusalError, suggest_match

_SUMMATION_TOLERANCE = 1e-12  # relative to the sum of the magnitudes


def check_control_total(table: pa.Table, name: str, expected: Decimal) -> None:
    """Refuse `table` unless the sum of column `name` rounds to `expected`, at its last digit."""
    if name not in table.column_names:
        message = f"--expect-total names {name!r}, which is no column."
        raise RefusalError("invalid_value", message + suggest_match(name, table.column_names))
    kind = table[name].type
    numeric_tests = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal)
    if not (kind == pa.bool_() or any(is_kind(kind) for is_kind in numeric_tests)):
        message = f"--expect-total needs a column of numbers, but {name!r} has the type {kind}."
        raise RefusalError("invalid_value", message, [name])
    values = table[name].cast(pa.float64(), safe=False)
    values = values.filter(pc.invert(pc.is_nan(values)))
    total, magnitude = (pc.sum(terms, min_count=0).as_py() for terms in (values, pc.abs(values)))
    exponent = int(expected.as_tuple().exponent)
    tolerance = 10.0**exponent / 2 + _SUMMATION_TOLERANCE * min(magnitude, 1e300)
    if not abs(total - float(expected)) <= tolerance:
        raise RefusalError(
            "invalid_value",
            f"Column {name!r} sums to {total:,.{max(-exponent, 0)}f}, but --expect-total states"
            f" {expected:,f}. Export the rows again, once each and without subtotals.",
            [name],
        )
