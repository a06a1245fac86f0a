"""A delayed commit neither undoes a commit after its base, nor takes a later delivery."""

import pytest

from tests.support.stores import create_file

M1, M2, M3, M4 = (create_file(f"m{x}") for x in range(1, 5))  # 100 rows each
CORRECTED_M3 = create_file("m3", "corrected")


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


@pytest.mark.xfail(strict=True, reason="A model that skipped night 3 is timely.")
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
