"""A model that follows the remedy of its refusal is fitted."""

import numpy as np
import pandas as pd
import pytest

import fewround


def create_frame(row_count=4000):
    generator = np.random.default_rng(0)
    x, index = generator.normal(size=row_count), np.arange(row_count)
    claims = generator.poisson(np.exp(0.3 * x - 1))
    is_rare = (claims == 0) & (index < 40)
    area = np.where(index % 2, "north", "south")
    return pd.DataFrame(
        {
            "claims": claims,
            "binary": (claims > 0).astype(int),
            "x": x,
            "double_x": 2 * x,
            "id": index,
            "half": index % 2,
            "area": area,
            "rare_area": np.where(is_rare, "island", area),
            "band": np.where(is_rare, 3, 1 + index % 2),
            "null_area": np.where(index < 200, None, area),
            "null_x": np.where(index < 200, np.nan, x),
            "null_id": np.where(index < 200, np.nan, index // 4),
            "years": np.where((claims > 0) & (index < 40), 0.0, 1.0),
        }
    )


FRAME = create_frame()
VALIDATED = {"formula": "claims ~ x", "folds": 5}
# The refused model, and for each remedy in its message the options that follow it.
CASES = {
    "null number": ({"formula": "claims ~ null_x"}, {"notnull()": {"where": "notnull(null_x)"}}),
    "null label": (
        {"formula": "claims ~ C(null_area)"},
        {
            "notnull()": {"where": "notnull(null_area)"},
            "missing='Unknown'": {"formula": "claims ~ C(null_area, missing='Unknown')"},
        },
    ),
    "null in where": (
        {"formula": "claims ~ x", "where": "null_x > 0"},
        {
            "notnull(...) and": {"where": "notnull(null_x) and null_x > 0"},
            "isnull(...) or": {"where": "isnull(null_x) or null_x > 0"},
        },
    ),
    "claim without exposure": (
        {"formula": "claims ~ x", "exposure": "years"},
        {"`where`": {"where": "years > 0"}},
    ),
    "level without claims": (
        {"formula": "claims ~ C(rare_area)"},
        {
            "exclude these rows": {"where": "rare_area != 'island'"},
            "fallback=": {"formula": "claims ~ C(rare_area, fallback='north')"},
        },
    ),
    "ordered level without claims": (
        {"formula": "claims ~ C(band)"},
        {
            "clip()": {"formula": "claims ~ C(clip(band, 1, 2))"},
            "number itself": {"formula": "claims ~ band"},
        },
    ),
    "aliasing": ({"formula": "claims ~ x + double_x"}, {"Remove one": {"formula": "claims ~ x"}}),
    "no parameters": ({"formula": "claims ~ 0"}, {"intercept": {"formula": "claims ~ 1"}}),
    "degree": (
        {"formula": "claims ~ poly(band, 4)"},
        {"Lower the degree": {"formula": "claims ~ poly(half, 1)"}},
    ),
    "null cluster": (
        {"formula": "claims ~ x", "cluster": "null_id"},
        {"notnull()": {"where": "notnull(null_id)"}},
    ),
    "null fold": (
        VALIDATED | {"fold_by": "null_id"},
        {"notnull()": {"where": "notnull(null_id)"}, "fillna()": {"fold_by": "fillna(null_id, 0)"}},
    ),
    "few fold keys": (
        VALIDATED | {"fold_by": "half"},
        {"Lower `folds`": {"folds": 2}, "name a column": {"fold_by": "id"}},
    ),
    "no overdispersion": (
        {"formula": "binary ~ x", "family": "negative_binomial", "shape": "auto"},
        {"poisson family": {"family": "poisson", "shape": None}},
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_each_remedy_gives_a_fit(case):
    model, remedies = CASES[case]
    with pytest.raises(fewround.RefusalError) as refusal:
        fewround.fit(FRAME, **model)
    for remedy, options in remedies.items():
        assert remedy in refusal.value.reason.message
        assert fewround.fit(FRAME, **model | options).document["status"] == "complete"
