"""The decoding of a result that the leader sends apart from its snapshot's blocks."""

from collections.abc import Callable
from functools import partial

import msgspec

from fewround.protocol.manifest_parts import BlockList, SplitResult
from fewround.results.full_manifests import expand_result

decode_block_list = msgspec.json.Decoder(BlockList).decode


def decode_split_result(
    content: bytes, blocks: BlockList, download_blocks: Callable[[], BlockList]
) -> tuple[bytes, Callable[[bytes], bytes] | None]:
    """Return the result, and unless it is full, the function that expands it without a cluster."""
    split = msgspec.json.decode(content, type=SplitResult)
    if (expansion := split.expansion) is None:
        return bytes(split.result), None
    if blocks.digest != expansion.block_list_digest:  # the job has committed its snapshot since
        blocks = download_blocks()
    return bytes(split.result), partial(expand_result, expansion=expansion, blocks=blocks)
