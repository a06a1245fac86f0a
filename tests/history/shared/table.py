"""A Delta table in an object store whose data files are the history's blocks."""

import json
import uuid
from dataclasses import astuple, dataclass, replace

import numpy as np
import xxhash

from tests.history import data
from tests.support.table_writers import encode_vector, encode_z85, frame_vector

COLUMN_TYPES = {
    "region": "string",
    "power": "short",
    "age": "integer",
    "exposure": "float",
    "claims": "long",
}
KINDS = ("append", "restatement", "deletion", "late_claims", "removal", "deletion", "correction")


@dataclass(frozen=True)
class LiveFile:
    """`block` without its first `deleted_count` rows."""

    block: data.Block
    deleted_count: int = 0

    @property
    def id(self):
        if not self.deleted_count:
            return self.block.id
        bits = np.packbits(np.arange(self.block.row_count) >= self.deleted_count).tobytes()
        parts = json.dumps([self.block.id, xxhash.xxh3_128_hexdigest(bits)], separators=(",", ":"))
        return xxhash.xxh3_128_hexdigest(parts.encode())

    def describe(self):
        _, ranges = data.split_ranges(self.block.ranges, self.deleted_count)
        description = self.block.describe() | {"id": self.id}
        description["row_count"] -= self.deleted_count
        return description | {"ranges": list(map(astuple, ranges))}


class Table:
    def __init__(self, store, uri, generator, base_row_count):
        self._store, self._uri, self._generator = store, uri, generator
        self._base_row_count, self._actions = base_row_count, {}  # the `add` action of each file
        self.version, self._block_count = -1, 0

    def draw_change(self):
        """Return the kind and the files of the next version, which no earlier one has had."""
        kind, files = KINDS[self.version % len(KINDS)], list(self._actions)
        old = files.pop(self._generator.randrange(len(files)))
        changes = {
            "restatement": data.Block.restate_rows,
            "late_claims": data.Block.add_late_claims,
            "correction": data.Block.correct_row,
        }
        if kind == "append":
            files += [old, LiveFile(data.create_block(self._block_count, self._base_row_count))]
        elif kind == "deletion":
            remaining_count = old.block.row_count - old.deleted_count
            files.append(replace(old, deleted_count=old.deleted_count + remaining_count // 4))
        elif kind != "removal":
            files.append(replace(old, block=changes[kind](old.block).rename_file()))
        return kind, files

    def write_version(self, files):
        actions = [] if self._actions else _create_first_actions()
        for file in self._actions.keys() - set(files):
            action = self._actions.pop(file)
            fields = {key: action[key] for key in action.keys() & {"path", "deletionVector"}}
            actions.append({"remove": fields | {"dataChange": True, "deletionTimestamp": 1}})
        for file in files:
            if file not in self._actions:
                self._actions[file] = self._write_file(file)
                actions.append({"add": self._actions[file]})
                self._block_count = max(self._block_count, file.block.index + 1)
        self.version += 1
        content = "\n".join(map(json.dumps, actions)).encode()
        self._store.write_object(f"{self._uri}/_delta_log/{self.version:020}.json", content)

    def _write_file(self, file):
        block = file.block
        self._store.write_object(f"{self._uri}/{block.path}", block.content)
        action = {"path": block.path, "size": len(block.content), "partitionValues": {}}
        if file.deleted_count:
            name, vector = uuid.uuid4(), encode_vector(range(file.deleted_count))
            uri = f"{self._uri}/deletion_vector_{name}.bin"
            self._store.write_object(uri, b"\1" + frame_vector(vector))
            action["deletionVector"] = {
                "storageType": "u",
                "pathOrInlineDv": encode_z85(name.bytes),
                "offset": 1,
                "sizeInBytes": len(vector),
                "cardinality": file.deleted_count,
            }
        return action | {"modificationTime": 1, "dataChange": True}


def _create_first_actions():
    fields = [
        {"name": name, "type": type_name, "nullable": True, "metadata": {}}
        for name, type_name in COLUMN_TYPES.items()
    ]
    features = dict.fromkeys(["readerFeatures", "writerFeatures"], ("deletionVectors",))
    metadata = {
        "id": str(uuid.uuid4()),
        "format": {"provider": "parquet", "options": {}},
        "schemaString": json.dumps({"type": "struct", "fields": fields}),
        "partitionColumns": [],
        "configuration": {},
    }
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7, **features}
    return [{"protocol": protocol}, {"metaData": metadata}]
