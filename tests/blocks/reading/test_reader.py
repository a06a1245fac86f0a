"""A reader returns the hashed bytes or nothing, within bounded memory."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fewround.blocks import checksums, records
from fewround.blocks.caches import column_cache
from fewround.blocks.decoding import decoder
from fewround.blocks.reading import block_content
from fewround.blocks.reading.reader import BlockUnavailableError
from fewround.blocks.scanning import directories, scan_records
from fewround.columns import memory
from tests.support.blocks import DataDirectory

VALUES = np.random.default_rng(1).normal(size=120_000)
LAYOUT = {"row_group_size": 40_000, "compression": "none", "use_dictionary": False}


@pytest.fixture
def decoded_ranges(monkeypatch):
    ranges, decode_column = [], decoder.FileDecoder.decode_column

    def record_decoding(self, name, start, stop):
        ranges.append((start, stop))
        return decode_column(self, name, start, stop)

    monkeypatch.setattr(decoder.FileDecoder, "decode_column", record_decoding)
    return ranges


@pytest.fixture
def silent_changes(monkeypatch, inspected_paths):
    """Changes leave no trace in the status of a file, as with bit rot."""
    for module in (directories, scan_records, block_content, records):
        monkeypatch.setattr(module, "get_signature", lambda status: (0, 0, status.st_size, 0, 0))


def invert_byte(file, offset):
    with file.open("r+b") as stream:
        stream.seek(offset)
        inverted = bytes([stream.read(1)[0] ^ 255])
        stream.seek(offset)
        stream.write(inverted)


@pytest.mark.parametrize("change", ["rewrite", "truncate", "delete"])
def test_change_during_a_pass_never_mixes_versions(data, change):
    file = data.write_file("a", {"x": VALUES}, **LAYOUT)
    entry = data.scan_files()["a"]
    batches = data.iterate_batches(entry, ["x"])
    assert np.array_equal(next(batches).columns["x"].values, VALUES[:40_000])
    if change == "rewrite":
        data.write_file("a", {"x": -VALUES}, **LAYOUT)
    elif change == "truncate":
        file.write_bytes(b"PAR1")
    else:
        file.unlink()
    with pytest.raises(BlockUnavailableError) as raised:
        next(batches)
    assert raised.value.block_id == entry.block_id
    assert entry.block_id not in [other.block_id for other in data.scan_files().values()]


@pytest.mark.parametrize("options", [LAYOUT, {**LAYOUT, "compression": "gzip"}])
def test_bit_rot_is_detected_and_shows_in_the_next_scan(data, silent_changes, options):
    file = data.write_file("a", {"x": VALUES}, **options)
    entry = data.scan_files()["a"]
    invert_byte(file, 500_000)
    assert data.scan_files()["a"].block_id == entry.block_id
    with pytest.raises(BlockUnavailableError, match="changed since it was hashed"):
        data.read_values(entry, "x")
    assert data.scan_files()["a"].block_id != entry.block_id


def test_file_truncated_after_opening_raises(tmp_path):
    file = tmp_path / "a"
    file.write_bytes(bytes(300_000))
    with checksums.open_regular_file(file) as descriptor:
        _, extent_checksums = checksums.hash_file(descriptor, 300_000, ())
        file.write_bytes(bytes(200_000))
        with pytest.raises(checksums.FileChangedError):
            checksums.VerifiedFile(descriptor, 300_000, extent_checksums).read()


def test_another_copy_continues_a_failed_pass(data, silent_changes):
    file = data.write_file("a", {"x": VALUES}, **LAYOUT)
    shutil.copy(file, data.directory / "b")
    entry = data.scan_files()["a"]
    invert_byte(file, 500_000)
    assert data.read_values(entry, "x") == VALUES.tolist()


def test_cached_block_is_held_under_any_name_but_not_without_a_file(data, decoded_ranges):
    file = data.write_file("a", {"x": VALUES})
    entry = data.scan_files()["a"]
    data.read_values(entry, "x")
    file = file.rename(data.directory / "renamed")
    assert data.read_values(entry, "x") == VALUES.tolist()
    assert len(decoded_ranges) == 1
    assert data.reader.list_cached_blocks() == {entry.block_id}
    file.unlink()
    with pytest.raises(BlockUnavailableError):
        data.read_values(entry, "x")
    assert (data.reader.list_cached_blocks(), data.reader.cache.used_bytes) == (set(), 0)


@pytest.mark.parametrize("is_recent", [False, True])
def test_undecodable_file_is_a_problem_until_it_changes(data, monkeypatch, is_recent):
    monkeypatch.setattr(scan_records, "is_timestamp_recent", lambda status: is_recent)
    file = data.write_file("a", {"x": VALUES}, compression="zstd")
    content = file.read_bytes()
    file.write_bytes(content[:4] + bytes(100) + content[104:])
    with pytest.raises(BlockUnavailableError, match="a: It cannot be used"):
        data.read_values(data.scan_files()["a"], "x")
    assert (data.scan_files(), list(data.scan_problems())) == ({}, ["a"])
    data.write_file("a", {"x": VALUES[:5]})
    assert data.read_values(data.scan_files()["a"], "x") == VALUES[:5].tolist()


def test_short_range_decodes_only_its_rows_and_is_cached(data, decoded_ranges):
    data.write_file("a", {"x": VALUES})
    entry = data.scan_files()["a"]
    for start, stop in [(30_000, 45_000)] * 2 + [(10, 120_000), (7, 9), (0, 120_000)]:
        assert data.read_values(entry, "x", start, stop) == VALUES[start:stop].tolist()
    assert decoded_ranges == [(30_000, 45_000), (0, 120_000)]


def test_batches_are_bounded_and_small_row_groups_share_one(data):
    data.write_file("large", {"x": np.zeros(3_000_000, "int8")}, row_group_size=3_000_000)
    data.write_file("small", {"x": VALUES}, row_group_size=1000)
    sizes = {
        path: [batch.row_count for batch in data.iterate_batches(entry, ["x"])]
        for path, entry in data.scan_files().items()
    }
    assert sizes == {"large": [1_000_000] * 3, "small": [120_000]}


def test_repeated_scans_keep_a_cached_share_and_a_new_working_set_takes_over(
    tmp_path, decoded_ranges
):
    data = DataDirectory(tmp_path, cache_bytes=3 * 82_000)
    for index in range(33):
        data.write_file(f"{index:02}", {"x": VALUES[index : index + 10_000]}, **LAYOUT)
    entries = list(data.scan_files().values())

    def count_decodings(selected):
        decoded_ranges.clear()
        for entry in selected:
            data.read_values(entry, "x")
            assert data.reader.cache.used_bytes <= 3 * 82_000
        return len(decoded_ranges)

    assert [count_decodings(entries[:30]) for _ in range(4)] == [30, 27, 27, 27]
    assert [count_decodings(entries[-3:]) for _ in range(3)] == [3, 3, 0]


def test_concurrent_readers_and_scans(tmp_path):
    data = DataDirectory(tmp_path, cache_bytes=500_000)
    data.write_file("a", {"x": VALUES}, row_group_size=40_000, compression="zstd")

    def check_range(seed):
        start, stop = sorted(np.random.default_rng(seed).integers(0, len(VALUES), 2).tolist())
        values = data.read_values(data.scan_files()["a"], "x", start, stop)
        return values == VALUES[start:stop].tolist()

    with ThreadPoolExecutor(6) as executor:
        assert all(executor.map(check_range, range(60)))


@pytest.mark.parametrize(("limit_mib", "expected_mib"), [(4096, 2048), (1536, 512), (512, 64)])
def test_default_capacity_follows_the_cgroup_limit(monkeypatch, limit_mib, expected_mib):
    monkeypatch.setattr(column_cache, "read_memory_limit", lambda: limit_mib * 2**20)
    assert column_cache.compute_default_capacity() == expected_mib * 2**20


def test_pool_reuses_memory_only_after_its_last_view_is_deleted():
    pool, random, views = memory.MemoryPool(), np.random.default_rng(2), {}
    for marker in range(2000):
        array = pool.allocate_array(int(random.integers(1000, 100_000)), np.uint8)
        array[:] = marker % 256
        views[marker] = memoryview(array.view(np.int8)[1:].view(np.uint8))
        if len(views) > 50:
            freed_marker = list(views)[random.integers(len(views))]
            assert (np.asarray(views.pop(freed_marker)) == freed_marker % 256).all()
    del array, views
    pool.allocate_array(memory.REGION_BYTES, np.uint8)  # fits only if every extent has coalesced
    assert pool.mapped_bytes == memory.REGION_BYTES


def test_pool_releases_only_the_pages_of_free_extents():
    pool, size = memory.MemoryPool(), 3 * memory.HUGE_PAGE_BYTES + 64
    arrays = [pool.allocate_array(size, np.uint8) for _ in range(5)]
    for array in arrays:
        array.fill(7)
    del arrays[1::2]
    pool.release_memory(0)
    assert all(array.min() == 7 for array in arrays)
    assert np.count_nonzero(pool.allocate_array(size, np.uint8) == 0) >= size // 2
