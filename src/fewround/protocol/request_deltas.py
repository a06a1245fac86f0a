"""A job's large requests on one connection, each compressed against its predecessor.

They repeat the design, so only the first one carries it.
"""

import functools
from bisect import bisect
from itertools import accumulate

import zstandard
from msgspec import DecodeError, Raw, msgpack
from msgspec.structs import replace

from fewround.limits import MAXIMUM_MESSAGE_BYTES
from fewround.protocol.messages import Task

_MINIMUM_PACKED_BYTES = 2**12
_CAPACITY_BYTES = 2**25
_MAXIMUM_JOB_COUNT = 16
_MAXIMUM_HASH_LOG = 22

_decode_frame = msgpack.Decoder(memoryview).decode


class _History:
    """The last request of each recent job, from the least recent one. It never changes."""

    def __init__(self, requests: dict[str, bytes]) -> None:
        self.requests = requests

    def add_request(self, job_id: str, request: bytes) -> "_History":
        others = (item for item in reversed(self.requests.items()) if item[0] != job_id)
        items = [(job_id, request), *others]
        sizes = (max(len(x), _CAPACITY_BYTES // _MAXIMUM_JOB_COUNT) for _, x in items)
        count = bisect(list(accumulate(sizes)), _CAPACITY_BYTES)
        return _History(dict(reversed(items[:count])))


class _Packer:
    """Packs one request of one job, once for all connections that have the same `_History`."""

    def __init__(self, job_id: str, request: Raw) -> None:
        self.job_id, self.request, self._content = job_id, request, bytes(request)
        self.results: dict[_History, tuple[_History, Raw]] = {}
        self._successors: dict[tuple[tuple[str, bytes], ...], _History] = {}

    def pack_request(self, history: _History) -> tuple[_History, Raw]:
        """Equal successors are one object, so connections that have differed share one again."""
        successor = history.add_request(self.job_id, self._content)
        successor = self._successors.setdefault(tuple(successor.requests.items()), successor)
        packed = _compress_request(history.requests.get(self.job_id, b""), self._content)
        return self.results.setdefault(history, (successor, packed))


_EMPTY_HISTORY = _History({})


class RequestDeltas:
    """Each end of a connection has one, and passes it every task in the order of sending."""

    _packer = _Packer("", Raw())  # of the latest request of any connection

    def __init__(self) -> None:
        self._history = _EMPTY_HISTORY

    def pack_task(self, task: Task) -> Task:
        if len(request := task.request) < _MINIMUM_PACKED_BYTES:
            return task
        packer, job_id = RequestDeltas._packer, task.token.job_id
        if job_id != packer.job_id or (request is not packer.request and request != packer.request):
            packer = RequestDeltas._packer = _Packer(job_id, request)
        history = self._history
        self._history, packed = packer.results.get(history) or packer.pack_request(history)
        return replace(task, request=packed, is_request_packed=True)

    def unpack_task(self, task: Task) -> Task:
        """Raise `ValueError` if the request is damaged, or was compressed against another one."""
        if not task.is_request_packed:
            return task
        base = self._history.requests.get(task.token.job_id, b"")
        try:
            request = _decompress_request(base, bytes(_decode_frame(task.request)))
        except (zstandard.ZstdError, DecodeError) as error:
            raise ValueError(f"the request of task {task.index} is damaged: {error}") from None
        self._history = self._history.add_request(task.token.job_id, request)
        return replace(task, request=Raw(request), is_request_packed=False)


@functools.lru_cache(maxsize=4)
def _compress_request(base: bytes, request: bytes) -> Raw:
    size_log = max((len(base) + len(request)).bit_length(), zstandard.WINDOWLOG_MIN)
    parameters = zstandard.ZstdCompressionParameters.from_level(
        1,
        window_log=min(size_log, MAXIMUM_MESSAGE_BYTES.bit_length() - 1),
        hash_log=min(size_log, _MAXIMUM_HASH_LOG),
        write_checksum=True,
    )
    compressor = zstandard.ZstdCompressor(
        dict_data=_create_dictionary(base), compression_params=parameters
    )
    return Raw(msgpack.encode(compressor.compress(request)))


@functools.lru_cache(maxsize=1)
def _decompress_request(base: bytes, frame: bytes) -> bytes:
    if not 0 <= (size := zstandard.frame_content_size(frame)) <= MAXIMUM_MESSAGE_BYTES:
        raise ValueError(f"a packed request states the size {size}")
    return zstandard.ZstdDecompressor(_create_dictionary(base)).decompress(frame)


def _create_dictionary(base: bytes) -> zstandard.ZstdCompressionDict:
    return zstandard.ZstdCompressionDict(base, zstandard.DICT_TYPE_RAWCONTENT)
