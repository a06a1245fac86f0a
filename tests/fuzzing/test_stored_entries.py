"""A store with a damaged or missing entry gives an error that names it, or the same content."""

import random
import zipfile

import pytest

from fewround.coordinator.jobs.job_results import JobResults
from fewround.store import records
from fewround.store.interface import StoreFormatError
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.fixtures import FORMAT_3, get_result_path, read_result
from tests.support.fuzzing import scale_count
from tests.support.stores import run_in_event_loop

with zipfile.ZipFile(FORMAT_3 / "backup.zip") as archive:
    ENTRIES = {name.removesuffix(".entry"): archive.read(name) for name in archive.namelist()}
JOB_ID = read_result("night", FORMAT_3)["job_id"]


async def read_content(store, key, content):
    """Return a full result and all snapshots, while `key` has `content`. None deletes it."""
    await store.write(store.leadership_number, ENTRIES)
    changes = ({}, [key]) if content is None else ({key: content},)
    await store.write(store.leadership_number, *changes)
    repository = await Repository.open(store)
    snapshots = [
        (list(snapshot.blocks), set(await repository.load_committed_ids(name)))
        for name, dataset in repository.datasets.items()
        for snapshot in [await repository.load_snapshot(name, x) for x in dataset.snapshots]
    ]
    await repository.load_result(JOB_ID)  # `JobResults` converts its `KeyError` to an API error
    return await JobResults(repository, None).load_result(JOB_ID, "full"), snapshots


@pytest.mark.parametrize(
    "prefix",
    [
        records.CHANGE_PREFIX,
        records.IDENTITY_PREFIX,
        records.ASSIGNMENT_PREFIX,
        records.RESULT_PREFIX + JOB_ID,
    ],
    ids=lambda prefix: prefix.partition("/")[0],
)
@run_in_event_loop
async def test_damaged_chunk_is_an_error_or_changes_nothing(tmp_path, prefix):
    store, generator, error_count = SqliteStore(tmp_path), random.Random(0), 0
    await store.acquire_leadership("coordinator")
    expected = await read_content(store, "head", ENTRIES["head"])
    assert expected[0] == get_result_path("night", FORMAT_3).read_bytes()
    for key in generator.choices([x for x in ENTRIES if x.startswith(prefix)], k=scale_count(25)):
        flipped, index = bytearray(ENTRIES[key]), generator.randrange(len(ENTRIES[key]))
        flipped[index] ^= 1 << generator.randrange(8)
        content = generator.choice([bytes(flipped), bytes(flipped), ENTRIES[key][:index], None])
        try:
            assert await read_content(store, key, content) == expected, (key, index)
        except StoreFormatError:
            error_count += 1
        except KeyError:  # as for a job that is being deleted
            assert content is None and key.startswith(records.RESULT_PREFIX)
    assert error_count > scale_count(5)
    await store.close()


@run_in_event_loop
async def test_truncated_record_is_an_error_that_names_its_key(tmp_path):
    store, generator = SqliteStore(tmp_path), random.Random(0)
    await store.acquire_leadership("coordinator")
    for prefix in ("head", "datasets/", "snapshots/", "commits/", "jobs/"):
        keys = [key for key in ENTRIES if key.startswith(prefix)]
        for key in generator.choices(keys, k=scale_count(3)):
            with pytest.raises(StoreFormatError, match=key):
                await read_content(
                    store, key, ENTRIES[key][: generator.randrange(len(ENTRIES[key]))]
                )
    await store.close()
