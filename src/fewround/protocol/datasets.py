"""Files as workers report them, and the datasets and snapshots made from them."""

from collections.abc import Sequence
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct
from msgspec.structs import force_setattr

from fewround.properties import cached_property
from fewround.protocol.block_table import Block as Block
from fewround.protocol.block_table import OrderedBlocks, PackedBlocks, get_identity
from fewround.protocol.deliveries import BlockId as BlockId
from fewround.protocol.schema import RowCount, Schema
from fewround.protocol.tables import TableLog

_DecimalText = Annotated[str, Meta(pattern=r"\A-?[0-9]{1,76}(\.[0-9]{1,76})?\Z")]
RowRange = tuple[str, int, int]  # block id, start, stop
FileGroup = tuple[str, int]  # the first path of consecutive files, and their digest
# It begins the path of a Delta file's second entry, whose block has its directories' values.
UNCONVERTED_PREFIX = "./"
# With more "./", it begins that of each block that the file has had with other rows or names.
VIEW_PREFIX = "././"


class Piece(Struct, frozen=True, array_like=True, gc=False):
    """The rows of a parent block that a file written by `block split` holds."""

    parent_row_count: RowCount
    start: RowCount
    stop: RowCount

    def __post_init__(self) -> None:
        if not self.start <= self.stop <= self.parent_row_count:
            raise ValueError("a piece's rows must lie within its parent")


class FileEntry(Struct, frozen=True, array_like=True, gc=False):
    """A readable file. For a piece, `block_id` is the parent's identity."""

    path: str  # relative to the dataset's directory, with forward slashes
    block_id: BlockId
    row_count: RowCount
    piece: Piece | None = None
    schema_index: Annotated[int, Meta(ge=0)] = 0  # in `Inventory.schemas`
    # True if the latest version of its Delta table has the file, and None for a plain file. With
    # False, as below `_retained/` or any hidden name, it holds its block, and no resolver adds it.
    is_live: bool | None = None
    is_removed: bool = False  # its Delta log has removed it, or has respelled its partition values


class FileProblem(Struct, frozen=True, array_like=True):
    """A file or directory that cannot be served, such as a truncated file or a Hudi table."""

    path: str
    message: str
    is_content_invalid: bool = False  # it was read in full, so it hides no block

    def __post_init__(self) -> None:
        """Escape the bytes of a file name that are not UTF-8, which no message can hold."""
        for name in ("path", "message"):
            content = getattr(self, name).encode(errors="surrogateescape")
            force_setattr(self, name, content.decode(errors="backslashreplace"))


class IncompleteJob(Struct, frozen=True, order=True, array_like=True):
    """A writer's marker that lists parts which its directory lacks on this worker."""

    absent_paths: tuple[str, ...]
    present_paths: tuple[str, ...]


class TableFiles(Struct, frozen=True, array_like=True):
    """One version of a Delta table. Without a `log`, `problems` has the cause."""

    log: TableLog | None
    files: Sequence[FileEntry] = ()  # those with `is_live` are the version's
    problems: tuple[FileProblem, ...] = ()  # of its live files


class Inventory(Struct, frozen=True, omit_defaults=True):
    """What one worker has of one dataset, in path order."""

    files: Sequence[FileEntry] = ()  # a `FileTable` on a coordinator
    problems: tuple[FileProblem, ...] = ()
    stall_reason: str = ""  # set if the scan makes no progress, so the files are unknown
    temporary_paths: tuple[str, ...] = ()  # of a writer that has not finished
    schemas: tuple[bytes, ...] = ()  # each distinct `Schema` of the files, encoded
    linked_paths: tuple[tuple[str, ...], ...] = ()  # of each inode that is several blocks
    incomplete_jobs: tuple[IncompleteJob, ...] = ()
    vacuumed_paths: tuple[str, ...] = ()  # of the deleted parts that a marker lists as removed
    # Each column and exact value of a Delta table's decimal partitions. Blocks round fractions.
    decimal_partitions: tuple[tuple[str, _DecimalText], ...] = ()
    # Each with its modification time. They may be mount points, for which a job waits.
    empty_directories: tuple[tuple[str, float], ...] = ()
    is_table: bool = False  # the directory has a Delta log
    table_log: TableLog | None = None  # its latest version, if the log is readable
    stated_version: TableFiles | None = None  # only a commit's scan for an earlier version has it
    is_share: bool = False  # the files are copies from a shared location

    def __post_init__(self) -> None:
        if isinstance(self.files, list):
            force_setattr(self, "files", tuple(self.files))


class BlockDifference(NamedTuple):
    """A renamed block is both removed and added."""

    removed: list[Block]
    added: list[Block]


class Snapshot(Struct, frozen=True, dict=True):
    """An immutable set of blocks. Blocks with rows have distinct identities.

    Only an access to the items of `blocks` takes time for all of them.
    """

    dataset: str
    id: str
    blocks: Sequence[Block]
    schema: Schema | None = None  # None if a release before 0.4.0 committed it

    @cached_property
    def table(self) -> PackedBlocks[Block]:
        if isinstance(self.blocks, OrderedBlocks):
            return self.blocks.table
        blocks = {get_identity(x.id, x.path, x.row_count): x for x in self.blocks}
        return PackedBlocks(Block).apply_changes(blocks.items())

    @property
    def block_count(self) -> int:
        return len(self.blocks)

    @cached_property
    def row_count(self) -> int:
        if isinstance(self.blocks, OrderedBlocks):
            return self.table.row_count
        return sum([block.row_count for block in self.blocks])

    @property
    def digest(self) -> str:
        """Of the blocks' ids, paths and row counts, in any order."""
        return f"{self.table.digest:032x}"

    def has_block(self, block_id: str) -> bool:
        return block_id in self.table.entries or block_id in self.table.empty_ids

    def get_block(self, block_id: str) -> Block | None:
        """Return None also for a block without rows, whose id can have many paths."""
        block: Block | None = self.table.entries.get(block_id)
        return block

    def compare_blocks(self, previous: "Snapshot") -> BlockDifference:
        """Return what has changed since `previous`, in time proportional to the result."""
        entries = self.table.entries.compare_entries(previous.table.entries)
        pairs = [(old, new) for _, old, new in entries if old != new]
        return BlockDifference([x for x, _ in pairs if x], [x for _, x in pairs if x])


class StoreRevision(Struct, frozen=True):
    """A point in a store's history. Workers persist it to detect an old or empty store."""

    store_id: str
    created_at: float  # when the store was created or explicitly restored
    term_id: str  # random for each leadership
    revision: int  # increases with every write and every leadership
    written_at: float = 0.0  # a restore supersedes only earlier writes; 0 before release 0.5.0
