"""Which of several deliveries a broken limit holds."""

import math

import pytest

from fewround.coordinator.models.causes import NewDelivery, select_causes, select_largest_blocks
from fewround.protocol.limits import create_limit
from fewround.protocol.models import Change, HoldRecord
from fewround.protocol.results import RefitChanges
from tests.support.model_records import create_blocks

KEPT_COUNT = 60_000


def select_names(deliveries, spread=0.0, held_spreads=None, removal_effect=0.0, **fields):
    """`deliveries` has the row count and the ratio of each, or None for one that only removes.

    `fields` are those of delivery "b".
    """
    figures = {name: create_blocks(*item) for name, item in deliveries.items() if item}
    row_count = sum(item.row_count for item in figures.values())
    excess = sum(item.actual - item.expected for item in figures.values())
    mean = excess / (KEPT_COUNT + row_count) + removal_effect
    ratio = max(max(item.ratio, 1 / item.upper) for item in figures.values())
    changes = RefitChanges(
        shifts=[],
        levels=[],
        new_blocks=create_blocks(
            row_count, 1 + excess / row_count, deliveries=figures if len(figures) > 1 else None
        ),
        rate_change=mean,
        max_rate_change=0.05,
        exceeds_max_rate_change=True,
        limits=[
            create_limit("mean_rate_change", mean, 0.05),
            create_limit("rms_rate_change", math.hypot(math.log1p(mean), spread), 0.05),
            create_limit("delivery_ratio", ratio, 1.5),
        ],
    )
    holds = [
        HoldRecord(
            model="a", job_id="", change=Change(x, x, "", False), result_snapshot=x, rate_spread=y
        )
        for x, y in (held_spreads or {}).items()
    ]
    candidates = [
        NewDelivery(name, name, bool(item), False, not item)._replace(
            **fields if name == "b" else {}
        )
        for name, item in deliveries.items()
    ]
    causes = select_causes(changes, candidates, holds, KEPT_COUNT + row_count)
    return "".join(causes.proven), "".join(causes.possible)


@pytest.mark.parametrize(
    ("deliveries", "spread", "held_spreads", "expected"),
    [
        ({"a": (20_000, 0)}, 0, None, ("a", "")),
        ({"a": (20_000, 1)}, 0.2, None, ("", "a")),  # as after an update of the model
        ({"a": (20_000, 0), "b": (20_000, 1)}, 0, None, ("a", "")),
        ({"a": (20_000, 0), "b": (20_000, 1)}, 0, {"a": 0}, ("", "")),
        ({"a": (20_000, 0), "b": (30_000, 0.8)}, 0, {"a": 0}, ("b", "")),  # only its mean rate
        ({"a": (20_000, 0), "b": (500, 2)}, 0, {"a": 0}, ("b", "")),  # only its ratio
        ({"a": (20_000, 0), "b": (20_000, 1)}, 0.1, {"a": 0}, ("", "b")),  # its relativities
        ({"a": (20_000, 1), "b": (20_000, 1)}, 0.1, {"a": 0.12}, ("", "")),
        ({"a": (20_000, 0), "b": None}, 0, {"a": 0}, ("", "")),
        ({"a": (20_000, 0), "b": None}, 0.1, {"a": 0.12}, ("", "b")),
        ({"a": (20_000, 0.85), "b": (20_000, 0.85)}, 0, None, ("", "ab")),
        ({"a": (500, 0), "b": (20_000, 0.85), "c": (20_000, 0.85)}, 0, {"a": 0}, ("", "bc")),
    ],
)
def test_delivery_is_held_unless_others_explain_the_limit(
    deliveries, spread, held_spreads, expected
):
    assert select_names(deliveries, spread, held_spreads) == expected


@pytest.mark.parametrize("additions", [None, (3000, 1)])
@pytest.mark.parametrize(("effect", "expected"), [(-0.09, "b"), (0.04, "b"), (0.01, "")])
def test_removal_is_held_unless_the_additions_explain_the_mean_rate(additions, effect, expected):
    deliveries = {"a": (3000, 0), "b": additions}
    assert select_names(deliveries, 0, {"a": 0}, effect, has_removals=True) == ("", expected)


@pytest.mark.parametrize(("replaced_by", "expected"), [({"c"}, "b"), ({"d"}, "")])
def test_delivery_is_held_with_the_faulty_one_that_replaced_its_files(replaced_by, expected):
    deliveries = {"b": (100, 1), "c": (20_000, 0), "d": (100, 1)}
    assert select_names(deliveries, replaced_by=replaced_by) == ("c", expected)


def test_largest_blocks_have_the_replaced_rows():
    blocks = {"a": 10, "b": 500, "c": 10, "d": 400}
    assert select_largest_blocks(blocks, 900) == {"b", "d"}
    assert select_largest_blocks(blocks, 0) == set()
