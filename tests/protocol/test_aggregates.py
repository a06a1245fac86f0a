from dataclasses import dataclass, field

import numpy as np

from fewround.protocol.aggregate import (
    Aggregate,
    DataError,
    Range,
    merge_aggregates,
    pack_result,
    unpack_result,
)
from fewround.protocol.codec import create_decoder, encode_value


@dataclass
class Totals:
    matrix: np.ndarray = field(default_factory=lambda: np.zeros((2, 3)))
    absent: np.ndarray | None = None
    row_count: int = 0
    ranges: tuple = field(default_factory=lambda: (Range(), Range()))
    labels: set = field(default_factory=set)
    kinds: dict = field(default_factory=dict)
    errors: list = field(default_factory=list)


def merge_results(*results):
    decode = create_decoder(Aggregate).decode
    return merge_aggregates([decode(encode_value(pack_result(result))) for result in results])


def test_each_type_of_field_merges_by_its_own_rule():
    matrix = np.arange(6.0).reshape(3, 2).T
    first = Totals(matrix, None, 2, (Range(-1, 4), Range()), {"a"}, {"x:y": {1}})
    second = Totals(matrix, None, 3, (Range(2, 7), Range()), {None}, {"x:y": {2}, "": {3}})
    merged = unpack_result(merge_results(first, Totals(), second), Totals())
    np.testing.assert_array_equal(merged.matrix, 2 * matrix)
    assert (merged.absent, repr(merged.row_count)) == (None, "5")
    assert merged.ranges == (Range(-1, 7), Range())
    assert (merged.labels, merged.kinds) == ({"a", None}, {"x:y": {1, 2}, "": {3}})


def test_errors_replace_the_other_fields():
    error = DataError("null_value", "x", "problem")
    merged = merge_results(Totals(row_count=1), Totals(errors=[error]))
    assert (merged.errors, merged.shape) == ([error], (0, 0))
