"""A worker's blocks: those of its data directory, and its shares of shared locations."""

from collections.abc import Callable, Sequence
from pathlib import Path

from fewround.blocks.records import BlockFile
from fewround.blocks.scanning.scanner import Scanner
from fewround.locations.storage import Storage
from fewround.protocol.datasets import Inventory
from fewround.shared.copy_budget import CopyBudget
from fewround.shared.listings import Lister
from fewround.shared.share import Share


class SharedScanner(Scanner):
    """A dataset with a share has no local files. A scan of it makes no request to the store."""

    def __init__(
        self,
        data_directory: Path | str,
        state_directory: Path | str,
        allowed_locations: Sequence[str] = (),
        copy_bytes: int | None = None,
    ) -> None:
        super().__init__(data_directory, state_directory)
        self._directory = Path(state_directory, "shared").absolute()
        self.storage = Storage(allowed_locations)
        self.lister = Lister(self.storage, self._directory)
        self.on_share_change: Callable[[], None] = lambda: None  # called in any thread
        self._budget = CopyBudget(self._directory, copy_bytes)
        self._shares: dict[str, Share] = {}
        self._released_shares: dict[str, Share] = {}  # their threads may still be running
        for path in sorted(self._directory.glob("*/copies")):
            if not self.get_share(path.parent.name).list_files():
                self.release_share(path.parent.name)

    def get_share(self, dataset: str) -> Share:
        """Return the share of `dataset`, which from now on has no local files."""
        if dataset not in self._shares:
            released = self._released_shares.pop(dataset, None)
            self._shares[dataset] = released or Share(
                self.storage, self._directory / dataset, self._budget, self._record_change
            )
        return self._shares[dataset]

    def release_share(self, dataset: str) -> None:
        if share := self._shares.pop(dataset, None):
            self._released_shares[dataset] = share
            share.drop_items()
            self.lister.remove_metadata(dataset)

    def list_shared_datasets(self) -> tuple[str, ...]:
        return tuple(self._shares)

    def list_datasets(self) -> list[str]:
        return sorted({*super().list_datasets(), *self.list_shared_datasets()})

    def scan_dataset(self, dataset: str) -> Inventory:
        share = self._shares.get(dataset)
        return share.get_inventory() if share else super().scan_dataset(dataset)

    def find_files(self, dataset: str, block_id: str) -> list[BlockFile]:
        share = self._shares.get(dataset)
        return share.find_files(block_id) if share else super().find_files(dataset, block_id)

    def list_files(self) -> list[BlockFile]:
        return super().list_files() + self._list_shared_files(is_listed=False)

    def list_current_files(self) -> list[BlockFile]:
        return super().list_current_files() + self._list_shared_files(is_listed=True)

    def invalidate_file(self, dataset: str, file: BlockFile, problem: str | None = None) -> None:
        if share := self._shares.get(dataset):
            share.invalidate_file(file, problem)
        else:
            super().invalidate_file(dataset, file, problem)

    def _list_shared_files(self, is_listed: bool) -> list[BlockFile]:
        shares = list(self._shares.values())
        return [file for share in shares for file in share.list_files(is_listed)]

    def _record_change(self) -> None:
        self.generation += 1
        self.on_share_change()
