"""The four figures of the study. journal/study.md shows those of a full grid."""

import matplotlib
import numpy as np
from matplotlib.figure import Figure

from benchmarks.study.tables import iterate_pilots, select_compared

ORDER_COLORS = ("#d55e00", "#0072b2", "#009e73")
COEFFICIENT_PILOTS = ("average", "coefficients 1", "coefficients 2")
PAIR_PILOTS = ("pairs 0", "pairs 1", "pairs 2")
CLAIMS_LABEL = "Claims per block"
DRIFT_LABEL = "Pilot drift (standard errors)"


def create_panels(titles, x_label, y_label, **options):
    figure = Figure(figsize=(9, 3.3), layout="constrained")
    panels = figure.subplots(1, len(titles), sharey=True, subplot_kw=options)
    for panel, title in zip(panels, titles, strict=True):
        panel.set(title=title, xlabel=x_label)
        panel.grid(alpha=0.25)
    panels[0].set_ylabel(y_label)
    return figure, panels


def draw_drifts(panel, fits, label, **style):
    """Draw the median at each block size, with a bar up to the worst replicate."""
    drifts = fits.groupby("block_claim_count").drift_0.agg(["median", "max"])
    bars = [0 * drifts["max"], drifts["max"] - drifts["median"]]
    panel.errorbar(drifts.index, drifts["median"], bars, marker=".", label=label, **style)


def plot_averaging(frame):
    variants = {
        "base": "Shuffled",
        "partitioned": "Partitioned",
        "worker effects": "Worker effects",
    }
    figure, panels = create_panels(
        variants.values(), CLAIMS_LABEL, DRIFT_LABEL, xscale="log", yscale="log"
    )
    for panel, variant in zip(panels, variants, strict=True):
        averages = frame[(frame.pilot == "average") & (frame.variant == variant)]
        for (count, fits), color in zip(
            averages.groupby("worker_count"), ORDER_COLORS, strict=False
        ):
            draw_drifts(panel, fits, f"{count} workers", color=color)
        panel.axhline(1, color="black", linestyle=":", label="statistical error")
    panels[0].legend()
    return figure


def plot_orders(frame):
    titles = ("Coefficients, all rows", "Pairs, on the sample")
    figure, panels = create_panels(titles, CLAIMS_LABEL, DRIFT_LABEL, xscale="log", yscale="log")
    frame = frame[(frame.variant == "base") & (frame.worker_count == frame.worker_count.max())]
    for panel, names in zip(panels, (COEFFICIENT_PILOTS, PAIR_PILOTS), strict=True):
        for order, name in enumerate(names):
            fits = frame[(frame.pilot == name) & (frame.claim_rate == frame.claim_rate.min())]
            draw_drifts(panel, fits, f"order {order}", color=ORDER_COLORS[order])
        panel.axhline(1, color="black", linestyle=":")
        panel.legend()
    return figure


def plot_failures(frame):
    variants = {"base": "Shuffled", "Zipf sizes": "Zipf sizes", "partitioned": "Partitioned"}
    figure, panels = create_panels(
        variants.values(), CLAIMS_LABEL, "Unpenalised fits that fail", xscale="log"
    )
    labels = ("blocks", "halves", "quarters")
    for panel, variant in zip(panels, variants, strict=True):
        for name, label, color in zip(COEFFICIENT_PILOTS, labels, ORDER_COLORS, strict=True):
            fits = frame[(frame.pilot == name) & (frame.variant == variant)]
            # With 8 workers and small blocks, the generator makes the rare levels less rare.
            fits = fits[fits.row_count * fits.claim_rate >= 10_000]
            rates = fits.groupby("block_claim_count").failure_rate.mean()
            panel.plot(rates.index, rates, marker=".", label=label, color=color)
    panels[0].legend()
    return figure


def plot_trade_off(frame):
    titles = ("Under 1 million rows", "Over 5 million rows")
    figure, panels = create_panels(
        titles, "Passes over the rows, rounds included", "Mean rounds to 0.01"
    )
    colors = matplotlib.colormaps["tab20"](np.r_[6, 0:2, 18, 2:4, 10, 4, 8, 14, 12])
    for panel, is_selected in zip(
        panels, (frame.row_count < 1e6, frame.row_count > 5e6), strict=True
    ):
        pilots = iterate_pilots(frame[is_selected])
        for (name, fits), color, marker in zip(pilots, colors, "*sss^^^DoXP", strict=False):
            point = (fits.pass_count.mean(), fits.rounds.mean())
            size = 130 if name == "default" else 40
            panel.scatter(*point, size, color=color, marker=marker, label=name, alpha=0.85)
        panel.set_xlim(0)
    figure.legend(*panels[1].get_legend_handles_labels(), loc="outside right center")
    return figure


def write_plots(frame, directory):
    compared = select_compared(frame)
    synthetic = compared[compared.form != "freMTPL2freq"]
    figures = {
        "averaging": plot_averaging(synthetic),
        "orders": plot_orders(synthetic),
        "failures": plot_failures(synthetic),
        "trade-off": plot_trade_off(compared),
    }
    for name, figure in figures.items():
        figure.savefig(directory / f"{name}.png", dpi=100)
