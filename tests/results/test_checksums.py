"""A checksum depends on the numbers of a result, and not on their notation."""

from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

import fewround
from fewround.protocol.commit import Change, CommitOutcome
from fewround.protocol.results import Coverage, encode_json
from fewround.results.checksums import (
    _NormalizedCoverage,
    add_checksum,
    encode_result,
    has_wrong_checksum,
)
from tests.support.fits import create_policies


@pytest.fixture(scope="module")
def result():
    return fewround.fit(create_policies(500), "claims ~ age").result


@pytest.mark.parametrize(
    ("original", "rewritten", "is_edited"),
    [
        (7.977897015230749e19, 79778970152307490000, False),
        (-1e23, -(10**23), False),
        (-0.0, 0, False),
        (7.977897015230749e19, 79778970152307590000, True),
        (2**53 + 1, 2**53, True),  # an integer level that a formatter rounded
        (2**60, 1152921504606847000, True),
    ],
)
def test_checksum_covers_the_decimal_value(result, original, rewritten, is_edited):
    saved = add_checksum(replace(result, design=result.design | {"value": original}))
    assert (
        has_wrong_checksum(replace(saved, design=result.design | {"value": rewritten})) == is_edited
    )


def test_checksum_has_each_field_of_a_contribution_that_both_forms_have():
    expected = sorted(set(Coverage.__struct_fields__) - {"row_count", "digest"})
    assert list(_NormalizedCoverage.__struct_fields__) == expected


def test_checksum_ignores_the_sign_of_a_zero_covariance(result):
    saved = add_checksum(replace(result, covariance=[[1.0, -0.0], [-0.0, 1.0]]))
    assert not has_wrong_checksum(replace(saved, covariance=[[1.0, 0.0], [0.0, 1.0]]))
    assert has_wrong_checksum(replace(saved, covariance=[[1.0, -0.01], [-0.01, 1.0]]))


def test_matrices_are_not_decoded_in_one_call(result, monkeypatch):
    """A covariance of 2,000 parameters would hold the interpreter lock for half a second."""
    result = replace(result, covariance=[[1, 0.5], [0.5, 1]], covariance_root=[[0.25], [2]])
    with monkeypatch.context() as patch:
        patch.setattr(msgspec.json, "decode", decode := Mock(wraps=msgspec.json.decode))
        saved = add_checksum(result)
    (document,) = (msgspec.json.decode(call.args[0]) for call in decode.call_args_list)
    assert (document["covariance"], document.get("covariance_root")) == (None, None)
    assert saved.checksum
    assert not has_wrong_checksum(msgspec.json.decode(encode_result(saved), type=type(saved)))


def test_fit_whose_covariance_is_not_finite_gets_no_checksum(result):
    result = replace(result, checksum=None, covariance=[[1.0, 0.0], [0.0, float("nan")]])
    assert add_checksum(result).checksum is None


def test_checksum_of_a_commits_changes_is_that_of_any_other_list(result, monkeypatch):
    changes = [
        Change("renamed", 'a,"path":null,', "0" * 32, 5, "é\\"),
        Change("replaced", "b,", "1" * 32, 0, None, "2" * 32, 7, ("w:b,",)),
    ]
    counts = dict.fromkeys(("block_count", "row_count", "previous_row_count"), 1)
    commit = CommitOutcome(
        status="committed",
        dataset="d",
        snapshot="s",
        previous_snapshot=None,
        changes=changes,
        **counts,
    )
    saved = add_checksum(replace(result, commit=commit))
    monkeypatch.setattr(CommitOutcome, "__bool__", lambda _: False, raising=False)  # no shortcut
    assert not saved.commit
    assert not has_wrong_checksum(saved)
    assert has_wrong_checksum(replace(saved, commit=replace(commit, changes=changes[:1])))


def test_result_has_the_same_bytes_if_its_matrices_are_encoded_by_rows(result):
    rooted = replace(result, covariance_root=[[1.0, -0.0], [1e-300, 2.5]])
    assert [encode_result(x) for x in (result, rooted)] == list(map(encode_json, (result, rooted)))
    assert isinstance(result.covariance, list)
