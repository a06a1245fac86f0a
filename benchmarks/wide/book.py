"""A motor book with 60 dense parameters and two dependent wide factors with Zipf's shares.

`region` and `area` are constant in a postcode, and `brand` and `group` in a vehicle model. The
other columns depend on both.
"""

from dataclasses import dataclass

import numpy as np
import pandas as pd
from scipy import ndimage

NESTED_SIZES = {"region": 12, "area": 6, "brand": 10, "group": 8}
OTHER_SIZES = {"fuel": 4, "usage": 7, "cover": 5, "band": 5, "parking": 4, "channel": 3, "sex": 2}
NUMBERS = ("value", "tenure", "power", "mileage")
SEGMENT_COUNT = 24
ANNUAL_RATE = 0.07
BOOK_CLAIM_COUNT = 40e9 / 12 * ANNUAL_RATE  # of 40 billion policy-months
_CHUNK_ROW_COUNT = 2_000_000


@dataclass(frozen=True)
class Book:
    row_count: int
    side: int  # of the grid of postcodes
    vehicle_count: int
    claim_count: float | None = BOOK_CLAIM_COUNT  # scales the exposures; None keeps policy-years
    fleet_count: int = 0  # cells with four fifths of both of their levels' rows
    is_spatial: bool = False

    def list_pairs(self):
        grid = np.arange(self.side**2).reshape(self.side, self.side)
        sides = [(grid[1:], grid[:-1]), (grid[:, 1:], grid[:, :-1]), (grid[1:, 1:], grid[:-1, :-1])]
        return np.vstack([np.column_stack([one.ravel(), other.ravel()]) for one, other in sides])

    def iterate_chunks(self, seed=0):
        postcodes, vehicles = self._create_postcodes(), self._create_vehicles()
        for index, start in enumerate(range(0, self.row_count, _CHUNK_ROW_COUNT)):
            count = min(_CHUNK_ROW_COUNT, self.row_count - start)
            yield self._draw_rows(np.random.default_rng([seed, index]), count, postcodes, vehicles)

    def _create_postcodes(self):
        generator, count = np.random.default_rng(1), self.side**2
        north, east = np.divmod(np.arange(count), self.side)
        district = north // 10 * (self.side // 10) + east // 10
        effect, trait = generator.normal(0, 0.15, count), generator.normal(size=count)
        if self.is_spatial:
            noise = generator.normal(size=(self.side, self.side))
            field = sum(ndimage.gaussian_filter(noise, width) * width for width in (1, 3, 9))
            effect = effect * 2 / 3 + 0.15 * field.ravel() / field.std()
            effect += generator.normal(0, 0.08, district.max() + 1)[district]
        blocks = self.side // 10
        return {
            "share": _draw_zipf_shares(generator, count, 0.8),
            "district": district,
            "region": north // 10 * 3 // blocks * 4 + east // 10 * 4 // blocks,
            "area": np.digitize(trait, [-1, -0.4, 0, 0.4, 1]),
            "trait": trait,
            "effect": effect,
        }

    def _create_vehicles(self):
        generator, count = np.random.default_rng(2), self.vehicle_count
        return {
            "share": _draw_zipf_shares(generator, count, 1.0),
            "brand": (np.arange(count) % SEGMENT_COUNT + generator.integers(0, 3, count)) % 10,
            "group": generator.integers(0, 8, count),
            "fuel": generator.integers(0, 4, count),
            "trait": generator.normal(size=count),
            "effect": generator.normal(0, 0.12, count),
        }

    def _draw_levels(self, generator, count, postcodes, vehicles):
        """Each postcode has its own mix of segments, and a segment's models keep their shares."""
        postcode = generator.choice(len(postcodes["share"]), count, p=postcodes["share"])
        candidates = generator.choice(self.vehicle_count, (2, count), p=vehicles["share"])
        mixes = np.random.default_rng(3)
        tastes = np.outer(postcodes["trait"], mixes.normal(0, 0.5, SEGMENT_COUNT))
        tastes += mixes.normal(0, 0.4, (12, SEGMENT_COUNT))[postcodes["region"]]
        tastes += mixes.normal(0, 0.4, tastes.shape)
        first, second = tastes[postcode, candidates % SEGMENT_COUNT]
        vehicle = np.where(generator.logistic(size=count) < first - second, *candidates)
        fleets = [
            mixes.permutation(np.argsort(table["share"])[: len(table["share"]) // 2])
            for table in (postcodes, vehicles)
        ]
        fleets = np.array([levels[: self.fleet_count] for levels in fleets])
        shares = 4 * np.maximum(postcodes["share"][fleets[0]], vehicles["share"][fleets[1]])
        fleet = np.cumsum(shares).searchsorted(generator.random(count))
        rows = np.flatnonzero(fleet < self.fleet_count)
        postcode[rows], vehicle[rows] = fleets[:, fleet[rows]]
        return postcode, vehicle

    def _draw_rows(self, generator, count, postcodes, vehicles):
        postcode, vehicle = self._draw_levels(generator, count, postcodes, vehicles)
        place, model = postcodes["trait"][postcode], vehicles["trait"][vehicle]
        columns = {name: postcodes[name][postcode] for name in ("region", "area")}
        columns |= {name: vehicles[name][vehicle] for name in ("brand", "group")}
        powers = 1.3 * np.exp(0.3 * np.clip(place + model, -3, 3))
        for name, size in OTHER_SIZES.items():
            columns[name] = (generator.random(count) ** powers * size).astype(int)
        columns["fuel"] = np.where(
            generator.random(count) < 0.9, vehicles["fuel"][vehicle], columns["fuel"]
        )
        noise = generator.uniform(-1.5, 1.5, (len(NUMBERS), count))
        numbers = np.round(
            [model + noise[0] / 8, place / 2 + noise[1], model / 2 + noise[2], noise[3]], 2
        )
        predictor = postcodes["effect"][postcode] + vehicles["effect"][vehicle]
        predictor += np.array([0.1, 0.08, -0.1, 0.05]) @ numbers
        effects = np.random.default_rng(4).normal(0, 0.12, (len(columns), 12))
        for row, levels in zip(effects, columns.values(), strict=True):
            predictor += (row - row.mean())[levels]
        scale = self.claim_count / (ANNUAL_RATE * self.row_count) if self.claim_count else 1.0
        exposure = (scale * generator.uniform(0.2, 1.8, count)).astype(np.float32)
        return pd.DataFrame(
            {
                **{name: levels.astype(np.uint8) for name, levels in columns.items()},
                **dict(zip(NUMBERS, numbers.astype(np.float32), strict=True)),
                "postcode": postcode.astype(np.int32),
                "district": postcodes["district"][postcode].astype(np.int16),
                "vehicle": vehicle.astype(np.int32),
                "exposure": exposure,
                "claims": generator.poisson(exposure * ANNUAL_RATE * np.exp(predictor)).astype(
                    np.int32
                ),
            }
        )


def list_dense_terms(has_nested_columns=True):
    names = [*(NESTED_SIZES if has_nested_columns else ()), *OTHER_SIZES]
    return [*NUMBERS, *(f"C({name})" for name in names)]


def _draw_zipf_shares(generator, count, exponent):
    shares = generator.permutation(np.arange(1, count + 1) ** -exponent)
    return shares / shares.sum()
