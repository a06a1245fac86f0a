"""The study's records as a data frame, the checks on them, and Markdown tables."""

import numpy as np
import pandas as pd
from scipy import stats

from benchmarks.study.replicates import COMPARED_PILOTS, TOLERANCES, TUNING_PILOTS

SIZE_COLUMNS = ["form", "worker_count", "block_row_count", "claim_rate"]
PILOT_ORDER = ["default", *COMPARED_PILOTS, *TUNING_PILOTS]
REQUIRED_TWO_ROUND_SHARE = 0.99


def create_frame(records):
    """Return a row for each pilot that started rounds. A refused fit has infinite rounds."""
    rows = [
        record["setting"]
        | {"pilot": name, "pilot_count": len(record["pilots"]), "replicate": record["replicate"]}
        | {"pooled_errors": record["pooled_errors"]}
        | describe_pilot(pilot)
        for record in records
        for name, pilot in record.get("pilots", {}).items()
        if "pilot_refusal" not in pilot
    ]
    frame = pd.DataFrame(rows)
    frame["row_count"] = frame.worker_count * frame.block_row_count
    frame["block_claim_count"] = frame.block_row_count * frame.claim_rate
    frame["pass_count"] = frame.read_count + frame.local_pass_count.fillna(0)
    return frame


def describe_pilot(pilot):
    drifts = pilot["drifts"]
    row = pilot | {f"drift_{index}": drifts[min(index, len(drifts) - 1)] for index in range(4)}
    if "refusal" in pilot:
        return row | {"coarse_rounds": np.inf, "rounds": np.inf}
    coarse, fine = pilot["round_counts"]
    counts = pilot["exchange_counts"]
    bounds = zip(drifts[1:], pilot["bounds"], strict=True)
    return row | {
        "coarse_rounds": coarse,
        "rounds": fine,
        "refinement_count": counts.get("refinement", 0),
        "exchange_count": sum(counts.values()),
        "other_read_count": round(pilot["read_count"] - fine - 1, 6),  # beside summary and rounds
        "tolerance_share": max(drifts[coarse] / TOLERANCES[0], drifts[fine] / TOLERANCES[1]),
        "bound_shares": [drift / bound for drift, bound in bounds if bound is not None],
    }


def list_violations(records, frame):
    """Return a message for each promise that a fit broke."""
    poisson = frame[(frame.pilot == "default") & (frame.family == "poisson")]
    counts = {
        "refusals of data with a finite estimate": sum(r.get("is_finite", False) for r in records),
        "refusals during the rounds": np.isinf(frame.rounds).sum(),
        "drifts above their certificate": (frame.bound_shares.explode().dropna() > 1).sum(),
        "complete fits above their tolerance": (frame.tolerance_share > 1).sum(),
        "standard errors off by more than 1%": (frame.standard_error_error > 0.01).sum(),
    }
    messages = [f"{count} {name}" for name, count in counts.items() if count]
    if (share := (poisson.rounds <= 2).mean()) < REQUIRED_TWO_ROUND_SHARE:
        messages.append(f"only {share:.1%} of the default Poisson fits certify in two rounds")
    return messages


def format_number(value):
    return "<1e-6" if value < 1e-6 else f"{float(f'{value:.2g}'):g}".replace("e-0", "e-")


def format_range(values):
    return f"{format_number(values.median())} / {format_number(values.max())}"


def format_rounds(counts):
    return f"{counts.mean():.2f} / {counts.max():g}"


def format_rate(is_failed):
    """Return the failures, and the exact 95% interval of their rate."""
    interval = stats.binomtest(int(is_failed.sum()), len(is_failed)).proportion_ci()
    return f"{is_failed.sum()} ({100 * interval.low:.2f}–{100 * interval.high:.2f}%)"


def format_table(title, rows):
    lines = [list(rows[0]), ["---"] * len(rows[0]), *(row.values() for row in rows)]
    return f"## {title}\n\n" + "".join(f"| {' | '.join(map(str, line))} |\n" for line in lines)


def iterate_pilots(frame):
    for name in PILOT_ORDER:
        if (frame.pilot == name).any():
            yield name, frame[frame.pilot == name]


def describe_rounds(fits):
    return {
        "Fits": len(fits),
        "Rounds to 0.1, mean / worst": format_rounds(fits.coarse_rounds),
        "Rounds to 0.01, mean / worst": format_rounds(fits.rounds),
        "Over two rounds (95% interval)": format_rate(fits.rounds > 2),
    }


def tabulate_defaults(frame, column):
    return [
        {column.capitalize(): name}
        | describe_rounds(fits)
        | {
            "With refinement": (fits.refinement_count > 0).sum(),
            "With another full read": (fits.other_read_count > 0).sum(),
            "Worst drift / tolerance": format_number(fits.tolerance_share.max()),
        }
        for name, fits in frame[frame.pilot == "default"].groupby(column)
    ]


def tabulate_drifts(frame):
    return [
        {"Pilot": name}
        | {f"Round {index}": format_range(fits[f"drift_{index}"]) for index in range(4)}
        for name, fits in iterate_pilots(frame)
    ]


def tabulate_costs(frame):
    return [
        {"Pilot": name}
        | describe_rounds(fits)
        | {
            "Pilot drift": format_range(fits.drift_0),
            "Exchanges": f"{fits.exchange_count.mean():.2f}",
            "Passes": f"{fits.pass_count.mean():.1f}",
            "kB per worker": f"{fits.byte_count.mean() / 1e3:.0f}",
        }
        for name, fits in iterate_pilots(frame)
    ]


def compute_bias(errors):
    """Return the root mean square over coefficients of the bias, less the replicates' noise."""
    errors = np.array(errors.tolist())
    squares = errors.mean(axis=0) ** 2 - errors.var(axis=0, ddof=1) / len(errors)
    return float(np.sqrt(max(squares.mean(), 0.0)))


def tabulate_biases(frame):
    rows = []
    for (_, worker_count, row_count, rate), fits in frame.groupby(SIZE_COLUMNS):
        defaults = fits[fits.pilot == "default"]
        if len(defaults) > 1:
            row = {"Workers × rows": f"{worker_count} × {row_count:,}", "Claim rate": rate}
            row["pooled fit"] = f"{compute_bias(defaults.pooled_errors):.2f}"
            for name in ("default", *COMPARED_PILOTS[:6]):
                row[name] = f"{compute_bias(fits[fits.pilot == name].errors):.2f}"
            rows.append(row)
    return rows


def tabulate_local_fits(frame):
    pilots = frame[frame.pilot.isin(["pairs 0", "pairs 1", "pairs 2"])].groupby("pilot")
    totals = pilots[["local_fit_count", "unconverged_fit_count"]].sum().astype(int)
    return totals.reset_index().to_dict("records")


def tabulate_wall_times(timings):
    rows = []
    for (row_count, start), fits in pd.DataFrame(timings).groupby(
        ["row_count", "start"], sort=False
    ):
        row = {"Rows": f"{row_count:,}", "Start": start}
        row["Rounds"] = fits.round_seconds.map(len).max()
        row["kB"] = round(fits.byte_count.median() / 1e3)
        for condition, seconds in fits.groupby("condition", sort=False).seconds:
            row[condition] = f"{1e3 * seconds.median():.0f} / {1e3 * seconds.max():.0f}"
        rows.append(row)
    return rows


def select_compared(frame):
    """Return the Poisson replicates that ran all compared pilots."""
    is_compared = frame.pilot.isin(["default", *COMPARED_PILOTS]) & (frame.pilot_count > 1)
    return frame[is_compared & (frame.family == "poisson")]


def format_tables(records, frame, timings):
    poisson, compared = frame[frame.family == "poisson"], select_compared(frame)
    tuned = frame[frame.pilot_count == len(PILOT_ORDER)]
    others = frame[(frame.family != "poisson") & (frame.pilot_count > 1)]
    synthetic = compared[(compared.variant == "base") & (compared.form != "freMTPL2freq")]
    tables = {
        "Default pilot by family": tabulate_defaults(frame, "family"),
        "Default pilot by form, Poisson": tabulate_defaults(poisson, "form"),
        "Default pilot by variant, Poisson": tabulate_defaults(poisson, "variant"),
        "Drift, median / worst, Poisson": tabulate_drifts(compared),
        "Cost, Poisson": tabulate_costs(compared),
        "Cost, Poisson, over 5 million rows": tabulate_costs(compared[compared.row_count > 5e6]),
        "Cost, freMTPL2freq": tabulate_costs(compared[compared.form == "freMTPL2freq"]),
        **{f"Cost, {name}": tabulate_costs(fits) for name, fits in others.groupby("family")},
        "Settings": tabulate_costs(tuned[~tuned.pilot.isin(COMPARED_PILOTS[:3])]),
        "Settings, 800 workers": tabulate_costs(tuned[tuned.worker_count == 800]),
        "Bias against the true parameters": tabulate_biases(synthetic),
        "Local fits of the product": tabulate_local_fits(frame),
        "Wall time in ms, median / worst": tabulate_wall_times(timings) if timings else [],
    }
    shares = frame.bound_shares.explode().dropna()
    counts = (
        f"{len(records)} replicates, of which {sum('refusal' in r for r in records)} have no finite"
        f" estimate; {len(frame)} fits; {len(shares)} certificates; largest drift / certificate"
        f" {shares.max():.2f}; largest error of a standard error"
        f" {frame.standard_error_error.max():.2%}.\n"
    )
    return "\n".join([counts, *(format_table(*item) for item in tables.items() if item[1])])
