"""Records of rounds, and the compact form of a full result as docs/results.md defines it."""

from copy import deepcopy

import xxhash

from fewround.coordinator.core.events import AcceptedContribution, ResumeProgram
from fewround.coordinator.manifests.documents import ExchangeRecord
from fewround.protocol.exchange import ROUND_NAME, Exchange, ExchangeDetails
from fewround.protocol.messages import Token


def create_round_record(snapshot, parts, read_ids=None):
    """`parts` are pairs of a worker and a `Part`."""
    token, details = Token(1, "job", 0, snapshot.id), ExchangeDetails([0.0])
    if read_ids is not None:
        details.read_blocks = set(read_ids)
        details.read_row_count = sum(snapshot.get_block(key).row_count for key in read_ids)
    contributions = [AcceptedContribution(worker, token, part, None) for worker, part in parts]
    result = ResumeProgram("job", token, contributions, snapshot.row_count, {}, [])
    return ExchangeRecord(Exchange(ROUND_NAME, None, details=details), result, 0.0, 0)


def compute_digest(ranges):
    def hash_prefix(block_id, row_count):
        return xxhash.xxh3_64_intdigest(block_id.encode(), row_count) if row_count else 0

    total = sum(hash_prefix(key, stop) - hash_prefix(key, start) for key, start, stop in ranges)
    return f"{total % 2**64:016x}"


def convert_to_compact(document):
    document = deepcopy(document)
    manifest = document["manifest"]
    blocks, entries = manifest.pop("blocks"), manifest["exchanges"] + manifest["rounds"]
    for entry in entries:
        if entry.get("read_row_count") == manifest["snapshot_row_count"]:
            assert entry.pop("read_blocks") == [i for i, x in enumerate(blocks) if x["row_count"]]
        for item in entry.get("contributions", ()):
            whole = [(index, 0, blocks[index]["row_count"]) for index in item["blocks"]]
            ranges = [(blocks[index]["id"], *rows) for index, *rows in whole + item["ranges"]]
            row_count = sum(stop - start for _, start, stop in ranges)
            item.update(blocks=[], ranges=[], row_count=row_count, digest=compute_digest(ranges))
    read = sorted({index for entry in entries for index in entry.get("read_blocks", ())})
    for entry in entries:
        if "read_blocks" in entry:
            entry["read_blocks"] = list(map(read.index, entry["read_blocks"]))
    manifest["snapshot_digest"] = compute_digest((x["id"], 0, x["row_count"]) for x in blocks)
    manifest["snapshot_block_count"] = len(blocks)
    if read:
        manifest["blocks"] = [blocks[index] for index in read]
    return document
