"""Whether the manifests of a pure premium's data record the same claims."""

from fewround.expressions.nodes import list_columns
from fewround.model.design.saved import load_model
from fewround.protocol.results import FRAME_BLOCK_ID, FitManifest, FitResult
from fewround.protocol.saved_fits import has_different_claim_hashes, has_equal_claim_total


def has_no_other_claims(frequency: FitResult, severity: FitResult) -> bool:
    """Return whether the frame or snapshot of `frequency` has all claims of `severity`."""
    own, other = frequency.manifest, severity.manifest
    block_ids = {block.id for block in own.blocks} - {FRAME_BLOCK_ID}
    if not other.is_compact and block_ids.issuperset(block.id for block in other.blocks):
        return True
    previous, new_blocks = own.refit, frequency.changes and frequency.changes.new_blocks
    if previous and new_blocks:  # a compact manifest shows by row counts that no block has left
        retained = (
            previous.dataset,
            previous.snapshot,
            own.snapshot_row_count - new_blocks.row_count,
        )
        if retained == (other.dataset, other.snapshot, other.snapshot_row_count):
            return True
    return has_equal_claim_total(own, other) or has_same_claims(frequency, severity, other)


def has_same_claims(frequency: FitResult, severity: FitResult, other: FitManifest) -> bool:
    """Return whether the frame or snapshot of `other` has the same claims as that of `frequency`.

    Two frames do if the claim counts are equal row by row, if the positive amounts are the same,
    or if one selection of the claim rows has the values of `other` in all columns but the amounts.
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
    amount_names = _list_outcome_columns(severity)
    candidates = [amount_names if amount_names <= names else names]
    # A column that is positive only in claim rows may be an amount, which may have been capped.
    if attribute_names := {x for x in names if len(set(own.claim_digests[x][:2])) > 1}:
        candidates.append(attribute_names | (names & _list_outcome_columns(frequency)))
    if has_different_claim_hashes(own, other):  # stratified splits agree in the other columns
        candidates = [amount_names] if amount_names <= names else []
    for candidate in map(list, candidates):
        for digests in zip(*(own.claim_digests[name] for name in candidate), strict=False):
            items = zip(candidate, digests, strict=True)
            if all(digest in other.claim_digests[name][:2] for name, digest in items):
                return True
    return False


def _list_outcome_columns(fit: FitResult) -> set[str]:
    """Return the columns of the response, or of its numerator."""
    response = load_model(fit)[0].roles.response
    assert response is not None
    node = response.expression
    return set(list_columns(node.arguments[0] if node.operator == "divide" else node))
