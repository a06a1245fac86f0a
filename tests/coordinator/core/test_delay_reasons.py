"""The cost of describing unreachable rows does not grow with the workers that arrive."""

from unittest.mock import Mock

from fewround.coordinator.core import events, job
from fewround.protocol.datasets import Block, Snapshot
from tests.support.core_scenarios import ROW_COUNT, Scenario, create_inventory

BLOCK_IDS = [f"block-{index:03}" for index in range(100)]
SNAPSHOT = Snapshot("claims", "1", tuple(Block(x, f"{x}.pq", ROW_COUNT) for x in BLOCK_IDS))


def start_delayed_job(delay_timeout):
    scenario = Scenario(**{name: [name] for name in BLOCK_IDS[:40]})
    scenario.open_job(snapshot=SNAPSHOT, delay_timeout=delay_timeout)
    scenario.start_exchange()
    return scenario


def connect_workers(scenario, names):
    for name in names:
        scenario.inventories[name] = create_inventory([name])
        scenario.tasks[name], scenario.scans[name] = [], []
        scenario.handle_event(events.WorkerConnected(name))
        scenario.advance_time(0.1)


def test_rows_are_described_once_their_holders_have_stopped_arriving(monkeypatch):
    describe = Mock(wraps=job.describe_unreachable_rows)
    monkeypatch.setattr(job, "describe_unreachable_rows", describe)
    scenario = start_delayed_job(60)
    connect_workers(scenario, BLOCK_IDS[40:80])
    assert scenario.core.jobs["job"].delay_reason.code == "unreachable_blocks"
    assert describe.call_count == 0
    scenario.advance_time(1.5)
    assert describe.call_count == 1
    assert list(scenario.core.jobs["job"].delay_reason.terms) == [f"{x}.pq" for x in BLOCK_IDS[80:]]


def test_refusal_names_the_files_although_holders_are_still_arriving():
    scenario = start_delayed_job(1)
    connect_workers(scenario, BLOCK_IDS[40:80])
    (refusal,) = scenario.outputs
    assert f"{BLOCK_IDS[-1]}.pq" in refusal.reason.terms
