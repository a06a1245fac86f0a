"""The JSON Lines form of a delivery."""

import io
import json

import pytest

from fewround.protocol.deliveries import Addition, Delivery
from fewround.protocol.delivery_files import DeliveryFormatError, decode_delivery, encode_delivery

NEW_ID, OLD_ID = "a" * 32, "b" * 32
DELIVERY = Delivery(
    dataset="claims",
    name="2030-01-31",
    previous="2030-01-30",
    row_count=40_013_000_000,
    additions=(Addition(NEW_ID, "région=Île\u2028/part 7.parquet"),),
    removals=(OLD_ID,),
    remove_globs=("month=2025-01/*",),
    optional_globs=("month=2025-01/*",),
    column_types={"zip": "text"},
    part_index=1,
    part_count=2,
)
CONTENT = b"".join(encode_delivery(DELIVERY, {OLD_ID: "old.parquet"}))
HEADER = '{"format": 1, "dataset": "claims", "name": "n"}'


def decode(content, **options):
    content = content.encode() if isinstance(content, str) else content
    return decode_delivery(io.BytesIO(content), "night.jsonl", **options)


@pytest.mark.parametrize(
    "content",
    [
        CONTENT,
        CONTENT.rstrip(),
        CONTENT.replace(b"\n", b"\r\n"),
        CONTENT.replace(b"\n", b"\r"),
        b"\xef\xbb\xbf" + CONTENT,
        b"\n" + CONTENT.replace(b"\n", b" \n\t\n  "),
        CONTENT.replace(NEW_ID.encode(), NEW_ID.upper().encode()),
        CONTENT.replace(b'"path":"', b'"path":"./'),
        "\n".join(json.dumps(json.loads(line), sort_keys=True) for line in CONTENT.splitlines()),
    ],
)
def test_ordinary_variants_give_the_same_delivery(content):
    assert decode(content) == DELIVERY


def test_every_truncation_is_refused():
    for length in range(len(CONTENT.rstrip())):
        with pytest.raises(DeliveryFormatError, match=r"night\.jsonl, line \d"):
            decode(CONTENT[:length])


def test_a_written_file_can_be_edited():
    lines = [line for line in CONTENT.splitlines() if b'"remove"' not in line]
    edited = decode(b"\n".join([*lines, b'{"remove_glob": "x/*"}']))
    assert (edited.removals, edited.remove_globs) == ((), ("month=2025-01/*", "x/*"))


@pytest.mark.parametrize("ending", ["end line", "row count", "none"])
def test_a_hand_written_file_needs_an_end_line_or_a_row_count(ending):
    header = HEADER.replace("}", ', "row_count": 0}') if ending == "row count" else HEADER
    content = f'{header}\n{{"remove": "{OLD_ID}"}}' + '\n{"end": true}' * (ending == "end line")
    if ending == "none":
        with pytest.raises(DeliveryFormatError, match=r"line 2: .* may be truncated"):
            decode(content)
    else:
        delivery = decode(content)
        assert (delivery.removals, delivery.lacks_end_line) == ((OLD_ID,), ending == "row count")


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ('{"add": "abc", "path": "p"}', "32 hexadecimal digits"),
        (f'{{"add": "{NEW_ID}"}}', "expected one of"),
        (f'{{"add": "{NEW_ID}", "remove": "{OLD_ID}", "path": "p"}}', "expected one of"),
        (f'{{"add": "{NEW_ID}", "path": "/srv/p"}}', "relative to the dataset"),
        (f'{{"add": "{NEW_ID}", "path": "../p"}}', "relative to the dataset"),
        (f'{{"add": "{NEW_ID}", "pth": "p"}}', "unknown field `pth`"),
        ('{"remove_glob": ""}', "expected one of"),
        ("{}", "expected one of"),
        ("[1]", "expected one of"),
        (HEADER, "second header"),
        ('{"remove": ', "one complete JSON object"),
        ("x" * 2**21, "longer than"),
        ('{"remove_glob": "\udce9"}', "not UTF-8"),
    ],
    ids=lambda value: ascii(value[:30]),
)
def test_a_malformed_change_names_its_line(line, cause):
    with pytest.raises(DeliveryFormatError, match=f"^night.jsonl, line 3: .*{cause}"):
        decode(f"{HEADER}\n\n{line}\n".encode(errors="surrogateescape"))


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"format": 2}, "must be the number 1, not 2"),
        ({"name": None}, "needs a `name`"),
        ({"name": "a/b"}, "`name` must have"),
        ({"dataset": "a b"}, "`dataset` must be"),
        ({"previous": "n"}, "must differ"),
        ({"previos": "m"}, "Did you mean 'previous'"),
        ({"row_count": -1}, "row_count"),
        ({"remove_glob": "*"}, "line of its own"),
        ({"part_index": 2, "part_count": 2}, "counts from 0"),
        ({"column_types": {"zip": "txt"}}, "txt"),
    ],
)
def test_a_malformed_header_names_its_field(fields, cause):
    with pytest.raises(DeliveryFormatError, match=f"line 1: .*{cause}"):
        decode(json.dumps(json.loads(HEADER) | fields))


def test_other_files_are_refused_at_their_first_line():
    for content in (CONTENT.split(b"\n", 1)[1], CONTENT.decode().encode("utf-16"), b"[" * 10**5):
        with pytest.raises(DeliveryFormatError, match="line 1: "):
            decode(content)


def test_the_number_of_changes_is_limited():
    with pytest.raises(DeliveryFormatError, match=r"line 4: .* at most"):
        decode(CONTENT, maximum_change_count=2)
