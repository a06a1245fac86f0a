"""The model of nights/spark.py, and its pooled fit by statsmodels from the producer's table."""

import numpy as np
import pandas as pd
import statsmodels.api as sm

MODEL = '''
formula = """
claim_count ~ C(region, Treatment(reference='F')) + C(brand, fallback='other') + channel
  + cut(driver_age, [17, 25, 60, inf]) + log(vehicle_value) + is_garaged + year(inception_date)
"""
exposure = "exposure"
'''
DRIFT_LIMIT = 0.01  # standard errors
STANDARD_ERROR_LIMIT = 0.01  # relative
DEVIANCE_LIMIT = 1e-5  # relative


def build_matrix(frame):
    brands = frame.brand.where(frame.groupby("brand").claim_count.transform("sum") > 0, "other")
    ages = "cut(driver_age, [17, 25, 60, inf])"
    columns = {
        "Intercept": 1.0,
        **{f"C(region, Treatment(reference='F'))[T.{x}]": frame.region == x for x in "ABCDE"},
        **{f"C(brand, fallback='other')[T.{x}]": brands == x for x in sorted(set(brands))[1:]},
        "channel[T.web/app]": frame.channel == "web/app",
        f"{ages}[T.(25, 60]]": frame.driver_age.between(26, 60),
        f"{ages}[T.(60, inf]]": frame.driver_age > 60,
        "log(vehicle_value)": np.log(frame.vehicle_value.astype(float)),
        "is_garaged": frame.is_garaged,
        "year(inception_date)": pd.to_datetime(frame.inception_date).dt.year,
    }
    return pd.DataFrame(columns).astype(float)


def check_night(document, table_directory):
    """Raise AssertionError unless `document` is the pooled fit of the table. Return its drift."""
    frame = pd.read_parquet(table_directory)
    matrix = build_matrix(frame)
    exposure = frame.exposure.astype(float)
    pooled = sm.GLM(frame.claim_count, matrix, sm.families.Poisson(), exposure=exposure).fit()
    actual = pd.DataFrame(document["coefficients"]).set_index("name")
    if (list(actual.index), document["row_count"]) != (list(matrix), len(frame)):
        raise AssertionError(
            f"expected {list(matrix)} on {len(frame)} rows,"
            f" got {list(actual.index)} on {document['row_count']}"
        )
    drift = ((actual.estimate - pooled.params) / pooled.bse).abs().max()
    error = (actual.standard_error / pooled.bse - 1).abs().max()
    deviance = abs(document["deviance"] / pooled.deviance - 1)
    if not (drift <= DRIFT_LIMIT and error <= STANDARD_ERROR_LIMIT and deviance <= DEVIANCE_LIMIT):
        raise AssertionError(f"drift {drift}, standard errors off by {error}, deviance {deviance}")
    return drift
