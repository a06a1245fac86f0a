"""The known model behind the synthetic motor-insurance data."""

from msgspec import Struct


class Factor(Struct, frozen=True):
    name: str
    effects: dict[str, float] | dict[int, float]  # log-relativities, most frequent level first
    parent: str | None = None  # an earlier factor that this one is correlated with
    has_rare_level: bool = False  # the last level


class Covariate(Struct, frozen=True):
    """A continuous column: `minimum + width * u ** skew` for a bell-shaped `u` in [0, 1)."""

    name: str
    minimum: float
    width: float
    skew: int
    slope: float
    parent: str


def create_factor(
    name: str, labels: str, effects: str, parent: str | None = None, has_rare_level: bool = False
) -> Factor:
    levels = dict(zip(labels.split(), map(float, effects.split()), strict=True))
    return Factor(name, levels, parent, has_rare_level)


REGION = create_factor(
    "region",
    "Capital Midlands North South Coast East West Lakes Valley Highlands Plains Islands",
    "0.22 0.05 -0.04 0.09 -0.08 0.01 0.12 -0.15 -0.02 -0.27 -0.19 -0.33",
)
FACTORS = (
    REGION,
    create_factor("area", "C D E A B F", "0 0.11 0.24 -0.21 -0.1 0.35", "region"),
    create_factor(
        "age_band",
        "35-44 45-54 55-64 25-34 65-74 18-24 75+",
        "0 -0.05 -0.14 0.21 -0.09 0.68 0.16",
    ),
    Factor("bonus_class", {1: -0.25, 2: 0.0, 3: 0.19, 4: 0.41, 5: 0.66}, "age_band"),
    create_factor(
        "occupation",
        "employed retired self-employed student unemployed",
        "0 -0.07 0.13 0.18 0.26",
        "age_band",
        has_rare_level=True,
    ),
    create_factor(
        "vehicle_brand",
        "B01 B02 B03 B04 B05 B06 B07 B08 B09 B10",
        "0 0.03 -0.06 0.1 0.07 -0.12 0.15 -0.03 0.21 0.3",
        has_rare_level=True,
    ),
    Factor(
        "vehicle_group",
        {3: 0.0, 4: 0.05, 2: -0.06, 5: 0.11, 1: -0.14, 6: 0.16, 7: 0.25, 8: 0.37},
        "vehicle_brand",
    ),
    create_factor("fuel", "petrol diesel hybrid electric", "0 0.09 -0.05 0.04", "vehicle_group"),
    create_factor("cover", "comprehensive liability partial premium", "0 -0.3 -0.13 0.12"),
    create_factor("payment", "annual monthly quarterly", "0 0.17 0.06", "cover"),
    create_factor("garage", "no yes", "0 -0.08", "area"),
)
TERRITORY = Factor(
    "territory",
    {f"T{index:03d}": (index * 37 % 101 - 50) / 250 for index in range(400)},
    "region",
)
COVARIATES = (
    Covariate("vehicle_age", 0.0, 25.0, 2, -0.018, "cover"),
    Covariate("vehicle_value", 2.0, 120.0, 3, 0.004, "vehicle_group"),
    Covariate("annual_mileage", 1.0, 50.0, 2, 0.016, "fuel"),
    Covariate("credit_score", 300.0, 550.0, 1, -0.0011, "payment"),
)

# Each claim's amount is gamma with shape 2, and with the mean of its level of this factor.
SEVERITY_FACTOR = "cover"
SEVERITY_MEANS = {
    "comprehensive": 2200.0,
    "liability": 3100.0,
    "partial": 1700.0,
    "premium": 2900.0,
}

MAIN_FORMULA = "claim_count ~ " + " + ".join(
    [f"C({factor.name})" for factor in FACTORS] + [covariate.name for covariate in COVARIATES]
)
# 500 parameters. The true coefficients of the interactions are 0.
TERRITORY_FORMULA = f"{MAIN_FORMULA} + C(territory) + C(age_band):C(area) + C(region):vehicle_age"
