"""A worker without a process, whose files and caches last for several refits."""

import json

import msgspec
import numpy as np
import pandas as pd
import pytest

from fewround import Fit
from fewround.programs.fit import fit_model
from fewround.programs.refit.preparation import list_next_requests
from fewround.programs.refit.refit import refit_model
from fewround.protocol.datasets import Block
from fewround.protocol.results import FitResult
from fewround.protocol.saved_fits import extract_saved_fit
from fewround.protocol.specification import FitOptions, ModelSpecification
from tests.support.fits import complete_document, fit_locally
from tests.support.rows import compute_reply, create_source, run_program


class Worker:
    """Files by block id, their stored results, and the requests that idle work repeats."""

    def __init__(self, directory):
        self.directory, self.files, self.requests = directory, {}, []

    def create_sources(self, block_ids):
        sources = [create_source(self.files[key], key) for key in block_ids]
        for source in sources:
            source.results_directory = self.directory
        return sources

    def run_idle_work(self):
        """It covers every file, committed or not."""
        for request in self.requests:
            for source in self.create_sources(self.files):
                compute_reply(request, source)

    def run_job(self, program, snapshot):
        def record_requests():
            fit = yield from program
            self.requests = list_next_requests(fit)
            return fit

        exchanges = []
        document = run_program(record_requests(), self.create_sources(snapshot), exchanges)
        self.requests += [item.request for item in exchanges if item.request.is_stored]
        return complete_document(document)

    def run_fit(self, formula, snapshot):
        specification = ModelSpecification(formula=formula, exposure="exposure")
        return self.run_job(fit_model(specification, FitOptions()), snapshot)

    def check_refit(self, previous, snapshot, new_ids):
        saved = extract_saved_fit(msgspec.json.decode(json.dumps(previous), type=FitResult))
        blocks = [Block(key, key, len(self.files[key])) for key in new_ids]
        document = self.run_job(refit_model(saved, blocks), snapshot)
        rows = pd.concat([self.files[key] for key in snapshot], ignore_index=True)
        reference = fit_locally(rows, saved.model.formula, exposure="exposure")
        actual, expected = Fit(document), Fit(reference)
        assert list(actual.params.index) == list(expected.params.index)
        assert np.abs((actual.params - expected.params) / expected.bse).max() < 0.0101
        actual, expected = (
            {entry["level"]: entry for entry in item["merged_levels"] if entry["row_count"]}
            for item in (document, reference)
        )
        assert actual == {level: pytest.approx(entry) for level, entry in expected.items()}
        return document
