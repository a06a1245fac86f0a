"""A minimal saved fit for the submissions that need one."""

from fewround.protocol.saved_fits import SavedFit
from fewround.protocol.specification import FitOptions, ModelSpecification

SAVED_FIT = SavedFit(
    job_id="a1",
    dataset="claims",
    snapshot="1",
    options=FitOptions(),
    model=ModelSpecification(formula="y ~ x", link="log"),
    design={},
    coefficients=[],
)
