"""The leader decodes a request's delivery files once, even if the client retransmits it."""

import asyncio
import hashlib

import msgspec
import pytest

from fewround.client import connection
from fewround.coordinator.commits.uploads import Uploads
from fewround.coordinator.errors import ApiError
from fewround.protocol.api import CommitRequest
from fewround.protocol.deliveries import Delivery, UploadedFile

CONTENT = b'{"format": 1, "dataset": "claims", "name": "n1"}\n{"end": true}\n'
DIGEST = hashlib.sha256(CONTENT).hexdigest()


def test_retransmission_awaits_the_running_request():
    names = []

    async def handle(request):
        names.append(request.deliveries[0].name)
        call_count = len(names)
        await asyncio.sleep(0)
        return call_count

    async def send_requests():
        uploads = Uploads()
        await uploads.save_segment(DIGEST, CONTENT)
        request = CommitRequest(delivery_files=(UploadedFile("n1.jsonl", (DIGEST,)),))
        calls = (uploads.handle_request(request, handle, key) for key in ("a", "a", "b"))
        first, repeated, other = await asyncio.gather(*calls)
        assert first == repeated != other
        assert await uploads.handle_request(request, handle, "a") == 3

    asyncio.run(send_requests())
    assert names == ["n1"] * 3


@pytest.mark.parametrize("segment_bytes", [7, len(CONTENT), 100, 10_000])
def test_files_share_segments(segment_bytes, tmp_path, monkeypatch):
    monkeypatch.setattr(connection, "MAXIMUM_UPLOAD_BYTES", segment_bytes)
    names = ["n1", "a-longer-name", "n3", "n3"]
    paths = [tmp_path / f"{index}.jsonl" for index in range(len(names))]
    for path, name in zip(paths, names, strict=True):
        path.write_bytes(CONTENT.replace(b"n1", name.encode()))
    files, segments = connection._read_delivery_files(paths)
    assert len(segments) <= -(-sum(path.stat().st_size for path in paths) // segment_bytes)
    deliveries = expand_files(msgspec.convert(files, tuple[UploadedFile, ...]), segments)
    assert [delivery.name for delivery in deliveries] == names


@pytest.mark.parametrize(("start", "size"), [(0, len(CONTENT) + 1), (len(CONTENT) + 1, None)])
def test_a_file_must_lie_within_its_segments(start, size):
    with pytest.raises(ApiError, match="exceed the bytes of its segments"):
        expand_files([UploadedFile("n1.jsonl", (DIGEST,), start, size)], {DIGEST: CONTENT})


def test_the_limit_counts_each_decompression():
    other = CONTENT + b"\n" * 1000
    segments = {DIGEST: CONTENT, hashlib.sha256(other).hexdigest(): other}
    files = [UploadedFile("n1.jsonl", (digest,), 0, len(CONTENT)) for digest in segments]
    assert len(expand_files([files[1]] * 10, segments, 2000)) == 10
    with pytest.raises(ApiError, match="delivery files of this request exceed"):
        expand_files(files * 5, segments, 2000)


def expand_files(files, segments, *maximum_bytes):
    async def expand_request():
        uploads = Uploads()
        for digest, content in segments.items():
            await uploads.save_segment(digest, content)
        request = CommitRequest(delivery_files=tuple(files))
        async with uploads.expand_request(request, *maximum_bytes) as expanded:
            return expanded.deliveries

    return asyncio.run(expand_request())


def test_request_cannot_pose_as_a_revert():
    request = CommitRequest(deliveries=(Delivery(dataset="claims", name="n", reverts="a" * 16),))
    with pytest.raises(ApiError, match="dataset revert"):
        asyncio.run(Uploads().handle_request(request, asyncio.sleep, None))
