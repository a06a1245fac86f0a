"""What workers compute in idle time after a job, so that its next refit reads only new blocks."""

from collections.abc import Iterable
from typing import Any

from fewround.model.design.saved import convert_to_working, load_model
from fewround.model.design.strata import load_basis
from fewround.passes.binding.levels import LevelsRequest
from fewround.passes.group_totals import GroupTotalsRequest
from fewround.passes.refit.stored_binding import StoredBindingRequest
from fewround.passes.refit.stored_round import StoredRoundRequest
from fewround.programs.binding.binding import create_validation_request
from fewround.protocol.exchange import Exchange, Request, Steps
from fewround.protocol.results import FitResult

# The exchanges of a binding that `StoredRefit` answers from stored results.
_BINDING_NAMES = ("level_totals", "ranges")


def list_next_requests(fit: FitResult, exchanges: Iterable[Exchange]) -> Steps[list[Request[Any]]]:
    """Return requests with the keys of the next refit's. `exchanges` are those of `fit`'s job."""
    design, coefficients = load_model(fit)
    estimate, jump = convert_to_working(design, coefficients), fit.manifest.expected_jump
    requests: list[Request[Any]] = []
    for saved in (fit.manifest.next_basis, jump and jump.basis):
        if loaded := saved and load_basis(design, saved):
            basis, mapping = loaded
            validation = yield from create_validation_request(design.specification, basis.design)
            effects = mapping.compute_effects(basis, estimate)
            requests.append(StoredRoundRequest(validation, basis, effects, None))
    return requests + [
        StoredBindingRequest(item.request)
        for item in (exchanges if requests else ())
        if item.name in _BINDING_NAMES
        and isinstance(item.request, LevelsRequest | GroupTotalsRequest)
    ]
