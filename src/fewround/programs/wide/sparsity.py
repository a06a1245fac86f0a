"""The refusal of two factors whose rows are too few for the completion of their cross table.

The completion ignores that a row's residual is shared by its two levels. So each factor's
information is overstated by the other's mean leverage: its degrees of freedom for each row.
"""

import math

from fewround.errors import RefusalError
from fewround.programs.wide.strengths import Posterior

_MAXIMUM_LEVERAGE = 0.05  # standard errors are too small by about half of it
# An estimated strength may exceed one of these limits on its bias, but not both.
_MAXIMUM_LOG_BIAS, _MAXIMUM_BIAS_IN_ERRORS = 0.05, 0.5


def check_row_density(posterior: Posterior) -> None:
    """Refuse a fit whose standard errors or strengths the completion would misstate."""
    objective = posterior.objective
    if len(blocks := objective.layout.blocks) < 2:
        return
    row_count = objective.dense.totals.observation_count
    degrees = {item.term.name: float(len(item.design_indices)) for item in objective.layout.terms}
    traces = posterior.traces[len(objective.dense_groups) :]
    for (item, prior), trace in zip(objective.shrunk_terms, traces, strict=True):
        degrees[item.term.name] = prior.rank - float(trace)
    for block, other in (blocks, blocks[::-1]):
        leverage = sum(degrees[item.term.name] for item in other.terms) / row_count
        is_biased = leverage > _MAXIMUM_LEVERAGE
        for item in block.terms:
            if item.term.credibility != "auto" or not item.prior or item.prior.centered is not None:
                continue
            level_count, share = len(item.design_indices), 1.0
            if objective.dense.has_estimated_dispersion:  # only repeated rows separate the two
                share = max(1 - level_count / row_count, 1 / row_count)
            credibility = degrees[item.term.name] / level_count
            is_biased |= (
                leverage > _MAXIMUM_LOG_BIAS * credibility * share
                and leverage * math.sqrt(level_count / 2 / share) > _MAXIMUM_BIAS_IN_ERRORS
            )
        if is_biased:
            names = [item.factor.name for item in blocks]
            message = (
                f"The {row_count:,} rows are too few for the {len(blocks[0].row_counts):,} levels"
                f" of {names[0]} crossed with the {len(blocks[1].row_counts):,} of {names[1]}:"
                " their standard errors or strengths would be biased. Replace one of these factors"
                " with a coarser one, such as its parent."
            )
            raise RefusalError("ill_conditioned", message, names)
