"""A request that changes a dataset states what its client has read before."""

import pytest

from fewround import Client, ClientError
from tests.support.coordinator_stub import run_stub, write_configuration

STATE = {
    "dataset": "claims",
    "snapshot": "s1",
    "members": ["w1", "w2"],
    "silent_workers": ["w2"],
    "key_versions": {"claims": 3},
}
NOT_FOUND = 404, {"error": {"code": "not_found", "message": "It is not a member."}}


def test_refit_with_commit_sends_the_parent(tmp_path):
    with run_stub(lambda *_: (200, STATE)) as stub:
        Client(write_configuration(tmp_path, stub.url)).submit_refit("a" * 16, commit=True)
    assert stub.requests[-1][2]["commit"]["parent"] == "s1"


def test_refit_does_not_ignore_a_mapping_of_commit_options(tmp_path):
    with run_stub(lambda *_: (200, STATE)) as stub:
        client = Client(write_configuration(tmp_path, stub.url))
        with pytest.raises(TypeError, match="keyword arguments"):
            client.submit_refit("a" * 16, commit={"expect_rows": 100})


def test_change_of_the_key_sends_its_version(tmp_path):
    with run_stub(lambda *_: (200, STATE)) as stub:
        Client(write_configuration(tmp_path, stub.url)).create_dataset("claims", 1, key="id")
    assert stub.requests[-1][2]["key_version"] == 3


def test_retransmitted_retirement_succeeds_only_for_a_former_member(tmp_path):
    with run_stub(lambda method, *_: NOT_FOUND if method == "DELETE" else (200, STATE)) as stub:
        client = Client(write_configuration(tmp_path, stub.url))
        assert client.retire_worker("claims", "w2") == STATE
        assert ("DELETE", "/v1/datasets/claims/workers/w2?if_silent=true", None) in stub.requests
        with pytest.raises(ClientError, match="not a member"):
            client.retire_worker("claims", "w3")
