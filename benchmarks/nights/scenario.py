"""A year of deliveries to a motor portfolio with 60 months of history, and its pooled fit.

Each night appends a day. Of the claims, 30% are reported late; 3 months are restated weekly and 12
quarterly. The oldest month leaves each month, and a new year starts after six. All rates rise by 3%
a year, each level has a trend of its own, and one region's rate jumps by 10%. Two levels have 0.1%
of the rows and two have 30 claims. A new brand appears, which the model's fallback merges.

Rows have one of 8,192 patterns of predictors. An aggregated file has one row for each pattern,
which gives the same gradient and Hessian as any number of rows.
"""

import re
from dataclasses import dataclass, field

import numpy as np

from fewround.synthetic.generator import generate_table
from fewround.synthetic.portfolio import COVARIATES, FACTORS, MAIN_FORMULA

FORMULA = (
    MAIN_FORMULA.replace("C(vehicle_brand)", "C(vehicle_brand, fallback='B01')") + " + C(year)"
)
PATTERN_COUNT = 8192
MONTH_DAY_COUNT, WINDOW_MONTH_COUNT, FIRST_MONTH = 30, 60, 6
CLAIM_RATE = 0.005  # per row
LATE_SHARE, MEAN_DELAY_DAYS = 0.3, 90.0
NEW_BRAND_NIGHT, SHOCK_NIGHT = 120, 250
_RARE_LEVELS = [
    ("occupation", "unemployed"),
    ("vehicle_brand", "B10"),
    ("region", "Islands"),
    ("fuel", "electric"),
]


@dataclass
class DataFile:
    day: float  # the middle of its period
    row_count: float  # the rows that it stands for
    patterns: np.ndarray
    exposure: np.ndarray
    means: np.ndarray  # of the claims, once all are reported
    claims: np.ndarray
    reported_share: float = 0.0
    version: int = 0
    scales: dict[str, float] = field(default_factory=dict)  # by column, of a bad delivery

    @property
    def month(self):
        return int(self.day // MONTH_DAY_COUNT)

    @property
    def year(self):
        return 2026 + self.month // 12


class Scenario:
    def __init__(self, row_count, seed, is_aggregated, month_file_count=1, late_share=LATE_SHARE):
        self.files = {}  # by name
        self.night = 0
        self._generator = np.random.default_rng(seed)
        self._is_aggregated, self._late_share = is_aggregated, late_share
        self._day_row_count = row_count / (WINDOW_MONTH_COUNT * MONTH_DAY_COUNT)
        self._first_day = (FIRST_MONTH + WINDOW_MONTH_COUNT) * MONTH_DAY_COUNT
        self._create_patterns(row_count, seed)
        for month in range(FIRST_MONTH, FIRST_MONTH + WINDOW_MONTH_COUNT):
            for part in range(month_file_count):
                day, day_count = (month + 0.5) * MONTH_DAY_COUNT, MONTH_DAY_COUNT / month_file_count
                self._add_file(f"month-{month:03}-{part}", day, day_count)

    def _create_patterns(self, row_count, seed):
        table = generate_table(PATTERN_COUNT, seed=seed)
        self.columns = {x.name: table[x.name].to_numpy().copy() for x in (*FACTORS, *COVARIATES)}
        for index, (name, label) in enumerate(_RARE_LEVELS):  # 32 patterns each
            values = self.columns[name]
            values[values == label] = next(iter(next(x for x in FACTORS if x.name == name).effects))
            values[32 * index : 32 * (index + 1)] = label
        self._effects, self._trends = np.zeros(PATTERN_COUNT), np.full(PATTERN_COUNT, 0.03)
        for factor in FACTORS:
            for label, effect in factor.effects.items():
                self._effects += effect * (self.columns[factor.name] == label)
                self._trends += self._generator.normal(0, 0.01) * (
                    self.columns[factor.name] == label
                )
        for item in COVARIATES:
            self._effects += item.slope * self.columns[item.name].astype(float)
        self._effects += np.log(CLAIM_RATE / np.exp(self._effects).mean())
        self._shares = np.full(PATTERN_COUNT, 1 / PATTERN_COUNT)
        self._shares[:64] = 0.001 / 32
        self._shares[64:128] = 30 / (32 * row_count * CLAIM_RATE)
        self.columns["vehicle_brand"][128:136] = "B11"
        self._labels = {x.name: self.columns[x.name].astype(str) for x in FACTORS}

    def _add_file(self, name, day, day_count):
        row_count, shares = self._day_row_count * day_count, self._shares.copy()
        shares[128:136] *= self.night >= NEW_BRAND_NIGHT
        shares /= shares.sum()
        if self._is_aggregated:
            patterns = np.flatnonzero(shares)
            exposure = row_count * shares[patterns]
        else:
            row_count = round(row_count)
            patterns = self._generator.choice(PATTERN_COUNT, row_count, p=shares)
            exposure = np.ones(row_count)
        predictors = self._effects + self._trends * (day - self._first_day) / 360
        predictors += 0.1 * (self.night >= SHOCK_NIGHT) * (self.columns["region"] == "North")
        means = exposure * np.exp(predictors[patterns])
        claims = np.zeros(len(patterns), np.int64)
        self.files[name] = DataFile(day, row_count, patterns, exposure, means, claims)
        self._report_claims(self.files[name])

    def _report_claims(self, file):
        age = max(self._first_day + self.night - file.day, 0)
        share = 1 - self._late_share * np.exp(-age / MEAN_DELAY_DAYS)
        claims = self._generator.poisson(file.means * (share - file.reported_share))
        file.reported_share = share
        if claims.any():
            file.claims, file.version = file.claims + claims, file.version + 1

    def deliver_night(self, restates_months=True):
        day = self._first_day + self.night
        self.night += 1
        month = day // MONTH_DAY_COUNT
        restated_count = 12 if self.night % 91 == 0 else 3 if self.night % 7 == 0 else 0
        for name, file in list(self.files.items()):
            if file.month < month - WINDOW_MONTH_COUNT:
                del self.files[name]
            elif restates_months and file.month > month - restated_count:
                self._report_claims(file)
        self._add_file(f"day-{day}", day + 0.5, 1)

    def count_rows(self):
        return sum(file.row_count for file in self.files.values())

    def aggregate_cells(self, names):
        """Return the matrix of the coefficients `names`, and each row's exposure and claims."""
        years = sorted({file.year for file in self.files.values()})
        totals = np.zeros((2, len(years), PATTERN_COUNT))
        for file in self.files.values():
            for total, values in zip(totals, (file.exposure, file.claims), strict=True):
                total[years.index(file.year)] += np.bincount(file.patterns, values, PATTERN_COUNT)
        year_indices, patterns = np.nonzero(totals[0])
        matrix = np.ones((len(patterns), len(names)), order="F")
        for index, name in enumerate(names[1:], 1):
            if not (match := re.fullmatch(r"C\((\w+).*\)\[T\.(.*)\]", name)):
                matrix[:, index] = self.columns[name][patterns]
            elif match[1] == "year":
                matrix[:, index] = year_indices == years.index(int(match[2]))
            else:
                matrix[:, index] = (self._labels[match[1]] == match[2])[patterns]
        # A fit gives the new brand a coefficient, whereas a refit merges it.
        if sum("B11" not in name for name in names) != 60 + len(years) - 1:
            raise AssertionError(f"{len(names)} coefficients for the years {years}")
        return matrix, *totals[:, year_indices, patterns]

    def check_fit(self, document):
        """Raise unless `document` is within its bounds of the pooled fit. Return its drift."""
        entries, bounds = document["coefficients"], document["manifest"]["diagnostics"]
        matrix, exposure, claims = self.aggregate_cells([entry["name"] for entry in entries])
        estimate = np.array([entry["estimate"] for entry in entries])
        pooled, errors = fit_cells(matrix, exposure, claims, estimate)
        drift = np.abs((estimate - pooled) / errors).max()
        error = np.abs(np.array([entry["standard_error"] for entry in entries]) / errors - 1).max()
        error_bound = bounds["standard_error_bound"] + 1e-9  # for rounding
        if not (drift <= bounds["drift_bound"] <= 0.01 and error <= error_bound):
            raise AssertionError(f"night {self.night}: drift {drift}, error {error}, {bounds}")
        return drift


def fit_cells(matrix, exposure, claims, estimate):
    """Return the estimate and its standard errors, by Newton's method from `estimate`."""
    for _ in range(50):
        means = exposure * np.exp(matrix @ estimate)
        covariance = np.linalg.inv(matrix.T @ (matrix * means[:, None]))
        step, errors = covariance @ ((claims - means) @ matrix), np.sqrt(covariance.diagonal())
        estimate = estimate + step
        if np.abs(step / errors).max() < 1e-6:
            return estimate, errors
    raise AssertionError("the pooled fit did not converge")
