"""The assignment of a job's first exchange, which later jobs on the same rows reuse."""

from dataclasses import dataclass

from fewround.coordinator.core.holdings import Holdings
from fewround.coordinator.core.ledger import RowSet
from fewround.coordinator.core.parts import Part
from fewround.coordinator.core.roster import Liveness, Roster
from fewround.coordinator.core.scheduler import Owners, Schedule
from fewround.protocol.datasets import Snapshot
from fewround.protocol.messages import count_rows


@dataclass(frozen=True, slots=True)
class Plan:
    """`parts`, each with its worker, and `unassigned_rows` tile a snapshot."""

    parts: list[tuple[str, Part]]
    unassigned_rows: RowSet


@dataclass(frozen=True, slots=True)
class _SavedSchedule:
    inputs: tuple[str, int, set[str]]  # the snapshot, the holdings' change count, the ready workers
    schedule: Schedule
    unassigned_rows: RowSet


class Planner:
    def __init__(self, roster: Roster) -> None:
        self.owners: Owners = {}
        self._roster = roster
        self._saved: dict[str, _SavedSchedule] = {}  # by dataset

    def create_plan(self, snapshot: Snapshot, holdings: Holdings) -> Plan:
        """Assign the rows that have a ready holder."""
        ready = set(self._roster.list_workers(Liveness.READY))
        inputs = (snapshot.id, holdings.change_count, ready)
        saved = self._saved.get(snapshot.dataset)
        if saved and saved.inputs == inputs:
            saved.schedule.rebalance_rows(self._roster.speeds, self.owners)
        else:
            saved = _SavedSchedule(inputs, *self._schedule_rows(snapshot, holdings, ready))
            self._saved[snapshot.dataset] = saved
        parts = saved.schedule.list_parts()
        # The unassigned rows are those that no part has, so an overlap would exceed the total.
        row_count = sum(part.row_count for _, part in parts) + count_rows(saved.unassigned_rows)
        if row_count != snapshot.row_count:
            raise AssertionError(f"a plan has {row_count} of {snapshot.row_count} rows")
        return Plan(parts, saved.unassigned_rows)

    def prune_owners(self, dropped_ids: set[str]) -> None:
        """Empty `dropped_ids` once it is large enough to pay for a pass over the owners."""
        if 4 * len(dropped_ids) > len(self.owners):
            self.owners = {
                key: owner for key, owner in self.owners.items() if key[0] not in dropped_ids
            }
            dropped_ids.clear()

    def _schedule_rows(
        self, snapshot: Snapshot, holdings: Holdings, ready: set[str]
    ) -> tuple[Schedule, RowSet]:
        rows = RowSet(snapshot.ranges_by_block).copy()
        candidates = [
            (row_range, holders)
            for row_range, all_holders in holdings.find_holders(rows)
            if (
                holders := all_holders
                if ready.issuperset(all_holders)
                else [name for name in all_holders if name in ready]
            )
        ]
        schedule = Schedule(candidates, self._roster.speeds, self.owners)
        for _, part in schedule.list_parts():
            rows.remove(part)
        return schedule, rows.copy()  # the copy has no space for the removed rows
