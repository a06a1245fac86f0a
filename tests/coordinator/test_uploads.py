"""A relay reads a bounded number of large messages at once, and leaves no connection paused."""

import asyncio

from fewround.coordinator.relays import uploads
from fewround.coordinator.relays.uploads import UploadMeter, Uploads

LARGE_PART = bytes(2**18)


class Transport(asyncio.Transport):
    is_paused = False

    def get_protocol(self):
        return asyncio.Protocol()

    def set_protocol(self, protocol):
        pass

    def is_closing(self):
        return False

    def pause_reading(self):
        self.is_paused = True

    def resume_reading(self):
        self.is_paused = False


def start_uploads(count):
    state, transports = Uploads(), [Transport() for _ in range(count)]
    meters = [UploadMeter(state, index, each) for index, each in enumerate(transports)]
    for meter in meters:
        meter.data_received(LARGE_PART)
    return state, transports, meters


async def list_paused_indices(transports):
    for _ in range(10):
        await asyncio.sleep(0)
    return [index for index, transport in enumerate(transports) if transport.is_paused]


def test_finished_and_lost_uploads_free_their_slots():
    async def run_uploads():
        state, transports, meters = start_uploads(20)
        assert await list_paused_indices(transports) == [16, 17, 18, 19]
        meters[0].finish_message()
        meters[1].connection_lost(None)
        meters[19].finish_message()  # its last bytes had arrived before the pause
        assert await list_paused_indices(transports) == [18]
        assert state.paused_ids == {18}

    asyncio.run(run_uploads())


def test_stalled_uploads_lose_their_slots(monkeypatch):
    monkeypatch.setattr(uploads, "_SLOT_TIMEOUT_SECONDS", 0)

    async def run_uploads():
        assert not await list_paused_indices(start_uploads(20)[1])

    asyncio.run(run_uploads())
