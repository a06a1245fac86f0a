"""The comparison of a Delta table's logs."""

from msgspec.structs import replace

from fewround.datasets.table_copies import TableCopies
from fewround.protocol.api import CommitRequest
from fewround.protocol.datasets import Inventory
from fewround.protocol.tables import TableLog, TableState

INTACT = TableLog(
    table_id="t", version=99, checksums=tuple(range(100)), paths_digest=1, last_change=(99, 99)
)
JOINED = replace(INTACT, checksums=(0, 1000, *range(2, 100)), paths_digest=2)


def test_a_joined_log_does_not_continue_a_record_whose_checksums_have_expired():
    assert INTACT.has_ancestor(INTACT.trim_history(1))
    assert not JOINED.has_ancestor(INTACT.trim_history(1))


def test_a_joined_log_with_a_further_version_is_not_the_head_of_an_intact_one():
    ahead = replace(JOINED, version=100, checksums=(*JOINED.checksums, 7), last_change=(100, 7))
    logs = {"a": INTACT, "b": ahead}
    inventories = {name: Inventory(is_table=True, table_log=log) for name, log in logs.items()}
    assert TableCopies(TableState(), CommitRequest(), inventories).find_head(logs) is None
