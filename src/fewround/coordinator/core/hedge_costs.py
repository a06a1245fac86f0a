"""How much longer than usual the replicas of each worker have needed for its rows.

A replica's time for a row varies 200-fold with its caches, which the leader cannot see.
"""

_EXPIRY_SECONDS = 60.0  # replicas pack their rows in idle time

HedgeKey = tuple[str, bool]  # the hedged worker, and whether its task reads all of its rows


class HedgeCosts:
    def __init__(self) -> None:
        self._factors: dict[HedgeKey, tuple[float, float]] = {}  # each with the time of its update

    def get_factor(self, key: HedgeKey, now: float) -> float:
        factor, updated_at = self._factors.get(key, (1.0, now))
        return factor if now - updated_at < _EXPIRY_SECONDS else 1.0

    def record_hedge(self, key: HedgeKey, factor: float, is_finished: bool, now: float) -> None:
        """`factor` is the hedges' time so far, divided by their nominal time."""
        if is_finished:
            self._factors[key] = max(factor, 1.0), now
        elif factor > self.get_factor(key, now):
            self._factors[key] = 2 * factor, now
