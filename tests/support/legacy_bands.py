"""A fit of release 0.4.0 that compares bands."""

import numpy as np
import pyarrow as pa

import fewround
from tests.support.fixtures import convert_to_release, order_by_code_point

INDICES = np.arange(120)
TABLE = pa.table(
    {"y": 1 + INDICES % 7, "x": INDICES, "z": pa.array(INDICES, mask=INDICES % 9 == 0)}
)
BANDS = "cut(x, [-inf, 20, 60, inf], labels=['low', 'medium', 'high'])"


def create_legacy_document(formula, **options):
    with order_by_code_point():
        document = fewround.fit(TABLE, formula, **options).document
    return convert_to_release(document, "0.4.0")
