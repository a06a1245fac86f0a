"""When the leader counts the under-replicated blocks, by a simulated clock."""

from types import SimpleNamespace

import pytest

from fewround.coordinator import replica_checks


def list_count_times(monkeypatch, busy_seconds, admission_seconds=()):
    """Return the seconds up to 1,000 at which a count starts."""
    now, count_times = 0, []
    registry = SimpleNamespace(list_workers=lambda *_: ["w0"])
    leader = SimpleNamespace(
        driver=SimpleNamespace(core=SimpleNamespace(registry=registry)),
        repository=SimpleNamespace(datasets={"claims": None}),
        jobs=SimpleNamespace(active={}),
        admission_count=0,
        is_serving=True,
    )

    async def advance_clock(seconds):
        nonlocal now
        if (now := now + int(seconds)) > 1000:
            raise TimeoutError
        leader.jobs.active = {"job": None} if now in busy_seconds else {}
        leader.admission_count += now in admission_seconds

    async def record_count(*_):
        count_times.append(now)
        return True

    monkeypatch.setattr(replica_checks, "asyncio", SimpleNamespace(sleep=advance_clock))
    monkeypatch.setattr(replica_checks, "time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(replica_checks, "_update_count", record_count)
    with pytest.raises(TimeoutError):
        replica_checks.check_replicas(leader).send(None)
    return count_times


@pytest.mark.parametrize(
    ("busy_seconds", "admission_seconds", "expected"),
    [
        ((), (), [2, 303, 604, 905]),
        (range(300, 320), (), [2, 320, 621, 922]),
        (range(10, 1001), (), [2, 603]),
        ((), (100,), [2, 101, 402, 703]),
        (range(90, 120), (100,), [2, 120, 421, 722]),
    ],
)
def test_open_jobs_postpone_a_count(monkeypatch, busy_seconds, admission_seconds, expected):
    assert list_count_times(monkeypatch, busy_seconds, admission_seconds) == expected
