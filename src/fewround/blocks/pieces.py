"""The label in the footer of a piece, and the checksum that ties it to the piece's bytes."""

import os
from pathlib import Path
from typing import Annotated

import msgspec
import pyarrow.parquet as pq
import xxhash
from msgspec import Meta, Struct

from fewround.blocks.checksums import READ_BYTES, VerifiedFile, hash_file, open_regular_file
from fewround.blocks.partitions import Partitions
from fewround.protocol.datasets import Piece

LABEL_KEY = b"fewround.piece"
PIECE_VERSION = 1

_Hash = Annotated[str, Meta(pattern=r"\A[0-9a-f]{32}\Z")]
_HASH_LENGTH = 32
_DAMAGED = "it is a piece of a block, and was damaged or edited after `block split` wrote it"


class PieceLabel(Struct, frozen=True):
    block_id: _Hash
    partitions: Partitions
    piece: Piece
    version: int = 0  # 0 up to release 0.4.0, whose pieces lack the metadata of the block's writer
    checksum: _Hash = "0" * _HASH_LENGTH  # of every other byte of the file; the last field

    def check_partitions(self, path_partitions: Partitions) -> None:
        """Raise `ValueError` if the piece's directory, perhaps a renamed one, has another value."""
        texts = dict(self.partitions)
        for name, text in path_partitions:
            if texts.get(name, text) != text:
                raise ValueError(
                    f"it is a piece of a block with {name}={texts[name]}, but its path has"
                    f" {name}={text}. Move it, or split the original file in this directory"
                )


def write_checksum(path: Path, label: PieceLabel) -> None:
    """Replace the placeholder checksum in the file at `path`, which was written with `label`."""
    with open_regular_file(path) as descriptor:
        size = os.fstat(descriptor).st_size
        file = VerifiedFile(descriptor, size, hash_file(descriptor, size, ())[1])
        offset, checksum = _compute_checksum(file, msgspec.json.encode(label))
    with path.open("r+b") as output:
        output.seek(offset)
        output.write(checksum.encode())
        output.flush()
        os.fsync(output.fileno())


def decode_piece_label(metadata: pq.FileMetaData) -> PieceLabel | None:
    """Return the label of a piece without verifying its checksum, or None for another file."""
    encoded_label = (metadata.metadata or {}).get(LABEL_KEY)
    if encoded_label is None:
        return None
    try:
        return msgspec.json.decode(encoded_label, type=PieceLabel)
    except msgspec.DecodeError as error:
        raise ValueError(_DAMAGED) from error


def read_piece_label(file: VerifiedFile, metadata: pq.FileMetaData) -> PieceLabel | None:
    """Return the label of a piece or None for another file; raise `ValueError` if it is damaged."""
    label = decode_piece_label(metadata)
    if label and _compute_checksum(file, metadata.metadata[LABEL_KEY])[1] != label.checksum:
        raise ValueError(_DAMAGED)
    return label


def _compute_checksum(file: VerifiedFile, encoded_label: bytes) -> tuple[int, str]:
    """Return the file offset of the label's checksum, and the hash of all the other bytes."""
    footer = file.read_footer_bytes().tobytes()
    label_stop = file.size - len(footer) + footer.rindex(encoded_label) + len(encoded_label)
    offset = label_stop - len(b'"}') - _HASH_LENGTH
    checksum = xxhash.xxh3_128()
    for start, stop in ((0, offset), (offset + _HASH_LENGTH, file.size)):
        for position in range(start, stop, READ_BYTES):
            checksum.update(file.read_range(position, min(position + READ_BYTES, stop)).data)
    return offset, checksum.hexdigest()
