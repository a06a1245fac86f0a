"""Monthly tables of a changing portfolio, with columns of every type."""

import datetime
import decimal

import numpy as np
import pyarrow as pa

PERIL_COUNT = 3


def draw_policies(generator, count, month):
    """Return policies' columns, of which some have more values in each month."""
    return {
        "policy_id": generator.integers(0, 2**40, count),
        "region": generator.integers(0, 5 + month, count),
        "brand": generator.integers(0, 3 * 2**month, count) % 700,
        "postcode": generator.integers(0, 20_000, count),
        "bonus": generator.integers(-2, 4, count),
        "power": generator.integers(0, 100 * 4**month, count) - 10 * month,
        "is_garaged": generator.random(count) < 0.4,
        "value": generator.random(count, np.float32),
        "score": generator.normal(size=count),
        "deductible": generator.choice([0.0, -0.0, 150.5, 300.0, np.nan], count),
        "start_day": generator.integers(0, 400, count),
        "null_draw": generator.random(count),
    }


def draw_monthly_tables(seed, policy_count, month_count, is_shuffled=False, turnover=0.1):
    """Return one table for each month. Policies leave and join at random positions."""
    generator = np.random.default_rng(seed)
    policies, tables = draw_policies(generator, policy_count, 0), []
    for month in range(month_count):
        is_new = np.zeros(policy_count, bool)
        if month:
            kept = np.flatnonzero(generator.random(policy_count) >= turnover)
            is_new[generator.permutation(policy_count)[len(kept) :]] = True
            previous, policies = policies, draw_policies(generator, policy_count, month)
            for name, values in policies.items():
                values[~is_new] = previous[name][kept]
        table = create_month_table(generator, policies, month, is_new)
        tables.append(table.take(generator.permutation(policy_count)) if is_shuffled else table)
    return tables


def create_month_table(generator, policies, month, is_new):
    count, day_count = len(is_new), 28 + month % 4
    is_null = policies["null_draw"] < 0.05 * (month > 0) * is_new
    policies["null_draw"][:] = np.where(is_null | (policies["null_draw"] == 2), 2, 1)
    is_null = policies["null_draw"] == 2
    is_partial = is_new | (generator.random(count) < 0.03)
    days = np.where(is_partial, generator.integers(0, day_count, count), day_count)
    start_days = policies["start_day"].astype(np.int32)
    columns = {
        "month": pa.repeat(datetime.date(2023 + month // 12, month % 12 + 1, 1), count),
        "policy_id": policies["policy_id"],
        "region": pa.array(np.char.add("R", policies["region"].astype(str)), mask=is_null),
        "brand": np.char.add("B", policies["brand"].astype(str)),
        "postcode": np.char.add("P", policies["postcode"].astype(str)),
        "bonus": pa.array(policies["bonus"], mask=is_null),
        "power": policies["power"],
        "is_garaged": pa.array(policies["is_garaged"], mask=is_null),
        "value": pa.array(policies["value"], mask=is_null),
        "score": policies["score"],
        "deductible": policies["deductible"],
        "start_date": pa.array(start_days, pa.date32()),
        "signed_at": pa.array(policies["start_day"] * 10**9, pa.timestamp("us", "UTC")),
        "fee": pa.array([decimal.Decimal(n) / 4 for n in range(400)], pa.decimal128(9, 2)).take(
            start_days
        ),
        "exposure": pa.array(days / 365, mask=generator.random(count) < 0.002),
    }
    return pa.table(columns | draw_claims(generator, count))


def draw_claims(generator, count):
    """The first peril's amount is null without a claim, and the others' are zero."""
    columns = {}
    for peril in range(PERIL_COUNT):
        counts = generator.poisson(0.02 / 10**peril, count)
        amounts = counts * generator.gamma(2, 500, count)
        is_null = counts == 0 if peril == 0 else generator.random(count) < 0.001
        columns |= {f"count_{peril}": counts, f"amount_{peril}": pa.array(amounts, mask=is_null)}
    return columns
