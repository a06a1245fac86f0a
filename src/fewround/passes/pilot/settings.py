"""The settings of the estimator. They change the cost of a fit, never its certified answer."""

from typing import Literal

from msgspec import Struct


class Settings(Struct, frozen=True, kw_only=True):
    """The settings of the pilot. `manifest.pilot` records the values that a fit used."""

    # Without local fits, the pilot is a sequence of Newton steps on the pooled sample.
    has_local_fits: bool = True
    # The extrapolation uses the block (0), also its halves (1), and also its quarters (2).
    order: Literal[0, 1, 2] = 1
    # The penalty of a block's fit, in units of one event's information. A half-block has ridge / 2.
    ridge: float = 8.0
    # A local fit stops at this squared Newton decrement, in the same units, or at the pass limit.
    # With its own anchor, a task multiplies it by its rows per sampled row.
    decrement_limit: float = 0.01
    pass_limit: int = 10
    # The pilot keeps one in this many rows without an event. None selects it from the data.
    sampling_interval: int | None = None
    # A task with at most this many rows is not sampled; a larger one keeps at least this many.
    minimum_sample_row_count: int = 16_384
    # Whether the `PairSums` at the initial estimate replace extrapolated ones with a larger bias.
    compares_anchor: bool = True
    # On a dense sample they are also used if their bias is below this many standard errors.
    negligible_anchor_bias: float = 0.1
    # The most Newton steps on the pooled sample that may follow the pilot's first exchange.
    refinement_limit: int = 6
