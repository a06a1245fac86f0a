"""The months of policies' lives, whose covariates change only at a renewal or an amendment.

A *history* has one position for each policy-month, with a policy's months adjacent. A *spell* is
a run of positions with equal covariates. A *monthly* history is a table with `MONTH_COUNT` columns,
in row-major order: a policy that ends is followed in its row by a new one.
"""

from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

MONTH_COUNT = 24  # of a monthly history, and in which the policies of any other history start
TERM_MONTH_COUNT = 12
CANCELLATION_PROBABILITY = 0.2  # in the first term
RENEWAL_PROBABILITY = 0.15  # for a second term
AMENDMENT_PROBABILITY = 0.015  # in each month
MONTH_LABELS = [f"{2023 + index // 12}-{index % 12 + 1:02d}" for index in range(2 * MONTH_COUNT)]

# The event at a position. IN_FORCE starts a policy whose inception precedes the history.
NO_EVENT, AMENDMENT, RENEWAL, INCEPTION, IN_FORCE = range(5)
REDRAWN_COLUMNS = {
    AMENDMENT: ("vehicle_brand", "vehicle_group", "fuel", "vehicle_age", "vehicle_value"),
    RENEWAL: ("bonus_class", "annual_mileage", "credit_score"),
}


class History(Struct, frozen=True):
    events: NDArray[np.int8]  # at each position, and at the one after the last
    spell_starts: NDArray[np.intp]
    month: int | None  # the column that is selected from a monthly history

    def select_rows(
        self, random: np.random.Generator, spell_features: dict[str, NDArray[Any]]
    ) -> dict[str, NDArray[Any]]:
        """Return the selected rows, given independent features for each spell.

        `policy_id` is the position of the policy's first month.
        """
        positions = np.arange(self.month or 0, len(self.events) - 1, self.get_stride())
        spells = np.searchsorted(self.spell_starts, positions, side="right") - 1
        kinds = self.events[self.spell_starts]
        is_new = kinds >= INCEPTION
        first_spells = find_latest_true(is_new)[spells]
        sources = dict.fromkeys(spell_features, first_spells)
        for kind, names in REDRAWN_COLUMNS.items():
            sources |= dict.fromkeys(names, find_latest_true(is_new | (kinds == kind))[spells])
        columns = {name: values[sources[name]] for name, values in spell_features.items()}
        renewal_counts = np.cumsum(kinds == RENEWAL).astype(np.float32)
        columns["vehicle_age"] += renewal_counts[spells] - renewal_counts[sources["vehicle_age"]]
        is_partial = (self.events[positions] == INCEPTION) | (
            self.events[positions + 1] == INCEPTION
        )
        day_counts = random.integers(1, 31, len(positions)).astype(np.float32)
        columns["exposure"] = np.where(is_partial, day_counts, np.float32(30)) / np.float32(360)
        columns["policy_id"] = self.spell_starts[first_spells].astype(np.int64)
        if self.month is None:
            first_months = random.integers(0, MONTH_COUNT, len(kinds))[first_spells]
            columns["month"] = (first_months + positions - columns["policy_id"]).astype(np.int16)
        return columns

    def get_stride(self) -> int:
        return 1 if self.month is None else MONTH_COUNT


def draw_history(random: np.random.Generator, row_count: int, month: int | None) -> History:
    """Return a history with `row_count` selected rows. The draws do not depend on the month."""
    size = row_count if month is None else row_count * MONTH_COUNT
    events = np.zeros(size + 1, np.int8)
    events[random.integers(0, size, round(size * AMENDMENT_PROBABILITY))] = AMENDMENT
    policy_count = size // 10 + 100  # more than are needed, as the mean life is 12.6 months
    uniforms = random.random(policy_count)
    lives = np.where(uniforms < 1 - RENEWAL_PROBABILITY, TERM_MONTH_COUNT, 2 * TERM_MONTH_COUNT)
    early_lives = random.integers(1, TERM_MONTH_COUNT, policy_count)
    lives = np.where(uniforms < CANCELLATION_PROBABILITY, early_lives, lives)
    starts = np.cumsum(lives) - lives
    renewals = starts[lives > TERM_MONTH_COUNT] + TERM_MONTH_COUNT
    events[renewals[renewals < size]] = RENEWAL
    events[starts[starts <= size]] = INCEPTION
    if month is not None:
        events[::MONTH_COUNT] = IN_FORCE
    return History(events, np.flatnonzero(events[:-1]), month)


def find_latest_true(mask: NDArray[np.bool_]) -> NDArray[np.intp]:
    """Return for each index the largest index up to it at which `mask` is true."""
    return np.maximum.accumulate(np.where(mask, np.arange(len(mask)), 0))
