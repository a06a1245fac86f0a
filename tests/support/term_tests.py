"""Drop-one and add-one tests without a cluster."""

from fewround.programs.selection.term_tests import compute_term_changes
from fewround.protocol.saved_fits import extract_saved_fit
from tests.support.fits import (
    create_policies,
    parse_fit,
    split_frame,
)
from tests.support.rows import run_program

POLICIES = create_policies().sort_values(["area", "age"], ignore_index=True)


def run_terms(fit, add=(), frame=POLICIES, exchanges=None):
    program = compute_term_changes(extract_saved_fit(parse_fit(fit)), add)
    return run_program(program, split_frame(frame), exchanges)
