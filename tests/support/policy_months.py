"""Monthly tables with every kind of column that a segment distinguishes."""

import numpy as np
import pandas as pd

from fewround.segments.format import SegmentHints
from tests.support.rows import create_source
from tests.support.segments import build_source_segment

NUMBERS = frozenset(
    {
        "age",
        "value",
        "mileage",
        "discount",
        "income",
        "share",
        "weight",
        "premium",
        "start",
        "birth",
        "issued",
    }
)
HINTS = SegmentHints(
    key_names=NUMBERS | {"region", "brand", "power", "fuel", "cover", "channel", "territory"},
    measure_names=frozenset({"exposure"}),
    response_names=frozenset({"claims", "amount", "has_claim"}),
    numeric_names=NUMBERS,
)


def create_monthly_frames(policy_count=14_000, month_count=8, seed=0):
    """Return a frame for each month. A policy's first and last months have partial exposures."""
    generator = np.random.default_rng(seed)

    def draw_labels(prefix, count):
        return np.char.add(prefix, generator.integers(count, size=policy_count).astype(str))

    policies = pd.DataFrame(
        {
            "region": draw_labels("r", 19),
            "brand": draw_labels("b", 13),
            "power": generator.integers(4, 16, policy_count),
            "fuel": generator.choice(["diesel", "petrol", "electric"], policy_count),
            "cover": generator.choice(["full", "partial", "fire", "theft", "glass"], policy_count),
            "channel": generator.choice(["agent", "broker", "web", None], policy_count),
            "territory": draw_labels("t", 270),
            "age": generator.integers(18, 80, policy_count),
            "value": generator.gamma(4.0, 3.0, policy_count).astype(np.float32),
            "mileage": generator.uniform(1, 30, policy_count),
            "discount": generator.normal(0, 0.1, policy_count).astype(np.float32),
            "income": generator.normal(3, 2, policy_count),
            "share": generator.uniform(0, 1, policy_count)
            * (generator.random(policy_count) > 0.05),
            "weight": generator.integers(0, 4, policy_count),
            "premium": generator.gamma(3.0, 0.5, policy_count),
        }
    )
    days = generator.integers(0, 700, (2, policy_count)).astype("m8[D]")
    policies["start"], policies["birth"] = (
        np.datetime64("2021-01-01") + days[0],
        np.datetime64("1970-01-01") + 15 * days[1],
    )
    policies["issued"] = policies.start - generator.integers(0, 900, policy_count).astype("m8[h]")
    policies.loc[generator.random(policy_count) < 0.1, "income"] = np.nan
    first_months = generator.integers(-5, month_count, policy_count)
    last_months = first_months + generator.integers(5, 12, policy_count)
    frames = []
    for month in range(month_count):
        is_covered = (first_months <= month) & (month <= last_months)
        frame = policies[is_covered].reset_index(drop=True)
        is_partial = ((first_months == month) | (last_months == month))[is_covered]
        day_counts = np.where(is_partial, generator.integers(1, 31, len(frame)), 30 + month % 2)
        claims = generator.poisson(day_counts / 360 * (frame.share > 0))
        frames.append(
            frame.assign(
                year=2023 + month // 5,
                month=month,
                exposure=day_counts / 365,
                claims=claims,
                has_claim=(claims > 0).astype(int),
                amount=claims * generator.gamma(2.0, 1.0, len(frame)),
            )
        )
    return frames


def create_monthly_sources(frames):
    return [create_source(frame, f"month-{index}") for index, frame in enumerate(frames)]


def pack_frames(frames, hints=HINTS):
    return build_source_segment(create_monthly_sources(frames), hints)
