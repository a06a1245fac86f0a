"""The packed columns of a large lookup table, and the search of its text keys."""

import json

import numpy as np
import pytest

from fewround.errors import RefusalError
from fewround.expressions import key_index
from fewround.expressions.lookup_tables import read_column, summarize_table
from fewround.expressions.table_encoding import encode_table
from fewround.protocol.attachments import pack_attachment

COUNT = 2000
NUMBERS = np.random.default_rng(0).permutation(3 * COUNT)[:COUNT].tolist()
KEYS = {
    "sorted": sorted(NUMBERS),
    "extreme": [-(2**63), 2**63 - 1, *NUMBERS[2:]],
    "ascii": ["", *(f" P{number}" for number in NUMBERS[1:])],
    "accented": [f"é{number}" for number in NUMBERS],
    "nul": [f"{number}\0" for number in NUMBERS],
    "long": [f"{number:050d}" for number in NUMBERS],
    "fractions": [number / 8 for number in NUMBERS],
}
VALUES = {
    "zone": [f"zöne {number % 300}" for number in NUMBERS],
    "loading": [number % 7 / 10 for number in NUMBERS],
    "flag": [number % 2 == 0 for number in NUMBERS],
    "mixed": [number % 2 or 0.5 for number in NUMBERS],
}


def summarize_content(content):
    attachment = pack_attachment(content, "The table")
    return summarize_table(attachment.digest, "zones")


@pytest.mark.parametrize("name", KEYS)
def test_packed_table_has_the_labels_and_the_summary_of_its_json(name):
    columns = {"key": KEYS[name], **VALUES}
    attachment = pack_attachment(content := encode_table(columns), "The table")
    assert summarize_content(content) == summarize_content(json.dumps(columns).encode())
    for column, labels in columns.items():
        assert repr(read_column(attachment.digest, column).list_labels()) == repr(labels)


def test_table_takes_about_a_byte_for_each_key():
    generator, count = np.random.default_rng(0), 200_000
    keys = np.sort(generator.permutation(3 * count)[:count]).tolist()
    zones = [f"zone {index}" for index in generator.integers(0, 20, count)]
    attachment = pack_attachment(encode_table({"key": keys, "zone": zones}), "The table")
    assert len(attachment.content) < 1.1 * count


@pytest.mark.parametrize("name", ["sorted", "ascii"])
def test_repeated_key_of_a_packed_table_is_refused(name):
    keys = sorted([*KEYS[name][1:], KEYS[name][-1]])
    with pytest.raises(RefusalError, match="repeats the key"):
        summarize_content(encode_table({"key": keys, **VALUES}))


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (b'"start":0', b'"start":99999'),
        (b'"width":2', b'"width":4'),
        (b'"row_count":2000', b'"row_count":2000000'),
        (b'"codes"', b'"ascii"'),
        (b"true,", b""),
        (b"\0", b" "),
    ],
)
def test_damaged_table_is_refused(old, new):
    content = encode_table({"key": KEYS["sorted"], "flag": [True, False] * (COUNT // 2)})
    with pytest.raises(RefusalError, match="Cannot use the table 'zones'"):
        summarize_content(content.replace(old, new, 1))


def test_texts_with_equal_hashes_are_distinguished(monkeypatch):
    monkeypatch.setattr(key_index, "hash", len, raising=False)
    texts = np.array(["b", "ab", "c", "a", "abc", " a"], object)
    assert key_index.KeyIndex(["a", "b", "ab"]).find_texts(texts, True).tolist() == [
        1,
        2,
        3,
        0,
        3,
        4,
    ]
