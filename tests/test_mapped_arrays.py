"""Arrays in a file without a name."""

import tempfile

import numpy as np
import psutil
import pytest

from fewround.mapped_arrays import MappedArrays


def create_arrays(length):
    records = np.zeros(3, [("id", "S5"), ("count", "i8")])
    records["count"] = 1, 2, 3
    return [np.ones(5, np.uint8), np.arange(2 * length)[::2], records, np.zeros(0, np.int32)]


@pytest.mark.parametrize("directory_name", ["", "file/directory"])
@pytest.mark.parametrize("length", [10, 2**14, 2**21])
def test_arrays_keep_their_values(length, directory_name, tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / directory_name))
    (tmp_path / "file").touch()
    storage = MappedArrays(create_arrays(length))
    storage.release_pages()

    assert all(map(np.array_equal, storage.arrays, create_arrays(length)))
    assert [path.name for path in tmp_path.iterdir()] == ["file"]


def test_released_pages_are_not_resident(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "absent"))
    storage = MappedArrays([np.ones(2**22, np.int64)])

    def get_resident_bytes():
        mappings = psutil.Process().memory_maps()
        return sum(mapping.rss for mapping in mappings if str(tmp_path) in mapping.path)

    assert storage.arrays[0].sum() == 2**22
    assert get_resident_bytes() == 2**25
    storage.release_pages()
    assert get_resident_bytes() == 0
