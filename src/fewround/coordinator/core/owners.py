"""Which worker has which rows cached."""

from fewround.coordinator.core.block_locations import hash_block_id


class Owners:
    """By block id and start row."""

    def __init__(self) -> None:
        self._first: dict[int, str] = {}  # of the ranges that start at row 0
        self._later: dict[str, dict[int, str]] = {}  # by block id and start row

    def __len__(self) -> int:
        return len(self._first) + sum(map(len, self._later.values()))

    def get_owner(self, block_id: str, start: int) -> str | None:
        if start:
            return self._later.get(block_id, {}).get(start)
        return self._first.get(hash_block_id(block_id))

    def set_owner(self, block_id: str, start: int, worker: str) -> None:
        if start:
            self._later.setdefault(block_id, {})[start] = worker
        else:
            self._first[hash_block_id(block_id)] = worker

    def add_cached_blocks(self, worker: str, block_ids: tuple[str, ...]) -> None:
        """Make `worker` the owner of those blocks that have none."""
        for key in map(hash_block_id, block_ids):
            self._first.setdefault(key, worker)

    def remove_block(self, block_id: str) -> None:
        self._first.pop(hash_block_id(block_id), None)
        self._later.pop(block_id, None)
