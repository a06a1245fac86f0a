"""The mean response of a saved model in encoded rows, and with it the operator `predict`."""

from collections import Counter
from functools import reduce

import numpy as np

from fewround.expressions.nodes import Expression, create_column, list_columns
from fewround.expressions.operands import EvaluationError
from fewround.expressions.operators import OPERATORS, Operator
from fewround.lru import LruCache
from fewround.model.average_levels import add_average_level, find_open_factors
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.design_matrix import compute_predictor, tabulate_term
from fewround.model.design.encoding import Encoder, create_scoring_design, slice_batch
from fewround.model.design.predictions import load_component
from fewround.model.design.saved import convert_to_working
from fewround.model.families.families import get_family
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Batch, Column


def tabulate_effects(design: Design, coefficients: FloatArray) -> tuple[Design, list[FloatArray]]:
    """Return `design` with a level for unseen labels, and the effect of each term in its cells."""
    estimate = convert_to_working(design, coefficients)
    extended = reduce(add_average_level, find_open_factors(design), design)
    return extended, [tabulate_term(extended, term) @ estimate for term in extended.terms]


class Predictor:
    """The model's filter, response and weights are unused."""

    def __init__(self, design: Design, coefficients: FloatArray) -> None:
        self._extended, self._effects = tabulate_effects(design, coefficients)
        self.fallback_row_counts = Counter[str]()  # of all the batches so far
        self.design = create_scoring_design(design)
        self.encoder = Encoder(
            self.design,
            fallback_row_counts=self.fallback_row_counts,
            open_indices=find_open_factors(design),
        )

    def compute_means(self, batch: EncodedBatch) -> FloatArray:
        """`batch` is a result of `encoder`."""
        with np.errstate(over="ignore", invalid="ignore"):
            predictor = compute_predictor(self._extended, self._effects, batch)
            return np.asarray(get_family(self.design.specification).compute_mean(predictor))


_PREDICTORS = LruCache[Expression, Predictor](
    2**19, lambda predictor: len(predictor.design.parameter_names) + 2**12
)


def _evaluate_prediction(node: Expression, operands: list[Column]) -> Column:
    if (predictor := _PREDICTORS.get_value(node)) is None:
        _PREDICTORS.put_value(node, predictor := Predictor(*load_component(node)))
    columns = dict(zip(list_columns(node), operands, strict=False))
    row_count = len(operands[0].values) if operands else 1
    means = []
    batch = Batch("component", 0, row_count, columns, list(columns))
    for part in slice_batch(batch, predictor.encoder.row_limit):
        rows, errors = predictor.encoder.encode_batch(part)
        for error in errors:
            problem = (
                f"the model {node.constants[0]} has no prediction. {error.problem.rstrip('.')}"
            )
            source = create_column(error.column) if error.column in columns else node
            raise EvaluationError(problem, source, error.row_count)
        means.append(predictor.compute_means(rows))
    values = np.concatenate(means) if means[1:] else means[0]
    return Column("float", values if operands else values.reshape(()))


# A component's expressions contain expressions, so the lower layer cannot import this function.
OPERATORS["predict"] = Operator(_evaluate_prediction, 0, handles_nulls=True)
