"""Refits that are made without a cluster."""

import msgspec

from fewround.model.design.saved import upgrade_result
from fewround.programs.refit.changes import Bounds
from fewround.programs.refit.refit import refit_model
from fewround.protocol.datasets import Block
from fewround.protocol.results import FitResult
from fewround.protocol.saved_fits import extract_saved_fit
from tests.support.fits import complete_document, fit_locally, split_frame
from tests.support.rows import create_source, run_program


def refit_locally(document, frame, new_frame=None, max_rate_change=None, exchanges=None):
    """Refit to the rows of both frames. Those of `new_frame` are one new block."""
    sources, new_blocks = split_frame(frame), []
    if new_frame is not None:
        sources.append(create_source(new_frame, "new"))
        new_blocks.append(Block("new", "new.parquet", len(new_frame)))
    program = refit_model(load_saved_fit(document), new_blocks, Bounds(max_rate_change))
    return complete_document(run_program(program, sources, exchanges))


def fit_claims(frame, terms):
    return fit_locally(frame, f"claims ~ {terms}", exposure="exposure")


def get_levels(document, index=0):
    factor = document["design"]["factors"][index]
    return factor["levels"], factor["levels"][factor["reference_index"]]


def load_saved_fit(document):
    return document and upgrade_result(extract_saved_fit(msgspec.convert(document, FitResult)))
