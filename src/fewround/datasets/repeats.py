"""The check that no new block repeats rows, under the dataset's row identity.

docs/repeated-rows.md has the rules, and `hash_index.repeats` the search.
"""

from collections import defaultdict
from collections.abc import Iterator, Set
from dataclasses import dataclass

from fewround.datasets.allowances import RepeatAllowances
from fewround.errors import abbreviate_names
from fewround.hash_index.index import Comparison
from fewround.hash_index.repeats import Partners, find_repeats
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.commit import Obstacle
from fewround.protocol.truncation import TruncatedList
from fewround.store.records import DatasetRecord, HeldBlock

_MAXIMUM_EXAMPLE_COUNT = 5


@dataclass(frozen=True)
class ComparedChange:
    """The blocks of `added` are compared with each other, and with the other ones of `blocks`."""

    dataset: DatasetRecord
    base: PackedBlocks[HeldBlock]  # the snapshot whose rows are known not to repeat
    blocks: PackedBlocks[HeldBlock]  # the snapshot after the change
    added: Set[str]
    dropped: Set[str]
    allowances: RepeatAllowances

    def is_allowed(self, key: str) -> bool:
        """Return whether the added block `key` may repeat rows."""
        return self.allowances.is_allowed(key, self.blocks[key].path)

    def select_repeats(self, partners: Partners) -> Partners:
        """Return the `partners` that are not allowed. Of two deliveries, the later one repeats."""
        selected: Partners = defaultdict(set)
        get_index = self.allowances.get_index
        for key, others in partners.items():
            for other in others:
                is_later = other in self.added and get_index(other) > get_index(key)
                new, old = (other, key) if is_later else (key, other)
                if not self.is_allowed(new):
                    selected[new].add(old)
        return selected


def report_repeats(
    change: ComparedChange, comparison: Comparison, partners: Partners
) -> Iterator[Obstacle]:
    """Yield an obstacle for the `partners` that --allow-repeats does not match."""
    blocks, key_columns = change.blocks, change.dataset.key_columns
    examples, named = [], set[str]()
    for key, others in change.select_repeats(partners).items():
        names = ("itself" if other == key else blocks[other].path for other in others)
        examples.append(f"{blocks[key].path} (rows of {abbreviate_names(sorted(names), 3)})")
        named |= {key, *others}
    if not examples:
        return
    compared = f"the key ({', '.join(key_columns)})" if key_columns else "all columns"
    if key_columns:
        remedy = "correct the key with `fewround dataset create --key`"
    elif not change.select_repeats(find_repeats(comparison, "none")):
        remedy = "run `fewround dataset create` once with --row-identity none"
    else:  # every row identity refuses an exact copy
        remedy = "add --allow-repeats GLOB"
    yield Obstacle(
        "repeated_rows",
        f"These new files repeat rows, compared by {compared}: "
        f"{abbreviate_names(sorted(examples), _MAXIMUM_EXAMPLE_COUNT)}. Commit without the files "
        f"that were replaced or written twice. Only if these are distinct records, {remedy}.",
        tuple(TruncatedList[str](str).add_items({blocks[key].path for key in named}).list_items()),
        tuple(sorted({worker for key in named for worker in blocks[key].holders})),
    )
