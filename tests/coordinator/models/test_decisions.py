"""The rules of a run, without a cluster."""

import random
from itertools import takewhile

import pytest
from msgspec.structs import replace

from fewround.coordinator.models import decisions
from fewround.coordinator.models.holds import ChangeTrace, Step, apply_results
from fewround.protocol.models import Change, Hold, RunTarget
from fewround.protocol.night_names import split_night_name
from tests.support.model_records import MODEL


def create_target(number, night=None):
    return RunTarget(delivery=str(number), snapshot=f"s{number}", position=(number, 0), night=night)


def create_result(number, status="published", **fields):
    if status == "held":
        fields.setdefault("hold", Hold(f"job{number}", {str(number): f"s{number}"}))
    target = create_target(number)
    return decisions.create_result(MODEL, target, status=status, job_id=f"job{number}", **fields)


def create_step(added="", removed=""):
    """The blocks a, b, r, s and z have been in earlier snapshots."""
    return Step(dict.fromkeys(added, 1), dict.fromkeys(removed, 1), set(added) & set("abrsz"))


def create_trace(added_ids="", missing_ids=""):
    return ChangeTrace(Change("2", "s2", "s1", False), 1, frozenset(added_ids), set(missing_ids))


@pytest.mark.parametrize(
    ("steps", "expected"),
    [
        ([("c", ""), ("", "ab")], [True, False]),  # a revert
        ([("", "a"), ("", "b")], [True, False]),
        ([("cd", "ab")], [True]),  # a correction, or a rewrite of the same rows
        ([("c", "a")], [True]),  # half of one
        ([("c", "abz"), ("d", "")], [True, True]),  # a compaction with other rows
        ([("c", "az"), ("", "b"), ("", "c")], [True, True, False]),
        ([("c", "abz"), ("abz", "c"), ("", "ab")], [True, True, False]),  # reverts of both
        ([("c", "z"), ("", "ab")], [True, False]),  # a restatement of other files
        ([("c", "abz"), ("d", "c")], [True, True]),  # a rewrite of the compacted file
        ([("c", "abz"), ("rz", "c")], [True, False]),  # a restore of the earlier files
        ([("", "ab"), ("c", ""), ("a", "")], [False, False, True]),  # a held file is back
        ([("c", "ab"), ("", "c"), ("c", "")], [True, False, True]),  # so is its replacement
    ],
)
def test_trace_follows_the_held_blocks(steps, expected):
    trace = create_trace("ab")
    for sequence, step in enumerate(steps, 2):
        trace.apply_step(sequence, create_step(*step))
    covered = [trace.covers_snapshot(sequence) for sequence in range(1, len(steps) + 2)]
    assert covered == [True, *expected]


@pytest.mark.parametrize(
    ("steps", "expected"),
    [
        ([("c", ""), ("", "ab"), ("ab", "")], [False, False, False, False]),
        ([("c", "ab"), ("d", "c"), ("ab", "d")], [True, False, False, True]),  # a correction
        ([("", "a"), ("a", ""), ("c", "b")], [True, False, True, True]),  # half of the delivery
    ],
)
def test_acceptance_releases_only_the_blocks_of_its_snapshot(steps, expected):
    change = Change("2", "s2", "s1", False, accepted_sequences=(2,))
    trace = ChangeTrace(change, 1, frozenset("ab"), set())
    for sequence, step in enumerate(steps, 2):
        trace.apply_step(sequence, create_step(*step))
    assert list(map(trace.covers_snapshot, range(1, 5))) == expected


def test_held_removal_ends_when_its_blocks_are_back():
    trace = create_trace(missing_ids="rs")
    for sequence, added in enumerate("crs", 2):
        trace.apply_step(sequence, create_step(added))
    assert list(map(trace.covers_snapshot, range(1, 5))) == [True, True, True, False]


def test_only_a_publication_that_covers_the_delivery_ends_its_hold():
    held, later = (
        create_result(2, "held"),
        create_result(4, "held", hold=None, accepted_deliveries=("2",)),
    )
    accepted = decisions.accept_result(later, None)
    (hold,) = holds = apply_results((), [held], "ab")
    assert not (hold.is_ended or hold.change.accepted_sequences)
    for other in (create_result(4), later, replace(accepted, model="b")):
        assert apply_results(holds, [other], "ab") == holds
    change = hold.change._replace(accepted_sequences=(accepted.position[0],))
    assert apply_results(holds, [accepted], "ab") == (replace(hold, change=change),)
    own = replace(accepted, snapshot=hold.change.snapshot)
    assert apply_results(holds, [own], "ab") == (replace(hold, is_ended=True),)


def test_job_key_changes_with_every_input_of_the_fit():
    plan = decisions.plan_fit(MODEL, create_result(1), is_new_fit=False)
    changes = {"id": "other", "version": 2, "max_rate_change": None, "max_delivery_ratio": 2.0}
    plans = [
        plan,
        plan._replace(is_refit=False),
        plan._replace(previous=create_result(0)),
        *(plan._replace(model=replace(MODEL, **{key: changes[key]})) for key in changes),
    ]
    keys = {decisions.compute_job_key(item, create_target(2)) for item in plans}
    assert len(keys | {decisions.compute_job_key(plan, create_target(3))}) == len(plans) + 1
    same = plan._replace(model=replace(MODEL, keep_count=9))
    assert decisions.compute_job_key(same, create_target(2)) in keys


def test_published_result_is_final_and_an_atomic_group_waits_for_a_passing_cause():
    published, refused = create_result(1), create_result(1, "refused", is_transient=True)
    verdicts = [refused, replace(refused, model="b"), replace(published, model="c")]
    results = decisions.merge_results([published, None, None], verdicts, 1.0)
    assert results[0] is published
    assert [(item.status, item.is_transient) for item in results[1:]] == [
        ("refused", True),
        ("held", True),
    ]
    repeated = decisions.merge_results(results, verdicts, 2.0)
    assert all(new is old for new, old in zip(repeated, results, strict=True))


def test_expiry_keeps_the_latest_published_result_and_the_later_held_ones():
    generator = random.Random(0)
    for _ in range(500):
        statuses = generator.choices(["published", "held", "refused"], k=8)
        history = [create_result(number, status) for number, status in enumerate(statuses)]
        expired = decisions.select_expired_results(history, 2, {"0"})
        kept = [item for item in history if item not in expired]
        assert {"job0", "job6", "job7"} <= {result.job_id for result in kept}
        assert decisions.find_previous_result(kept) == decisions.find_previous_result(history)
        later = takewhile(lambda result: result.status != "published", reversed(history))
        later_held = [result.job_id for result in later if result.status == "held"]
        assert set(later_held) <= {result.job_id for result in kept if result.status == "held"}
        assert len(kept) <= 4 + len(later_held)
        assert decisions.select_expired_results(kept, 2, {"0"}) == []


def test_backfill_stays_until_as_many_later_results_are_recorded():
    history = [
        create_result(number, recorded_at=time) for number, time in enumerate([4, 5, 1, 2, 3])
    ]
    assert decisions.select_expired_results(history, 2, ()) == [history[2]]
    history.append(create_result(5, recorded_at=6))
    expired = decisions.select_expired_results(history, 2, ())
    assert [result.delivery for result in expired] == list("023")


def test_nights_sort_by_their_numbers():
    names = ["2", "2.5", "10", "2030-1-9", "2030-01-10", "night-9", "night-10"]
    assert sorted(set(names), key=split_night_name) == names
    targets = [create_target(1, "9"), create_target(2, "10"), create_target(3)]
    assert decisions.find_night_conflict(targets, "10", None) is None
    assert "sorts before" in decisions.find_night_conflict(targets, "9.5", None)
    assert decisions.find_night_conflict(targets, "9", targets[0]) is None
    corrected = [*targets, create_target(4, "10")]
    assert "has corrected" in decisions.find_night_conflict(corrected, "10", targets[1])
