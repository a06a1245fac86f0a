"""The minorant of two factors without a prior: the exact information of their hubs' rows.

A *hub* is one of a factor's largest levels. Any subset of the rows has less information than all,
and that of the hubs needs only their rows and columns of the cross table.
"""

from contextlib import suppress

import numpy as np

from fewround.errors import RefusalError
from fewround.passes.wide.level_sums import FULL_MANTISSA_BITS, Border
from fewround.programs.wide.certificate import Minorant, create_minorant
from fewround.programs.wide.level_solver import SingularMatrixError
from fewround.programs.wide.objective import WideObjective
from fewround.programs.wide.structure import Block
from fewround.programs.wide.sums import sum_information
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps

_MINIMUM_HUB_COUNT, _MAXIMUM_HUB_COUNT = 4, 512
_MAXIMUM_CROSS_SIZE = 2**21  # of one factor's levels by the other's hubs
_HUB_GROWTH = 4
_UNCOVERED_LEVEL_COUNT = 0.05  # expected, if the factors are independent
_MANTISSA_BITS = 22
_MINIMUM_SHARE = 0.3


def find_hub_minorant(objective: WideObjective, estimate: FloatArray) -> Steps[Minorant]:
    """Add hubs until their rows determine every parameter, or refuse the fit."""
    blocks = objective.structure.blocks
    counts, limits = np.transpose([_count_hubs(*pair) for pair in (blocks, blocks[::-1])])
    bits = _MANTISSA_BITS
    while True:
        hubs = tuple(
            np.argsort(-block.row_counts, kind="stable")[:count].astype(np.float64)
            for block, count in zip(blocks, counts, strict=True)
        )
        border = Border(hubs=hubs, mantissa_bits=bits, is_precise=bits == FULL_MANTISSA_BITS)
        information = yield from sum_information(objective.structure, estimate, border)
        with suppress(SingularMatrixError):
            if information is not None:
                curvature = information.create_curvature(objective)
                minorant = create_minorant(objective, information, curvature)
                if minorant.share >= _MINIMUM_SHARE:
                    return minorant
        if border.is_precise and (counts == limits).all():
            raise create_connection_refusal(blocks)
        counts, bits = np.minimum(counts * _HUB_GROWTH, limits), FULL_MANTISSA_BITS


def _count_hubs(block: Block, other: Block) -> tuple[int, int]:
    """Return how many hubs of `block` should have rows in each level of `other`, and the limit."""
    limit = min(_MAXIMUM_HUB_COUNT, _MAXIMUM_CROSS_SIZE // len(other.row_counts))
    limit = max(min(limit, len(block.row_counts) // 2), 1)
    shares = np.sort(block.row_counts)[::-1].cumsum() / block.row_counts.sum()
    count, row_counts = _MINIMUM_HUB_COUNT, other.row_counts[other.row_counts > 0]
    while count < limit and np.exp(-shares[count - 1] * row_counts).sum() > _UNCOVERED_LEVEL_COUNT:
        count += count // 2
    return min(count, limit), limit


def create_connection_refusal(blocks: tuple[Block, ...]) -> RefusalError:
    names = [block.factor.name for block in blocks]
    message = (
        f"The rows do not prove that the effects of {' and '.join(names)} are identified: some"
        " levels of one occur with none of the other's largest levels. Shrink one of these factors"
        " with credibility=auto."
    )
    return RefusalError("ill_conditioned", message, names)
