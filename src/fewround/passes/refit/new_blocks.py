"""The totals of a task's new blocks, which a refit's first round returns to save an exchange."""

from fewround.passes.execution import run_request
from fewround.passes.refit.deliveries import BlockTotals, DeliveryRequest
from fewround.passes.row_cache import RowCache
from fewround.passes.stored_results import BlockSource
from fewround.protocol.aggregate import unpack_result


def sum_new_blocks(request: DeliveryRequest, source: BlockSource) -> tuple[BlockTotals, bool]:
    """Return the totals, and whether they are complete.

    If the rows do not suit the design of `request`, an exchange of its own reports why.
    """
    block_ids, totals = set(source.new_block_ids), request.create_result()
    if not (ranges := [rows for rows in source.ranges if rows[0] in block_ids]):
        return totals, True
    reply = run_request(request, source.select_ranges(ranges, None), RowCache())
    return (totals, False) if reply.errors else (unpack_result(reply, totals), True)
