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
BINDING_NAMES = ("level_totals", "ranges")


def list_next_requests(fit: FitResult, exchanges: Iterable[Exchange]) -> Steps[list[Request[Any]]]:
    """Return requests with the keys of the next refit's. `exchanges` are those of `fit`'s job."""
    design, coefficients = load_model(fit)
    if not (loaded := fit.manifest.next_basis and load_basis(design, fit.manifest.next_basis)):
        return []
    basis, mapping = loaded
    validation = yield from create_validation_request(design.specification, basis.design)
    effects = mapping.compute_effects(basis, convert_to_working(design, coefficients))
    return [
        StoredRoundRequest(validation, basis, effects, None),
        *(
            StoredBindingRequest(item.request)
            for item in exchanges
            if item.name in BINDING_NAMES
            and isinstance(item.request, LevelsRequest | GroupTotalsRequest)
        ),
    ]
