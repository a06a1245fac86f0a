"""The leader decodes a request's delivery files once, even if the client retransmits it."""

import asyncio
import hashlib

from fewround.coordinator.commits.uploads import Uploads
from fewround.protocol.api import CommitRequest
from fewround.protocol.deliveries import UploadedFile

CONTENT = b'{"format": 1, "dataset": "claims", "name": "n1"}\n'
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
