"""What each worker must hold of a shared dataset, given what it has reported. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass, field

from fewround.placement.rendezvous import Candidate, Placement
from fewround.protocol.shares import Failure, ItemState, ShareItem
from fewround.protocol.sources import Source, decode_source

_MAXIMUM_ATTEMPT_COUNT = 3  # of the workers that try to read one source at once
_COMMON_CAUSES = ("throttled", "invalid", "changed")  # another worker would fail too

_HeldStates = Mapping[bytes, Mapping[str, ItemState]]  # by encoded source and worker


@dataclass(frozen=True, slots=True)
class NeededSources:
    items: Mapping[bytes, ShareItem] = field(default_factory=dict)  # by encoded source
    sources: Mapping[bytes, Source] = field(default_factory=dict)
    uris: Set[str] = frozenset()


@dataclass(frozen=True, slots=True)
class PlanInputs:
    needed: NeededSources
    workers: Sequence[Candidate]  # those that take objects
    states: Mapping[str, Mapping[bytes, ItemState]]  # of all workers that respond
    joined_workers: Set[str]  # those of `workers` that the previous plan lacked
    copy_count: int
    is_in_use: bool  # a job or a commit may be reading any copy
    # The sources whose item or states differ from the previous plan's. None if more has changed.
    changed_keys: Set[bytes] | None


@dataclass(slots=True)
class SharePlan:
    objects: dict[str, tuple[int, Sequence[str]]] = field(default_factory=dict)  # size and holders
    loads: Counter[str] = field(default_factory=Counter)  # by worker, the bytes of its objects
    loaded: dict[bytes, ItemState] = field(default_factory=dict)  # the sources with a holder
    failures: dict[bytes, Failure] = field(default_factory=dict)  # those that no worker can read
    # By worker, each source that it must load, change or, with None, drop.
    changes: defaultdict[str, dict[bytes, ShareItem | None]] = field(
        default_factory=lambda: defaultdict(dict)
    )
    unsettled_keys: set[bytes] = field(default_factory=set)  # all but those with just their copies
    is_loading: bool = False  # a source is neither in `loaded` nor in `failures`
    has_surplus: bool = False  # a further copy is kept, while it is in use or its object moves


def create_plan(inputs: PlanInputs, previous: SharePlan) -> SharePlan:
    """Return the next plan. With `changed_keys`, only those and the unsettled ones are examined."""
    items, plan = inputs.needed.items, SharePlan()
    if inputs.changed_keys is None:
        keys = set(items).union(*inputs.states.values())
    else:
        keys = previous.unsettled_keys | inputs.changed_keys
        plan = SharePlan(dict(previous.objects), previous.loads.copy(), dict(previous.loaded))
    held: dict[bytes, dict[str, ItemState]] = {key: {} for key in keys}
    for worker, states in inputs.states.items():
        for key in states.keys() & keys:
            held[key][worker] = states[key]
    placement = _place_objects(inputs, held, previous, plan)
    failing = {name for found in held.values() for name, state in found.items() if state.failure}
    for key, found in held.items():
        plan.loaded.pop(key, None)
        item, workers = items.get(key), []
        if item:
            workers = _select_workers(inputs, key, found, placement, failing, plan)
        for name in workers:
            if name not in found or found[name].item != item:
                plan.changes[name][key] = item
        for name in found.keys() - set(workers):
            plan.changes[name][key] = None
    plan.unsettled_keys.update(*plan.changes.values())
    return plan


def _select_workers(
    inputs: PlanInputs,
    key: bytes,
    states: Mapping[str, ItemState],
    placement: Placement,
    failing_workers: Set[str],
    plan: SharePlan,
) -> list[str]:
    """Return the workers that must hold the source `key`, and record its state in `plan`."""
    item, uri = inputs.needed.items[key], inputs.needed.sources[key].uri
    workers = list(placement.holders[uri])
    loaded = [name for name, state in states.items() if _is_loaded(state, item)]
    if not loaded or set(loaded) != set(workers):
        plan.unsettled_keys.add(key)
    if loaded:
        plan.loaded[key] = states[loaded[0]]
        surplus = [name for name in loaded if name not in workers]
        if surplus and (inputs.is_in_use or not set(loaded).issuperset(workers)):
            plan.has_surplus = True
            return workers + surplus
        return workers
    workers += [name for name in states if name not in workers]
    if failure := _select_failure(uri, [_get_failure(states.get(name), item) for name in workers]):
        is_own = workers and failure.cause not in _COMMON_CAUSES
        may_substitute = is_own and len(workers) < _MAXIMUM_ATTEMPT_COUNT
        others = placement.list_substitutes(uri) if may_substitute else ()
        if substitute := next((name for name in others if name not in failing_workers), None):
            workers.append(substitute)
        else:
            plan.failures[key] = failure
    plan.is_loading |= key not in plan.failures
    return workers


def _place_objects(
    inputs: PlanInputs, held: _HeldStates, previous: SharePlan, plan: SharePlan
) -> Placement:
    """Update `plan.objects` and `plan.loads` for the objects of the sources in `held`.

    All sources of an object share its holders, so a new deletion vector moves no bytes.
    """
    sizes, copies = dict[str, int](), defaultdict[str, set[str]](set)
    for key, states in held.items():
        source = inputs.needed.sources.get(key) or decode_source(key)
        is_needed = key in inputs.needed.items
        if (is_needed or source.uri not in inputs.needed.uris) and source.uri in plan.objects:
            size, holders = plan.objects.pop(source.uri)
            plan.loads.subtract(dict.fromkeys(holders, size))
        if is_needed:
            sizes[source.uri] = source.size
            copies[source.uri].update(name for name, state in states.items() if state.block_id)
    names, holders_by_uri = {worker.name for worker in inputs.workers}, {}
    for uri, found in copies.items():
        kept = [name for name in previous.objects.get(uri, (0, ()))[1] if name in names]
        # While an object moves, its old holder still has it, which must not undo the move.
        others = found if len(kept) < inputs.copy_count else found & inputs.joined_workers
        holders_by_uri[uri] = [*kept, *sorted(others.difference(kept))]
    placement = Placement(sizes, holders_by_uri, inputs.workers, inputs.copy_count, plan.loads)
    placement.remove_surplus_copies(lambda uri, name: name in copies[uri])
    placement.add_missing_copies()
    placement.fill_workers(inputs.joined_workers if any(copies.values()) else set())
    plan.objects |= {uri: (sizes[uri], holders) for uri, holders in placement.holders.items()}
    plan.loads = placement.loads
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
    return min(known, key=lambda item: item.is_permanent) if len(known) == len(failures) else None
