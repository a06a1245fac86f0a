"""The table of job kinds agrees with the submission types."""

from typing import get_args

import msgspec
import pytest

from fewround.protocol.api import AnySubmission, EvaluationSubmission, RefitSubmission
from fewround.protocol.job_kinds import JOB_KINDS, embed_fits, get_formula, list_fit_references
from fewround.protocol.saved_fits import SavedFit
from tests.support.saved_fits import SAVED_FIT


def test_table_has_every_submission_type():
    assert {kind.submission_type for kind in JOB_KINDS.values()} == set(get_args(AnySubmission))


@pytest.mark.parametrize("kind", JOB_KINDS.values(), ids=JOB_KINDS)
def test_fit_fields_are_the_fields_that_accept_a_saved_fit(kind):
    fields = msgspec.structs.fields(kind.submission_type)
    assert set(kind.fit_fields) == {x.name for x in fields if SavedFit in get_args(x.type)}
    assert kind.previous_field in (None, *kind.fit_fields)


def test_embedding_replaces_every_job_id():
    submission = EvaluationSubmission(dataset="claims", job_id="a1", severity="b2")
    assert list_fit_references(submission) == {"fit": "a1", "severity": "b2"}
    fits = {"fit": SAVED_FIT, "severity": SAVED_FIT}
    embedded = embed_fits(submission, fits)
    assert (embedded.job_id, list_fit_references(embedded)) == (None, fits)
    assert get_formula(embedded) is None


def test_refit_has_the_formula_of_its_fit():
    submission = RefitSubmission(dataset="claims", fit="a1")
    assert get_formula(embed_fits(submission, {"fit": SAVED_FIT})) == "y ~ x"
