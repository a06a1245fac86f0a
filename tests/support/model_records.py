"""A registered model and a refit's figures, for the tests that need no cluster."""

from fewround.protocol.models import ModelRecord
from fewround.protocol.results import NewBlocks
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


def create_blocks(row_count, ratio, **fields):
    totals = {"actual": ratio * row_count, "expected": row_count, "ratio": ratio}
    interval = {"lower": ratio, "upper": max(ratio, 1e-3), "usual_ratio": 1.0}
    return NewBlocks(block_count=1, row_count=row_count, **totals, **interval, **fields)
