"""When the guard renews the lease of a leader that sends no heartbeats."""

import itertools
from unittest.mock import AsyncMock, Mock

import psutil
import pytest

from fewround.store import etcd_lease_guard
from fewround.store.etcd_lease import MAXIMUM_LOOP_STALL_SECONDS

POLL_SECONDS = etcd_lease_guard._POLL_SECONDS


def list_renewal_times(monkeypatch, status, cpu_share):
    """Run the guard on a simulated clock, for twice the longest stall that it tolerates."""
    clock, leader, renewal_times = Mock(now=0.0), Mock(), []
    clock.monotonic = lambda: clock.now
    leader.status = lambda: status
    leader.cpu_times = lambda: (cpu_share * clock.now, 0.0)

    def select_sockets(readers, _writers, _errors, timeout):
        clock.now += timeout
        return readers if clock.now > 2 * MAXIMUM_LOOP_STALL_SECONDS else [], [], []

    gateway = Mock(call_method=AsyncMock(side_effect=lambda *_: renewal_times.append(clock.now)))
    monkeypatch.setattr(etcd_lease_guard, "time", clock)
    monkeypatch.setattr(etcd_lease_guard, "select", Mock(select=select_sockets))
    monkeypatch.setattr(etcd_lease_guard, "EtcdGateway", lambda *_: gateway)
    monkeypatch.setattr(psutil, "Process", lambda _: leader)
    etcd_lease_guard.guard_lease(Mock(recv=lambda _: b""), [], None, lease=1)
    return renewal_times


@pytest.mark.parametrize(
    ("status", "cpu_share"),
    [(psutil.STATUS_RUNNING, 0.0), (psutil.STATUS_RUNNING, 0.04), (psutil.STATUS_SLEEPING, 0.5)],
    ids=["runnable without a core", "runnable with 4% of a core", "computing in another thread"],
)
def test_computing_leader_keeps_its_lease_until_the_stall_limit(monkeypatch, status, cpu_share):
    times = [0, *list_renewal_times(monkeypatch, status, cpu_share), MAXIMUM_LOOP_STALL_SECONDS]
    assert all(0 < end - start <= 2 * POLL_SECONDS for start, end in itertools.pairwise(times))


@pytest.mark.parametrize(
    ("status", "cpu_share"),
    [(psutil.STATUS_SLEEPING, 0.04), (psutil.STATUS_STOPPED, 0.0), (psutil.STATUS_DISK_SLEEP, 0.0)],
)
def test_blocked_or_paused_leader_gets_no_renewal(monkeypatch, status, cpu_share):
    assert list_renewal_times(monkeypatch, status, cpu_share) == []
