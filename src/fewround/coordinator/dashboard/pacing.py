"""The interval at which dashboards refresh, so that any number of them cost the leader little."""

_CPU_SHARE = 0.01  # of one core, for all dashboards together
_MINIMUM_REFRESH_SECONDS = 2.0
_MAXIMUM_REFRESH_SECONDS = 60.0  # a client that ignores the interval must not stop the others
# What a request costs outside its handler: HTTP, the confirmation of the leadership, and TLS.
_REQUEST_SECONDS = 0.0015
_SECONDS_PER_BYTE = 5e-9


class RefreshPacer:
    """A leaky bucket of CPU time. Each client returns once its own request has drained."""

    def __init__(self) -> None:
        self._drained_at = 0.0

    def schedule_refresh(self, handler_seconds: float, byte_count: int, now: float) -> float:
        """Record the cost of one response, and return the seconds until its client's next one."""
        cost = handler_seconds + _REQUEST_SECONDS + _SECONDS_PER_BYTE * byte_count
        backlog = max(self._drained_at - now, 0.0) + cost / _CPU_SHARE
        self._drained_at = now + min(backlog, _MAXIMUM_REFRESH_SECONDS)
        return max(self._drained_at - now, _MINIMUM_REFRESH_SECONDS)
