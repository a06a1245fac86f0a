"""A URI has one canonical form, which lies within an allowed location or does not."""

import pytest

from fewround.uris import find_allowed_location, normalize_uri, parse_location


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("s3a://lake/a b/%41/", "s3://lake/a b/%41"),
        ("s3://lake", "s3://lake"),
        ("file:/mnt//a", "file:///mnt/a"),
        ("file://localhost/mnt/a", "file:///mnt/a"),
        ("/mnt/a", "file:///mnt/a"),
    ],
)
def test_a_path_in_metadata_is_literal(text, expected):
    assert normalize_uri(text) == expected


@pytest.mark.parametrize(
    "text",
    [
        *("s3://lake/a/../b", "s3://lake/a\\..\\b", "s3://key@lake/a", "s3://lake:80/a", "s3:///a"),
        *("file://host/a", "file:///a/%2e%2e/b", "file:a", "//host/a", "gs://lake/a", "a/b"),
        "file:///a\0",
    ],
)
def test_an_unclear_location_is_rejected(text):
    with pytest.raises(ValueError):
        parse_location(text)


def test_an_allowed_location_covers_only_whole_segments():
    allowed = list(map(parse_location, ["s3://lake/motor/", "file:///"]))
    uris = ["s3://lake/motor", "s3://lake/motor/a", "file:///a", "s3://lake/motors", "s3://lake"]
    covered = [find_allowed_location(uri, allowed) is not None for uri in uris]
    assert covered == [True, True, True, False, False]
