"""The change of each delivery since a published snapshot, from those of the commits. No I/O."""

from collections.abc import Collection, Iterable, Mapping, Sequence, Set

import numpy as np

from fewround.block_ids import ID_TYPE, unpack_ids
from fewround.coordinator.models.causes import select_largest_blocks
from fewround.coordinator.models.holds import Step
from fewround.programs.refit.delivery_groups import DeliveryGroup, Dilution
from fewround.protocol.datasets import Block
from fewround.protocol.deliveries import ROW_COUNT_TYPE, UNKNOWN_ROW_COUNT, DeliveryRecord
from fewround.protocol.limits import LARGEST_SUFFIX

_MAXIMUM_DILUTION = 2  # up to this factor, the figures of the replacing files judge a delivery


def divide_step(step: Step, superseded: Sequence[DeliveryRecord]) -> list[Step]:
    """Return the step of each delivery of the commit that made `step`: `superseded`, and the last.

    Before release 0.7.0, a record did not list its removals, so it may have made all of them.
    """
    if not superseded:
        return [step]
    steps, added, removed = list[Step](), dict(step.added), dict(step.removed)
    transient: dict[str, int] = {}  # the present blocks that a later delivery removes
    returning: set[str] = set()  # the absent blocks that a later delivery adds again
    for record in superseded:
        own_removed = {**step.removed, **transient} if record.removed_ids is None else {}
        for key in _list_ids(record.removed_ids or b""):
            if key in transient or key in removed:
                own_removed[key] = (transient if key in transient else removed).pop(key)
            else:
                returning.add(key)
        row_counts = np.frombuffer(record.added_row_counts, ROW_COUNT_TYPE).tolist()
        ids, own_added = _list_ids(record.added_ids), {}
        for key, row_count in zip(ids, row_counts or [UNKNOWN_ROW_COUNT] * len(ids), strict=True):
            if key in step.added:
                own_added[key] = step.added[key]
                added.pop(key, None)
            elif row_count and key not in returning:
                own_added[key] = transient[key] = row_count
        steps.append(step._replace(added=own_added, removed=own_removed))
    return [*steps, step._replace(added=added, removed=removed | transient)]


def _list_ids(packed: bytes) -> list[str]:
    return unpack_ids(np.frombuffer(packed, ID_TYPE))


def find_successors(step: Step, later: Iterable[Step]) -> dict[str, int]:
    """Return the row count of each block that may have the additions of `step` after `later`."""
    return _trace_additions(step, later)[0]


def _trace_additions(step: Step, later: Iterable[Step]) -> tuple[dict[str, int], int]:
    """Return the successors, and the row count of the other blocks that their steps removed."""
    row_counts, suspect_ids, input_count = dict(step.added), set(step.added), 0
    for item in later:
        if not row_counts.keys().isdisjoint(item.removed):
            input_count += sum(
                max(x, 0) for key, x in item.removed.items() if key not in row_counts
            )
            row_counts = {key: x for key, x in row_counts.items() if key not in item.removed}
            suspect_ids.update(item.added.keys() - item.restored_ids)
        row_counts |= {key: item.added[key] for key in suspect_ids.intersection(item.added)}
    return row_counts, input_count


def fill_row_counts(step: Step, row_counts: Mapping[str, int]) -> Step:
    added, removed = ({key: row_counts.get(key, x) for key, x in part.items()} for part in step[:2])
    return step._replace(added=added, removed=removed)


def group_deliveries(
    steps: Mapping[str, Step], row_count: int, held_names: Collection[str]
) -> dict[str, DeliveryGroup]:
    """Return the group of each of `steps`, which lead to a snapshot of `row_count` rows.

    A delivery that replaces blocks of an earlier one may have compacted them beside its new rows,
    so its largest blocks are a group too.
    """
    groups, chains = dict[str, DeliveryGroup](), list[str]()  # the last delivery of each chain
    earlier_ids: set[str] = set()
    for (name, step), removed in zip(steps.items(), _list_removals(steps.values()), strict=True):
        removed_ids, share, chain_ids = set(removed), sum(removed.values()) / row_count, set[str]()
        for other in chains.copy():
            group = groups[other]
            if not (block_ids := {*group.block_ids, *group.chain_ids}).isdisjoint(step.removed):
                removed_ids |= group.removed_ids
                share, chain_ids = share + group.removed_share, chain_ids | block_ids
                groups[other] = DeliveryGroup(group.block_ids, is_continued=True)
                chains.remove(other)
        groups[name] = DeliveryGroup(step.added.keys(), removed_ids, share, chain_ids)
        chains += [name] if removed_ids else []
        count = sum(max(step.removed[key], 0) for key in earlier_ids & step.removed.keys())
        if count and count < sum(step.added.values()):
            groups[name + LARGEST_SUFFIX] = DeliveryGroup(select_largest_blocks(step.added, count))
        earlier_ids.update(step.added)
    return {name: item._replace(is_held=name in held_names) for name, item in groups.items()}


def find_dilutions(
    steps: Mapping[str, Step], previous_row_count: int, row_count: int
) -> dict[str, Dilution]:
    """Return each delivery whose new blocks may be part of far more rows. They have no paths.

    The evidence is that its successors have grown, that one of them is large, or that the replacing
    steps had other inputs. A restatement beside other changes can show either of the last two, so
    one alone is no basis for an estimate, unless the other successors cannot be a restatement.
    If no worker has had a delivery's files, it counts as an equal share of the deliveries that have
    the same successors.
    """
    ordered, dilutions = list(map(_omit_restored_blocks, steps.values())), {}
    later = list(steps.values())
    traces = [_trace_additions(step, later[index + 1 :]) for index, step in enumerate(ordered)]
    successors = [row_counts for row_counts, _ in traces]
    for name, step, (row_counts, input_count) in zip(steps, ordered, traces, strict=True):
        merged = {key: x for key, x in row_counts.items() if key not in step.added}
        if not (merged_count := sum(merged.values())):
            continue
        replaced_count = sum(x for key, x in step.added.items() if key not in row_counts)
        blocks = [Block(key, "", count) for key, count in step.added.items()]
        share = replaced_count / merged_count
        limit = _MAXIMUM_DILUTION * replaced_count
        has_grown = sum(row_counts.values()) > _MAXIMUM_DILUTION * sum(step.added.values())
        has_large_block = max(merged.values()) > limit
        has_inputs = min(replaced_count + input_count, merged_count) > limit
        small_count = sum(x for x in merged.values() if x <= limit)
        may_be_restated = not has_inputs and _MAXIMUM_DILUTION * small_count >= replaced_count
        is_rewrite = merged_count <= _MAXIMUM_DILUTION * (replaced_count + input_count)
        is_estimable = has_grown and (has_large_block or not is_rewrite)
        is_estimable |= has_large_block and not may_be_restated
        is_diluted = has_grown or has_large_block or has_inputs
        if UNKNOWN_ROW_COUNT in step.added.values():
            blocks, share = [], 1 / _count_overlaps(merged.keys(), successors)
            is_diluted = is_estimable = share * _MAXIMUM_DILUTION < 1
        if is_diluted and share:
            own_count = previous_row_count + share * merged_count
            growth = min(previous_row_count + merged_count, row_count) / own_count
            dilutions[name] = Dilution(blocks, merged.keys(), share, max(growth, 1.0), is_estimable)
    return dilutions


def _omit_restored_blocks(step: Step) -> Step:
    """A restored block belongs to the delivery that first added it, and is judged with that one."""
    return step._replace(added={k: x for k, x in step.added.items() if k not in step.restored_ids})


def _count_overlaps(block_ids: Set[str], others: Iterable[Iterable[str]]) -> int:
    return sum(not block_ids.isdisjoint(other) for other in others)


def _list_removals(steps: Collection[Step]) -> list[dict[str, int]]:
    """Return, for each step, the blocks that precede all `steps` and that it removed for good."""
    indices: dict[str, int] = {}  # of the step of each such block
    new_ids, ordered = set[str](), list(steps)
    for index, step in enumerate(ordered):
        indices |= dict.fromkeys(step.removed.keys() - new_ids, index)
        new_ids.update(key for key in step.added if indices.pop(key, None) is None)
    removals: list[dict[str, int]] = [{} for _ in ordered]
    for key, index in indices.items():
        removals[index][key] = ordered[index].removed[key]
    return removals
