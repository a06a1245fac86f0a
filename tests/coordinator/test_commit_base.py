"""A delayed commit neither undoes a commit after its base, nor takes a later delivery."""

from itertools import product

import pytest

from fewround.coordinator.datasets import commit_dataset
from fewround.protocol.api import CommitRequest
from fewround.protocol.datasets import Inventory
from tests.support.stores import create_file

M1, M2, M3, M4 = (create_file(f"m{x}") for x in range(1, 5))  # 100 rows each
CORRECTED_M3 = create_file("m3", "corrected")
SKIPPED_NIGHT = pytest.mark.xfail(strict=True, reason="A skipped night's snapshot is compared too.")


@pytest.fixture
def base(dataset):
    return dataset.create_and_commit({"a": [M1, M2]}).snapshot


@pytest.mark.parametrize("is_committed", [False, True])
@pytest.mark.parametrize("options", [{"files": ["m1", "m2", "m3"]}, {"expect_rows": 300}])
def test_later_correction_needs_hashes(dataset, base, is_committed, options):
    dataset.commit({"a": [M1, M2, M3]}, base=base, **options)
    dataset.commit({"a": [M1, M2, M3]}, "unchanged", base=base, **options)
    disks = {"a": [M1, M2, CORRECTED_M3]}
    if is_committed:
        dataset.commit(disks)
    assert dataset.expect_refusal("stale_parent", disks, base=base, **options).paths == ("m3",)
    files = {file.path: file.block_id for file in disks["a"]}
    dataset.commit(disks, "unchanged" if is_committed else "committed", base=base, files=files)
    files = {"m3": CORRECTED_M3.block_id}
    dataset.commit(disks, "unchanged", base=base, files=files, incremental=True, expect_rows=300)


def test_removal_or_paths_identify_a_window_of_equal_size(dataset, base):
    dataset.commit({"a": [M2, M3]}, remove=("m1",))
    dataset.commit(disks := {"a": [M3, M4]}, remove=("m2",))
    dataset.expect_refusal("stale_parent", disks, base=base, expect_rows=200, remove=("m1",))
    dataset.commit(disks, "unchanged", base=base, expect_rows=200, remove=("m2",))
    dataset.commit(disks, "unchanged", base=base, files=["m3", "m4"])


def test_rename_and_other_row_count_are_unambiguous(dataset, base):
    dataset.commit({"a": [M1, M2, M3]})
    files = [M1, M2, create_file("archive/m3", "m3")]
    dataset.commit({"a": files}, base=base, expect_rows=300)
    dataset.commit({"a": [*files, M4]}, base=base, expect_rows=400)


def test_only_a_removal_up_to_the_base_is_reinstated(dataset, base):
    later_base = dataset.commit({"a": [M1, M2]}, remove=("m1",), expect_rows=100).snapshot
    dataset.commit(disks := {"a": [M1, M2, M3]}, expect_rows=200)
    dataset.expect_refusal("stale_parent", disks, base=base, reinstate=("*",), expect_rows=300)
    dataset.commit(disks, base=later_base, reinstate=("*",), expect_rows=300)


def test_retry_may_have_another_base(dataset, base):
    dataset.commit({"a": [M1, M2, M3]}, idempotency_key="night")
    dataset.commit({"a": [M1, M2, M3]}, "unchanged", idempotency_key="night", base=base)


def test_first_base_that_the_store_has_counts(dataset, base):
    dataset.commit({"a": [M1, M2, M3]}, idempotency_key="night")
    disks = {"a": [M1, M2, CORRECTED_M3]}
    for names in ("none", "discarded", ("discarded", base, "night")):
        dataset.expect_refusal("stale_parent", disks, base=names, expect_rows=300)
    dataset.commit(disks, base=("discarded", "night", base), expect_rows=300)


def commit_unchanged_deliveries(dataset, base, keys):
    """Return the next `base` of each model. The first character of a key names its model."""
    names = {"a": (base,), "b": (base,)}
    for key in keys:
        dataset.commit({"a": [M1, M2]}, "unchanged", base=names[key[0]], idempotency_key=key)
        names[key[0]] = (key, base)
    return names


@pytest.mark.xfail(strict=True, reason="Without names, a model that skipped night 3 is timely.")
@pytest.mark.parametrize("is_committed", [True, False])
def test_delayed_unchanged_delivery_omits_a_later_correction(dataset, base, is_committed):
    names = commit_unchanged_deliveries(dataset, base, ["a1", "b1", "a2", "b2", "b3"])
    disks = {"a": [M1, create_file("m2", "corrected")]}
    if is_committed:
        dataset.commit(disks, base=names["b"], expect_rows=200)
    dataset.expect_refusal("stale_parent", disks, base=names["a"], expect_rows=200)


@pytest.mark.parametrize("models", ["ab", "ba"])
def test_model_that_skipped_an_unchanged_delivery_is_timely(dataset, base, models):
    names = commit_unchanged_deliveries(
        dataset, base, ["a1", "b1", "a2", *(x + "3" for x in models)]
    )
    disks = {"a": [M1, create_file("m2", "corrected")]}
    for model, status in zip(models, ["committed", "unchanged"], strict=True):
        dataset.commit(disks, status, base=names[model], expect_rows=200)


def test_delayed_list_postpones_only_an_unlisted_rename(dataset, base):
    dataset.commit({"a": [M1, M2, M3]})
    disks = {"a": [create_file("moved", "m1"), M2, M3]}
    dataset.commit(disks, "unchanged", parent=base, incremental=True, files=["m3"])
    dataset.expect_blocks(M1, M2, M3)
    dataset.expect_refusal(
        "stale_parent", disks, parent=base, incremental=True, files=["m3", "moved"]
    )
    assert [change.kind for change in dataset.commit(disks).changes] == ["renamed"]


def test_first_night_follows_earlier_windows(dataset, base):
    dataset.commit({"a": [M2, M3]}, remove=("m1",))
    dataset.commit({"a": [M3, M4]}, remove=("m2",))
    dataset.commit({"a": [M4, create_file("m5")]}, base="none", expect_rows=200, remove=("m3",))


@pytest.mark.xfail(strict=True, reason="Only the last two snapshots are compared.")
def test_first_night_omits_a_correction_before_the_last_commit(dataset, base):
    dataset.commit({"a": [M1, corrected := create_file("m2", "corrected")]})
    dataset.commit(disks := {"a": [create_file("moved", "m1"), corrected]})
    dataset.expect_refusal("stale_parent", disks, base="none", expect_rows=200)


def test_timely_night_follows_a_skipped_night_and_a_correction(dataset, base):
    names = commit_unchanged_deliveries(dataset, base, ["a1", "b1", "a2"])
    disks = {"a": [M1, create_file("m2", "corrected")]}
    dataset.commit(disks, base=names["a"], expect_rows=200)
    dataset.commit(disks, "unchanged", base=names["b"], expect_rows=200)


def run_nights(dataset, schedule):
    """Return the refused steps. In step `b3v4`, model `b` runs night 3 on version 4 of one file.

    Model `m` stands for a manual commit, which has no name and no base.
    """
    dataset.create(1)
    bases, refused = {}, []
    for step in schedule.split():
        model, (night, version) = step[0], step[1:].split("v")
        names = bases.get(model, ("none",))
        key = f"{step}{'-correction' * names[0].endswith(f'@{night}')}@{night}"
        options = {} if model == "m" else {"idempotency_key": key, "base": names}
        request = CommitRequest(expect_rows=100, **options)
        inventories = {"a": Inventory((create_file("part", version),))}
        commit = commit_dataset(dataset.open_repository(), "claims", request, inventories)
        bases[model] = (key, *names)
        if obstacles := dataset.run(commit).obstacles:
            assert [obstacle.code for obstacle in obstacles] == ["stale_parent"]
            refused.append(step)
    return refused


@pytest.mark.parametrize("is_committed", [False, True])
@pytest.mark.parametrize("night", [2, 3, 4])
@pytest.mark.parametrize("changes", list(product([0, 1], repeat=3)), ids=str)
def test_named_night_gets_exactly_its_own_version(dataset, request, changes, night, is_committed):
    versions = {x: 1 + sum(changes[: x - 1]) for x in (2, 3, 4)}
    steps = [f"a{x}v{versions[x]}" for x in range(2, 4 + is_committed)]
    steps.append(f"b{night}v{versions[4]}")
    expected = [] if versions[night] == versions[4] else steps[-1:]
    if not expected and versions[4] > 2:
        request.applymarker(SKIPPED_NIGHT)
    assert run_nights(dataset, " ".join(["a1v1 b1v1", *steps])) == expected


@pytest.mark.parametrize(
    "schedule",
    [
        pytest.param("a1v1 b7v1 a2v2 a3v3 b8v3", id="no common night"),
        pytest.param("a1v1 b2v1 a2v2 b3v2 a3v2 a4v3 a5v4 b5v4", id="names differ by one"),
        pytest.param("a5v1 b5v1 c1v1 c2v2 c3v3 b6v3", id="third model with lower names"),
        pytest.param("a1v1 b1v1 a3v2 b2v2", id="skipped by the other model"),
        pytest.param("a1v1 b1v1 a2v2 m3v3 b3v4", id="manual commit"),
        pytest.param("b1v1 m3v2 b2v3 b3v4", id="backlog across a delivery"),
        pytest.param("a1v1 b2v1 a2v1 a3v2 a4v3 b4v3", id="offset names agree on one night"),
        pytest.param("a1v1 b1v1 a2v2 b3v4", id="no model committed version 3"),
        pytest.param("a1v1 b1v1 a2v1 a2v2 b2v2 a3v2 a4v3 b3v3", id="common night was corrected"),
        pytest.param("a1v1 b1v1 a2v1 a2v2 b2v3", id="delivery after a corrected unchanged night"),
    ],
)
def test_names_do_not_excuse_a_delayed_night(dataset, schedule):
    assert schedule.split()[-1] in run_nights(dataset, schedule)


@pytest.mark.parametrize(
    "schedule",
    [
        pytest.param("a1v1 b2v1 a2v2 b3v2 a3v2 b4v2 a4v3 b5v3", id="names differ by one"),
        pytest.param("a1v1 b1v1 a2v2 b2v2 a2v3 b2v3 a3v4 b3v4", id="both correct a night"),
        pytest.param("a1v1 b1v1 a2v2 b2v2 a3v2 a3v3 b3v3", id="corrected unchanged night"),
        pytest.param(
            "a1v1 b1v1 a2v1 b2v2 a2v2",
            id="correction that the other model commits later",
            marks=pytest.mark.xfail(strict=True, reason="A delayed night has the same request."),
        ),
        pytest.param(
            "a1v1 b1v1 a2v2 b2v2 a2v3 b3v4", id="one corrects a night", marks=SKIPPED_NIGHT
        ),
        pytest.param("a1v1 b1v1 a2v2 b3v3 a4v4 b5v5", id="alternating", marks=SKIPPED_NIGHT),
    ],
)
def test_names_do_not_refuse_timely_nights(dataset, schedule):
    assert not run_nights(dataset, schedule)


@pytest.mark.parametrize(
    "schedule",
    [
        pytest.param("a1v1 b1v1 a2v2 b2v3 b3v4 a3v4", marks=SKIPPED_NIGHT),
        pytest.param("a1v1 b1v1 a2v2 a3v3 b2v3 b3v3 b4v4", marks=SKIPPED_NIGHT),
        pytest.param(
            "b1v1 m2v2 b2v3 b3v4",
            marks=pytest.mark.xfail(strict=True, reason="A backlog sends the same requests."),
        ),
    ],
)
def test_refusal_does_not_repeat_on_timely_nights(dataset, schedule):
    assert run_nights(dataset, schedule) == ["b2v3"]


@pytest.mark.parametrize("is_timely", [False, pytest.param(True, marks=SKIPPED_NIGHT)])
def test_named_night_reinstates_the_removal_of_an_earlier_night_only(dataset, base, is_timely):
    disks, options = {"a": [M1, M2]}, {"reinstate": ("*",), "expect_rows": 200, "base": "b@1"}
    for key in ("a@1", "b@1"):
        dataset.commit(disks, "unchanged", idempotency_key=key)
    dataset.commit(disks, idempotency_key="a@3", remove=("m1",), expect_rows=100)
    dataset.expect_refusal("stale_parent", disks, idempotency_key="b@2", **options)
    if is_timely:
        dataset.commit(disks, idempotency_key="b@4", **options)


def test_named_first_night_omits_a_correction_before_the_last_commit(dataset, base):
    dataset.commit({"a": [M1, M2]}, "unchanged", idempotency_key="a@1")
    dataset.commit({"a": [M1, corrected := create_file("m2", "corrected")]})
    dataset.commit(disks := {"a": [create_file("moved", "m1"), corrected]}, idempotency_key="a@3")
    options = {"base": "none", "expect_rows": 200}
    dataset.expect_refusal("stale_parent", disks, idempotency_key="b@1", **options)
    dataset.commit(disks, "unchanged", idempotency_key="b@3", **options)


def test_named_first_night_omits_a_rotation_after_its_correction(dataset):
    def create_disks(previous, current):
        return {"a": [create_file("current", current), create_file("previous", previous)]}

    dataset.create_and_commit(create_disks("1", "2"))
    options = {"remove": ("previous",), "expect_rows": 200}
    dataset.commit(create_disks("2", "3"), idempotency_key="a@2", **options)
    dataset.commit(create_disks("2", "4"), idempotency_key="a-correction@2", expect_rows=200)
    disks = create_disks("4", "5")
    dataset.expect_refusal("stale_parent", disks, idempotency_key="b@2", base="none", **options)
    dataset.commit(disks, idempotency_key="b@3", base="none", **options)


@pytest.mark.xfail(strict=True, reason="A delayed first night has the same request.")
def test_timely_first_night_ignores_the_run_counter_of_another_model(dataset, base):
    for night, files in enumerate([[M1, M2, M3], [M1, M2], [M1, M2, M4, create_file("m5")]], 1):
        options = {"idempotency_key": f"a@{night}", "files": [file.path for file in files]}
        dataset.commit(
            {"a": files}, expect_rows=100 * len(files), remove=("m3",) * (night == 2), **options
        )
    dataset.commit(disks := {"a": [M1, M2, M4]}, idempotency_key="a@4", remove=("m5",))
    dataset.commit(disks, "unchanged", idempotency_key="b@1", base="none", expect_rows=300)
