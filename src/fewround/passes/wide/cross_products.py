"""The pass that multiplies vectors by the cross table of two wide factors, without forming it."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

import numpy as np

from fewround.kernels.level_sums import add_cross_products, evaluate_loss
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import get_family
from fewround.passes.wide.level_sums import FULL_MANTISSA_BITS, EffectsRequest, round_mantissas
from fewround.protocol.aggregate import FloatArray


@dataclass(slots=True)
class CrossProducts:
    products: FloatArray  # a row for each level of the other factor


class CrossProductsRequest(EffectsRequest[CrossProducts], frozen=True, kw_only=True):
    """Each row adds its information times its level's row of `vectors` to its other level."""

    factor_index: int  # in `effects`, of the factor for whose levels `vectors` has a row
    vectors: FloatArray
    is_expected: bool = False  # as in `Border`
    mantissa_bits: int = FULL_MANTISSA_BITS

    def __post_init__(self) -> None:
        super().__post_init__()
        if len(self.effects) != 2 or self.factor_index not in (0, 1):
            raise ValueError("`factor_index` is not that of one of two wide factors")
        if self.vectors.ndim != 2 or len(self.vectors) != len(self.effects[self.factor_index]):
            raise ValueError("`vectors` does not have a row for each level")

    def count_matrix_entries(self) -> int:
        return max(map(len, self.effects)) * int(self.vectors.shape[1])

    def create_result(self) -> CrossProducts:
        shape = len(self.effects[1 - self.factor_index]), self.vectors.shape[1]
        return CrossProducts(np.zeros(shape))

    @contextmanager
    def accumulate(
        self, result: CrossProducts, row_count: int
    ) -> Iterator[Callable[[EncodedBatch], None]]:
        family, design = get_family(self.design.specification), self.get_dense_design()
        vectors, index = np.array(self.vectors, order="C"), self.factor_index

        def add_batch(batch: EncodedBatch) -> None:
            _, levels, predictors = self.compute_predictors(design, batch)
            weights = evaluate_loss(family, batch, predictors, self.is_expected)[0]
            add_cross_products(result.products, levels[1 - index], vectors, levels[index], weights)

        yield add_batch
        if self.mantissa_bits < FULL_MANTISSA_BITS:
            round_mantissas(result.products, self.mantissa_bits)
