"""What a reader needs from the scans of a data directory."""

from pathlib import Path
from typing import Protocol

from fewround.blocks.records import BlockFile


class FileIndex(Protocol):
    """`Scanner` has the methods' descriptions. A worker's child has a part of its parent's."""

    data_directory: Path
    generation: int  # increases whenever a block may have been removed

    def scan_dataset(self, dataset: str) -> object: ...

    def find_files(self, dataset: str, block_id: str) -> list[BlockFile]: ...

    def list_files(self) -> list[BlockFile]: ...

    def invalidate_file(
        self, dataset: str, file: BlockFile, problem: str | None = None
    ) -> None: ...
