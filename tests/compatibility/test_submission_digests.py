"""An idempotency key that release 0.2.0 stored still finds its job, whatever options are added."""

import msgspec
import pytest

from fewround.protocol.api import AnySubmission
from fewround.protocol.submission_digests import compute_submission_digest

FIT = {"kind": "fit", "idempotency_key": "night", "model": {"formula": "y ~ x", "exposure": "e"}}
EVALUATION = {"kind": "evaluate", "job_id": "1", "by": ["a"]}


@pytest.mark.parametrize(
    ("body", "stored_digest"), [(FIT, "44cdc93a75b23320"), (EVALUATION, "7dab65e4ddd2610a")]
)
def test_digest_is_that_of_release_0_2_0(body, stored_digest):
    submission = msgspec.convert(body | {"dataset": "claims", "priority": 5}, AnySubmission)
    assert compute_submission_digest(submission) == stored_digest
