"""New samples are searched once, and the index is verified once unless the disk was read."""

import resource
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from fewround import mapped_arrays
from fewround.hash_index import runs
from fewround.hash_index.index import HashIndex
from fewround.hash_index.runs import list_entries
from fewround.hash_index.search import KeptHashSearch
from fewround.mapped_arrays import MappedArrays, MappingCorruptionError, ReadSession
from fewround.protocol.hash_samples import HASH_LIMIT
from tests.support.repeats import create_index, sample_files

MAXIMUM_HASH = HASH_LIMIT - 1


@pytest.mark.parametrize("low_bit_count", [2, 12, 62])
def test_entries_are_in_stable_order_when_hashes_share_their_first_bits(monkeypatch, low_bit_count):
    monkeypatch.setattr(runs, "_SORTED_PART_SIZE", 2**10 if low_bit_count < 12 else 2**13)
    generator = np.random.default_rng(low_bit_count)
    hashes = generator.integers(2, size=70_000) << 62 | generator.integers(
        2**low_bit_count, size=70_000
    )
    entries = list_entries([[value] for value in hashes.tolist()])
    order = np.argsort(hashes, kind="stable")
    assert entries.blocks.tolist() == order.tolist()
    assert entries.hashes.tolist() == hashes[order].tolist()


def test_each_sample_is_searched_once_and_only_kept_blocks_count(monkeypatch):
    files = {"kept": np.arange(100), "dropped": np.arange(100, 200)}
    search = KeptHashSearch(create_index(files, 0, MAXIMUM_HASH), {"dropped"})
    new = {"restated": np.arange(100, 210), "overlapping": np.arange(-50, 7), "same": np.arange(7)}
    samples = sample_files(new, 0, MAXIMUM_HASH)
    searched_counts, iterate_entries = [], HashIndex.iterate_entries

    def count_hashes(index, hashes, limit):
        searched_counts.append(len(hashes))
        return iterate_entries(index, hashes, limit)

    monkeypatch.setattr(HashIndex, "iterate_entries", count_hashes)
    search.add_samples([samples["restated"]])
    assert not len(search.found_hashes)
    for _ in range(2):
        search.add_samples([samples["restated"], samples["overlapping"]])
    assert searched_counts == [110, 57]
    assert sorted(search.found_hashes) == samples["same"].hashes.tolist()


@pytest.mark.parametrize("counter", ["ru_majflt", "ru_inblock"])
def test_session_verifies_again_after_a_read_from_the_disk(monkeypatch, counter):
    monkeypatch.setattr(mapped_arrays, "_MINIMUM_FILE_BYTES", 0)
    usage, storage = SimpleNamespace(ru_majflt=0, ru_inblock=0), MappedArrays([np.arange(10**4)])
    monkeypatch.setattr(resource, "getrusage", lambda _: usage)
    storage.verify_checksum = Mock(wraps=storage.verify_checksum)
    session = ReadSession([storage])
    for _ in range(3):
        with session.verify_on_exit():
            pass
    assert storage.verify_checksum.call_count == 1
    storage._checksum += 1
    setattr(usage, counter, 1)
    for _ in range(2):  # a failed verification does not count
        with pytest.raises(MappingCorruptionError), session.verify_on_exit():
            pass


@pytest.mark.parametrize("entry_count", [1, 63, 64, 65, 128, 1000])
def test_run_finds_each_hash_at_the_index_of_a_binary_search(entry_count):
    hashes = 1 + np.sort(np.random.default_rng(0).integers(300, size=entry_count, dtype=np.uint64))
    entries = list_entries([hashes.tolist()])
    run = runs.HashRun.from_entries(400, entries, entries, np.zeros(1, runs.BLOCK_RECORD))
    values = np.arange(401, dtype=np.uint64)
    indices, starts, sizes = run.locate_hashes(values, np.zeros_like(values))
    assert starts.tolist() == hashes.searchsorted(values[indices]).tolist()
    assert sizes.tolist() == np.bincount(hashes.astype(int), minlength=401).tolist()
