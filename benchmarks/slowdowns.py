"""Makes a process or a loopback link slow, without ever making it silent for long."""

import asyncio
import contextlib
import threading
import time

import psutil

RUNNING_SECONDS = 0.01


@contextlib.contextmanager
def throttle_process(pid, share=0.1):
    """Alternate SIGSTOP and SIGCONT, so that `pid` and its children run for `share` of the time."""
    has_ended = threading.Event()

    def call_each(processes, method):
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                method(process)

    def alternate_signals(processes):
        while not has_ended.wait(RUNNING_SECONDS):
            call_each(processes, psutil.Process.suspend)
            time.sleep(RUNNING_SECONDS * (1 / share - 1))
            call_each(processes, psutil.Process.resume)

    parent = psutil.Process(pid)
    thread = threading.Thread(target=alternate_signals, args=([parent, *parent.children()],))
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


class DelayingProxy:
    """Forwards connections to `target_port` of this machine. Each request waits `delay_seconds`."""

    def __init__(self, target_port):
        self.delay_seconds = 0.0
        self._target_port = target_port
        self._loop = asyncio.new_event_loop()
        self._server = self._loop.run_until_complete(
            asyncio.start_server(self._serve_connection, "127.0.0.1")
        )
        self.url = f"http://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def close(self):
        self._loop.call_soon_threadsafe(self._server.close)

    async def _serve_connection(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            target = await asyncio.open_connection("127.0.0.1", self._target_port)
            await asyncio.gather(
                self._forward_bytes(reader, target[1], is_delayed=True),
                self._forward_bytes(target[0], writer, is_delayed=False),
            )

    async def _forward_bytes(self, reader, writer, is_delayed):
        def write_chunk(chunk):
            if not writer.is_closing():
                writer.write(chunk) if chunk else writer.close()

        chunk, due_time = b"start", 0.0
        while chunk:
            try:
                chunk = await reader.read(2**16)
            except OSError:
                chunk = b""
            if not (is_delayed and (self.delay_seconds or due_time > time.monotonic() - 1)):
                write_chunk(chunk)
                continue
            due_time = max(time.monotonic() + self.delay_seconds, due_time + 1e-6)  # in order
            self._loop.call_at(due_time, write_chunk, chunk)
