"""A lasso with two equal columns has a unique minimum exactly if both coefficients are 0."""

import pandas as pd
import pytest

import fewround

# Without `x`, every mean is 2, and the score of `x` is 10: the kink of an alpha of 0.5.
FRAME = pd.DataFrame({"x": [0, 1] * 10, "y": [1, 3] * 10})


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("family", ["poisson", "gaussian"])
def test_equal_columns_without_slack(family, sign):
    frame, options = FRAME.assign(copy=sign * FRAME.x), {"family": family, "l1_ratio": 1.0}
    assert list(fewround.fit(frame, "y ~ x + copy", alpha=0.5, **options).params[1:]) == [0, 0]
    with pytest.raises(fewround.RefusalError, match="no unique minimum"):
        fewround.fit(frame, "y ~ x + copy", alpha=0.499, **options)
