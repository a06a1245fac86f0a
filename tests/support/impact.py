"""The figures of an impact analysis, computed by pandas from the pooled rows."""

import numpy as np
import pandas as pd
import pytest
from scipy.optimize import brentq

TOTALS = ["row_count", "exposure", "actual", "expected", "baseline"]


def create_rows(exposure, actual, expected, baseline, cap=None):
    """Return each row's weighted totals and its change."""
    rows = pd.DataFrame(dict(zip(TOTALS, [1, exposure, actual, expected, baseline], strict=True)))
    rows["change"] = rows.expected / rows.baseline - 1
    if cap is not None:
        rows["capped"] = rows.expected.clip((1 - cap) * rows.baseline, (1 + cap) * rows.baseline)
        rows["capped_exposure"] = rows.exposure * (rows.change.abs() > cap)
    return rows


def check_groups(frame, rows, keys):
    """Assert that `frame` has the totals of `rows` by `keys`, in any order."""
    expected = rows.drop(columns="change").groupby(keys, observed=True).sum()
    expected["change"] = expected.expected / expected.baseline - 1
    assert len(frame) == len(expected)
    for label, row in frame.iterrows():
        np.testing.assert_allclose(
            row[expected.columns].astype(float), expected.loc[label], rtol=1e-9, atol=1e-9
        )


def label_bands(values, labels):
    """Return the label of each value's band, among `labels` such as "[18, 25)" and "(null)"."""
    labels = sorted(set(labels) - {"(null)"}, key=_parse_lower_edge)
    edges = [*map(_parse_lower_edge, labels), np.inf]
    return pd.cut(values, edges, right=False, labels=labels).astype(object).fillna("(null)")


def _parse_lower_edge(label):
    return float(label[1:].split(",")[0])


def compute_gini(rows, column):
    rates = (rows[column] / rows.exposure).astype(np.float32)  # equal up to rounding is a tie
    ordered = rows.groupby(rates).sum()
    exposure, actual = (
        np.r_[0, ordered[key].cumsum() / ordered[key].sum()] for key in ("exposure", "actual")
    )
    return 1 - 2 * np.trapezoid(actual, exposure)


def check_impact(evaluation, rows):
    """Assert every figure of the evaluation's `impact`, except its segments and deviance."""
    impact, total = evaluation["impact"], rows.sum()
    assert [evaluation["expected"], impact["baseline"]] == pytest.approx(
        [total.expected, total.baseline], rel=1e-9
    )
    assert [impact[key] for key in ("change", "minimum_change", "maximum_change")] == pytest.approx(
        [total.expected / total.baseline - 1, rows.change.min(), rows.change.max()], abs=1e-9
    )
    for groups in (evaluation.distribution, evaluation.double_lift):
        indices = np.searchsorted(groups.lower[1:], rows.change, side="right")
        check_groups(groups, rows, groups.index[indices])
    for quantile in impact["quantiles"]:
        options = {"weights": rows.exposure, "method": "inverted_cdf"}
        exact = np.quantile(rows.change, quantile["share"], **options)
        assert abs(quantile["change"] - exact) <= quantile["error_bound"]
    if evaluation["gini"] is not None:
        error = abs(evaluation["gini"] - compute_gini(rows, "expected"))
        assert error <= evaluation["gini_error_bound"]
        error = abs(impact["baseline_gini"] - compute_gini(rows, "baseline"))
        assert error <= impact["baseline_gini_error_bound"]
    assert ("cap" in impact) == ("capped" in rows)
    if "cap" in impact:
        _check_cap(impact["cap"], rows)


def _check_cap(cap, rows):
    share, total = cap["share"], rows.sum()
    for side, sign in (("increases", 1), ("decreases", -1)):
        part = rows[sign * rows.change > share].sum()
        assert cap[side] == pytest.approx(
            {
                "row_count": part.row_count,
                "exposure": part.exposure,
                "adjustment": part.capped - part.expected,
            }
        )
    assert [cap["capped"], cap["change"], cap["off_balance_factor"]] == pytest.approx(
        [total.capped, total.capped / total.baseline - 1, total.expected / total.capped]
    )

    def compute_excess(factor):
        limits = (1 - share) * rows.baseline, (1 + share) * rows.baseline
        return (factor * rows.expected).clip(*limits).sum() - total.expected

    if abs(total.expected / total.baseline - 1) >= share:
        assert cap["balancing_factor"] is None
    else:
        error = abs(cap["balancing_factor"] - brentq(compute_excess, 1e-6, 1e6, xtol=1e-15))
        assert error <= cap["balancing_factor_error_bound"] + 1e-14
