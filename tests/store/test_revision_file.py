"""A damaged revision file must not make a leader take its store for an old one."""

import asyncio

from fewround.protocol.datasets import StoreRevision
from fewround.store.revision_file import RevisionFile

REVISION = StoreRevision("0123456789abcdef" * 2, 1_800_000_000.25, "fedcba9876543210", 417)


async def save_revision(path):
    RevisionFile(path).record_revision(REVISION)
    async with asyncio.timeout(60):
        while not path.exists():
            await asyncio.sleep(0.01)


def test_no_flipped_bit_gives_another_revision(tmp_path):
    path = tmp_path / "revision.json"
    asyncio.run(save_revision(path))
    assert RevisionFile(path).latest == REVISION
    content = path.read_bytes()
    for bit_index in range(8 * len(content)):
        damaged = bytearray(content)
        damaged[bit_index // 8] ^= 1 << bit_index % 8
        path.write_bytes(damaged)
        assert RevisionFile(path).latest in (None, REVISION), bytes(damaged)
