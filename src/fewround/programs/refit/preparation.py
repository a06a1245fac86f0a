"""What workers compute in idle time after a job, so that its next refit reads only new blocks."""

from typing import Any

from fewround.model.design.saved import convert_to_working
from fewround.model.design.strata import load_basis
from fewround.model.frozen_effects import load_refitted_model
from fewround.passes.refit.stored_binding import StoredBindingRequest
from fewround.passes.refit.stored_round import StoredRoundRequest
from fewround.programs.binding.binding import recreate_validation_request
from fewround.protocol.exchange import Request
from fewround.protocol.results import FitResult


def list_next_requests(fit: FitResult) -> list[Request[Any]]:
    """Return requests with the keys of the next refit's. `fit` is as its program returned it."""
    if not (fit.manifest.next_basis or fit.manifest.expected_jump):
        return []
    design, coefficients = load_refitted_model(fit)
    estimate, jump = convert_to_working(design, coefficients), fit.manifest.expected_jump
    requests: list[Request[Any]] = []
    for saved in (fit.manifest.next_basis, jump and jump.basis):
        if loaded := saved and load_basis(design, saved):
            basis, mapping = loaded
            validation = recreate_validation_request(basis.design)
            effects = mapping.compute_effects(basis, estimate)
            requests.append(StoredRoundRequest(validation, basis, effects, None))
    return requests and [*requests, *map(StoredBindingRequest, fit.binding_requests)]
