"""A registered model for the tests that need no cluster."""

from fewround.protocol.models import ModelRecord
from fewround.protocol.specification import FitOptions, ModelSpecification

MODEL = ModelRecord(
    name="a",
    dataset="claims",
    id="id",
    model=ModelSpecification(formula="y ~ x"),
    options=FitOptions(),
    design_from=None,
    max_rate_change=0.05,
    max_delivery_ratio=None,
    keep_count=2,
)
