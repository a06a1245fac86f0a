"""Penalized fits against glum and mgcv, on partitioned and sorted rows."""

import pytest

from tests.support.portfolios import create_frame, fit_blocks, get_values, split_rows

# glum 3.4.1: GeneralizedLinearRegressor(family, alpha=0.004, l1_ratio, gradient_tol=1e-10)
# .fit(indicators of a without the first, x and z; y, sample_weight=w, offset=o).
GLUM_COEFFICIENTS = {
    ("poisson", 0): [-0.164235, -0.127789, -0.395998, 0.236504, 0.310499, 0.31282, -0.519186],
    ("poisson", 1): [-0.187248, -0.110663, -0.37444, 0.21898, 0.151859, 0.307731, -0.478518],
    ("gamma", 0.5): [-0.184534, -0.139516, -0.381973, 0.268912, 0.203779, 0.300152, -0.464567],
    ("binomial", 0.5): [-0.227895, -0.149203, -0.461406, 0.127079, 0.311628, 0.257508, -0.2392],
}
# mgcv 1.8-41: gam(y ~ x + s(a, bs="re") + s(g, bs="re") + s(a, b, bs="re"), method="REML").
# Its sp, sum(edf), and the first seven of coef and of sqrt(diag(Vp)).
MGCV_FITS = {
    "poisson": (
        [11.708, 37.383, 34.949],
        23.319,
        [-0.36956, 0.32529, -0.00037, -0.14723, -0.37347, 0.22473, 0.29634],
        [0.14826, 0.01617, 0.16702, 0.15745, 0.15836, 0.15845, 0.16838],
    ),
    "binomial": (
        [6.1896, 73.133, 26.968],
        18.501,
        [-0.31136, 0.28632, 0.01335, -0.19964, -0.47959, 0.15531, 0.51057],
        [0.19599, 0.02786, 0.23211, 0.21062, 0.21201, 0.21421, 0.2432],
    ),
    "gaussian": (
        [11.391, 44.383, 36.029],
        23.872,
        [-0.41951, 0.30962, -0.06893, -0.1403, -0.37294, 0.21925, 0.36292],
        [0.15632, 0.01373, 0.17438, 0.16673, 0.16708, 0.16798, 0.17885],
    ),
}


@pytest.mark.parametrize("order", ["z", "a", "y"])
@pytest.mark.parametrize(("family", "l1_ratio"), GLUM_COEFFICIENTS)
def test_elastic_net_agrees_with_glum(family, l1_ratio, order):
    blocks = split_rows(create_frame(family).sort_values(order))
    fields = {"alpha": 0.004, "l1_ratio": l1_ratio, "weights": "w", "offset": "o"}
    result = fit_blocks(blocks, "y ~ C(a) + x + z", family, **fields)
    expected = GLUM_COEFFICIENTS[family, l1_ratio]
    assert get_values(result, "estimate") == pytest.approx(expected, abs=1e-4)


@pytest.mark.parametrize("order", ["x", "a", "y"])
@pytest.mark.parametrize("family", MGCV_FITS)
def test_estimated_credibility_agrees_with_mgcv(family, order):
    frame = create_frame(family).sort_values(order)
    blocks = split_rows(frame.assign(g=(frame.z * 12).astype(int)))
    terms = "x + C(a, credibility=auto) + C(g, credibility=auto) + C(a, credibility=auto):C(b)"
    result = fit_blocks(blocks, f"y ~ {terms}", family)
    strengths, degrees_of_freedom, estimates, errors = MGCV_FITS[family]
    penalty = result["penalty"]
    assert [x["strength"] for x in penalty["credibility"]] == pytest.approx(strengths, rel=0.02)
    assert penalty["effective_degrees_of_freedom"] == pytest.approx(degrees_of_freedom, abs=0.05)
    assert (abs(get_values(result, "estimate")[:7] - estimates) / errors).max() < 0.01
    assert get_values(result, "standard_error")[:7] == pytest.approx(errors, rel=0.01)
