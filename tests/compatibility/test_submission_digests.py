"""An idempotency key that release 0.2.0 stored still finds its job, whatever options are added."""

import msgspec
import pytest

from fewround.protocol.api import AnySubmission
from fewround.protocol.submission_digests import compute_submission_digest, has_submission_digest

FIT = {"kind": "fit", "idempotency_key": "night", "model": {"formula": "y ~ x", "exposure": "e"}}
EVALUATION = {"kind": "evaluate", "job_id": "1", "by": ["a"]}


@pytest.mark.parametrize(
    ("body", "stored_digest"), [(FIT, "44cdc93a75b23320"), (EVALUATION, "7dab65e4ddd2610a")]
)
def test_digest_is_that_of_release_0_2_0(body, stored_digest):
    submission = msgspec.convert(body | {"dataset": "claims", "priority": 5}, AnySubmission)
    assert compute_submission_digest(submission) == stored_digest


@pytest.mark.parametrize(
    ("fields", "stored_digest"),
    [
        ({}, "0ef321c7186344e5"),
        ({}, "c7b9cc6a74e2df1a"),
        ({"commit": {"expect_rows": 5}}, "1169b1ec1693699b"),
    ],
    ids=["0.3.0", "0.4.0", "0.4.0 with a commit"],
)
def test_limited_refit_has_the_digest_of_each_release(fields, stored_digest):
    body = {"kind": "refit", "dataset": "claims", "fit": "a1", "request_id": "0" * 32, **fields}
    for limit in (0.05, 0.06):
        submission = msgspec.convert(body | {"max_rate_change": limit}, AnySubmission)
        assert has_submission_digest(submission, stored_digest) == (limit == 0.05)
