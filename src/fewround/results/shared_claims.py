"""Whether the manifests of a pure premium's data record the same claims."""

from fewround.expressions.nodes import list_columns
from fewround.model.design.saved import load_model
from fewround.protocol.results import FRAME_BLOCK_ID, FitResult, Manifest


def has_same_claims(frequency: FitResult, severity: FitResult, other: Manifest) -> bool:
    """Return whether the frame or snapshot of `other` has the same claims as that of `frequency`.

    Two frames do if the claim counts are equal row by row, or if the positive amounts are the same.
    """
    own = frequency.manifest
    if (own.dataset, own.snapshot) != (other.dataset, other.snapshot):
        return False
    if [block.id for block in own.blocks[:1]] != [FRAME_BLOCK_ID]:
        return True
    has_equal_size = own.snapshot_row_count == other.snapshot_row_count
    if not own.claim_digests or not other.claim_digests:  # as in a fit of release 0.4.0
        return has_equal_size and own.may_share_rows(other)
    pairs = [
        (own.column_digests.get(name), other.column_digests.get(name, ""))
        for name in _list_outcome_columns(frequency)
    ]
    if has_equal_size and pairs and all(first == second for first, second in pairs):
        return True
    names = own.claim_digests.keys() & other.claim_digests.keys()
    if (amount_names := _list_outcome_columns(severity)) <= names:
        names = amount_names
    return bool(names) and all(
        set(own.claim_digests[name]) & set(other.claim_digests[name]) for name in names
    )


def _list_outcome_columns(fit: FitResult) -> set[str]:
    """Return the columns of the response, or of its numerator."""
    response = load_model(fit)[0].roles.response
    assert response is not None
    node = response.expression
    return set(list_columns(node.arguments[0] if node.operator == "divide" else node))
