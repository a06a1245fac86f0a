"""The oracle of `HeldCopies`: it visits every file, and keeps no state between commits."""

from collections import defaultdict

from fewround.protocol.block_table import get_identity
from fewround.protocol.file_table import FileTable
from fewround.store.changelog import pack_blocks
from fewround.store.records import HeldBlock


class FullCopies:
    """Each set that only narrows the search of a rule has every block."""

    def __init__(self, dataset, inventories):
        self.has_local_paths = dataset.worker_local_paths
        self.files = {worker: FileTable(x.files) for worker, x in inventories.items()}
        self.pieces, self._whole_files = defaultdict(list), defaultdict(list)
        for worker in sorted(inventories):
            for file in inventories[worker].files:
                if file.piece:
                    self.pieces[file.block_id].append((worker, file.path, file.piece))
                else:
                    identity = get_identity(file.block_id, file.path, file.row_count)
                    self._whole_files[identity].append((worker, file))
        blocks = {key: self._merge_files(files) for key, files in self._whole_files.items()}
        self.whole = pack_blocks(blocks).entries
        self.empty_ids = {block.id for block in blocks.values() if not block.row_count}
        self.under_replicated = self.duplicated = self.contested = set(blocks)

    def find_identities(self, name):
        return list(self._whole_files)

    def iterate_whole_files(self, block):
        return self._whole_files[get_identity(block.id, block.path, block.row_count)]

    def _merge_files(self, files):
        _, first = files[0]
        locations = {f"{name}:{x.path}" if self.has_local_paths else x.path for name, x in files}
        return HeldBlock(
            first.block_id,
            first.path,
            first.row_count,
            holders=tuple(sorted({worker for worker, _ in files})),
            locations=() if locations == {first.path} else tuple(sorted(locations)),
            modified_at=min(file.modified_at for _, file in files),
        )
