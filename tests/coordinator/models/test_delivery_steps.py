"""The change of each delivery of a backlog follows from its record and the commit's change."""

import itertools
import random

import msgspec
import numpy as np
import pytest

from fewround.block_ids import pack_ids
from fewround.coordinator.models.delivery_steps import (
    divide_step,
    find_dilutions,
    find_successors,
    group_deliveries,
)
from fewround.coordinator.models.holds import Step
from fewround.protocol.deliveries import ROW_COUNT_TYPE, UNKNOWN_ROW_COUNT, DeliveryRecord

FIELDS = {"name": "a", "digest": "", "snapshot": "", "sequence": 0, "committed_at": 0.0}
A, B, C = (f"{number:032x}" for number in range(3))


def compare_blocks(before, after):
    return Step(
        *({key: x[key] for key in x.keys() - y} for x, y in [(after, before), (before, after)])
    )


def create_record(step):
    return DeliveryRecord(
        **FIELDS,
        added_ids=pack_ids(step.added).tobytes(),
        removed_ids=pack_ids(step.removed).tobytes(),
        added_row_counts=np.array(list(step.added.values()), ROW_COUNT_TYPE).tobytes(),
    )


@pytest.mark.parametrize("seed", range(20))
def test_backlog_has_the_steps_of_separate_commits(seed):
    generator, numbers, states = random.Random(seed), itertools.count(1), [{}]
    for _ in range(6):
        kept = {key: x for key, x in states[-1].items() if generator.random() < 0.6}
        added = itertools.islice(numbers, generator.randrange(4))
        states.append(kept | {f"{number:032x}": number for number in added})
    expected = list(itertools.starmap(compare_blocks, itertools.pairwise(states[1:])))
    records = list(map(create_record, expected[:-1]))
    assert divide_step(compare_blocks(states[1], states[-1]), records) == expected


def test_block_that_returns_within_a_backlog_is_no_change():
    records = [create_record(Step({}, {A: 5})), create_record(Step({A: 5}, {}))]
    assert divide_step(Step({B: 1}, {}), records) == [Step({}, {}), Step({}, {}), Step({B: 1}, {})]


def test_record_of_release_0_6_0_may_have_replaced_any_earlier_block():
    documents = (FIELDS | {"added_ids": bytes.fromhex(key)} for key in (A, B))
    records = [msgspec.convert(item, DeliveryRecord) for item in documents]
    first, *later = divide_step(Step({B: 7, C: 9}, {}), records)
    assert (first.added, find_successors(first, later)) == ({A: UNKNOWN_ROW_COUNT}, {B: 7})


def test_restatements_of_the_same_rows_are_one_chain():
    steps = {
        "a": Step({"a": 10}, {"old": 10}),
        "b": Step({"b": 10}, {"other": 10}),
        "c": Step({"c": 12}, {"a": 10}),
    }
    groups = group_deliveries(steps, 100, ["a"])
    assert [(groups[x].removed_ids, groups[x].is_continued, groups[x].is_held) for x in "abc"] == [
        (set(), True, True),
        ({"other"}, False, False),
        ({"old"}, False, False),
    ]
    assert find_dilutions(steps, 98, 100) == {}


@pytest.mark.parametrize(
    ("added", "other_removed", "expected"),
    [
        ([200], [], []),
        ([200], [30_000], []),
        ([200, 300], [], []),
        ([200, 30_000], [], [False]),
        ([100, 100, 30_000], [], [False]),
        ([200] * 11, [200] * 10, [False]),
        ([30_000], [], [True]),
        ([10, 30_000], [], [True]),
        ([200, 30_200], [30_000], [True]),
        ([200, 90_000], [], [True]),
    ],
)
def test_estimate_needs_more_evidence_than_reading(added, other_removed, expected):
    """`expected` has `is_estimable` of each dilution."""
    removed = {"small": 200} | {f"old {index}": x for index, x in enumerate(other_removed)}
    steps = {
        "missed": Step({"small": 200, "large": 30_000}, {}),
        "next": Step({f"new {index}": x for index, x in enumerate(added)}, removed),
    }
    assert [x.is_estimable for x in find_dilutions(steps, 10**6, 10**6).values()] == expected


def test_restatement_of_equal_daily_files_is_not_estimated():
    days, restated = ({f"{name} {day}": 2000 for day in range(30)} for name in ("old", "new"))
    steps = {"missed": Step({"old 29": 2000}, {}), "next": Step(restated, days)}
    assert [x.is_estimable for x in find_dilutions(steps, 10**6, 10**6).values()] == [False]


@pytest.mark.parametrize("is_missed", [False, True])
def test_restored_block_is_diluted_only_as_that_of_its_own_delivery(is_missed):
    steps = {"missed": Step({A: 1000}, {})} if is_missed else {}
    steps |= {
        "reverted": Step({B: 2000}, {A: 1000}),
        "revert": Step({A: 1000}, {B: 2000}, restored_ids={A}),
        "last": Step({C: 3000}, {A: 1000}),
    }
    assert list(find_dilutions(steps, 10**6, 10**6)) == ["missed"] * is_missed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a merge has the same row counts")
def test_restatement_of_a_whole_delivery_beside_a_large_file_is_not_estimated():
    steps = {"missed": Step({A: 200}, {}), "next": Step({B: 200, C: 30_000}, {A: 200})}
    assert not any(x.is_estimable for x in find_dilutions(steps, 10**6, 10**6).values())
