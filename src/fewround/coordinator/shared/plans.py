"""What each worker must hold of a shared dataset, given what it has reported. No I/O."""

from collections import defaultdict
from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass, field

from fewround.placement.rendezvous import Candidate, Placement
from fewround.protocol.shares import Failure, ItemState, ShareItem
from fewround.protocol.sources import Source

_MAXIMUM_ATTEMPT_COUNT = 3  # of the workers that try to read one source at once
_COMMON_CAUSES = ("throttled", "invalid", "changed")  # another worker would fail too

States = Mapping[str, Mapping[bytes, ItemState]]  # by worker and encoded source


@dataclass(frozen=True, slots=True)
class PlanInputs:
    items: Mapping[bytes, ShareItem]  # the sources that are needed
    sources: Mapping[bytes, Source]
    workers: Sequence[Candidate]  # those that take objects
    states: States  # of all workers that respond
    joined_workers: Set[str]  # those of `workers` that the previous plan lacked
    previous_holders: Mapping[str, Sequence[str]]  # by URI
    copy_count: int
    is_in_use: bool  # a job or a commit may be reading any copy


@dataclass(slots=True)
class SharePlan:
    holders: Mapping[str, Sequence[str]] = field(default_factory=dict)  # by URI
    # By worker, each source that it must load, change or, with None, drop.
    changes: defaultdict[str, dict[bytes, ShareItem | None]] = field(
        default_factory=lambda: defaultdict(dict)
    )
    loaded: dict[bytes, ItemState] = field(default_factory=dict)  # the sources with a holder
    failures: dict[bytes, Failure] = field(default_factory=dict)  # those that no worker can read
    is_loading: bool = False  # other sources remain
    has_surplus: bool = False  # a further copy is kept, while it is in use or its object moves


def create_plan(inputs: PlanInputs) -> SharePlan:
    held = defaultdict[bytes, dict[str, ItemState]](dict)  # by source and worker
    for worker, reported in inputs.states.items():
        for key, state in reported.items():
            held[key][worker] = state
    placement = _place_objects(inputs, held)
    plan = SharePlan(placement.holders)
    failing = {name for found in held.values() for name, state in found.items() if state.failure}
    for key, item in inputs.items.items():
        uri, states = inputs.sources[key].uri, held.pop(key, {})
        workers = list(placement.holders[uri])
        loaded = [name for name, state in states.items() if _is_loaded(state, item)]
        if loaded:
            plan.loaded[key] = states[loaded[0]]
            if inputs.is_in_use or not set(loaded).issuperset(workers):
                surplus = [name for name in loaded if name not in workers]
                workers += surplus
                plan.has_surplus |= bool(surplus)
        else:
            workers += [name for name in states if name not in workers]
            failures = [_get_failure(states.get(name), item) for name in workers]
            if failure := _select_failure(uri, failures):
                is_own = workers and failure.cause not in _COMMON_CAUSES
                may_substitute = is_own and len(workers) < _MAXIMUM_ATTEMPT_COUNT
                others = placement.list_substitutes(uri) if may_substitute else ()
                if substitute := next((name for name in others if name not in failing), None):
                    workers.append(substitute)
                else:
                    plan.failures[key] = failure
            plan.is_loading |= key not in plan.failures
        for name in workers:
            if name not in states or states[name].item != item:
                plan.changes[name][key] = item
        for name in states.keys() - set(workers):
            plan.changes[name][key] = None
    for key, states in held.items():
        for name in states:
            plan.changes[name][key] = None
    return plan


def _place_objects(inputs: PlanInputs, held: Mapping[bytes, Mapping[str, ItemState]]) -> Placement:
    """All sources of an object share its holders, so a new deletion vector moves no bytes."""
    sizes, copies = dict[str, int](), defaultdict[str, set[str]](set)
    for key in inputs.items:
        source = inputs.sources[key]
        sizes[source.uri] = source.size
        copies[source.uri].update(name for name, x in held.get(key, {}).items() if x.block_id)
    names, holders = {worker.name for worker in inputs.workers}, {}
    for uri, found in copies.items():
        kept = [name for name in inputs.previous_holders.get(uri, ()) if name in names]
        # While an object moves, its old holder still has it, which must not undo the move.
        others = found if len(kept) < inputs.copy_count else found & inputs.joined_workers
        holders[uri] = [*kept, *sorted(others.difference(kept))]
    placement = Placement(sizes, holders, inputs.workers, inputs.copy_count)
    placement.remove_surplus_copies(lambda uri, name: name in copies[uri])
    placement.add_missing_copies()
    placement.fill_workers(inputs.joined_workers if any(copies.values()) else set())
    return placement


def _is_loaded(state: ItemState, item: ShareItem) -> bool:
    return bool(state.block_id) and item.block_id in ("", state.block_id)


def _get_failure(state: ItemState | None, item: ShareItem) -> Failure | None:
    return state.failure if state and state.item == item else None


def _select_failure(uri: str, failures: Sequence[Failure | None]) -> Failure | None:
    """Return None while any worker is still trying. Prefer a cause that may pass."""
    if not failures:
        message = f"No responsive worker has {uri} within its allowed_locations. Start one."
        return Failure("unavailable", message)
    known = [failure for failure in failures if failure]
    return min(known, key=lambda x: x.is_permanent) if len(known) == len(failures) else None
