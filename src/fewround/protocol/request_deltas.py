"""A job's large requests on one connection, each compressed against its predecessor.

They repeat the design, so only the first one carries it.
"""

import functools

import zstandard
from msgspec import DecodeError, Raw, msgpack
from msgspec.structs import replace

from fewround.limits import MAXIMUM_MESSAGE_BYTES
from fewround.lru import LruCache
from fewround.protocol.messages import Task

_MINIMUM_PACKED_BYTES = 2**12
_CAPACITY_BYTES = 2**25
_MAXIMUM_JOB_COUNT = 16
_MAXIMUM_HASH_LOG = 22

_decode_frame = msgpack.Decoder(memoryview).decode


class RequestDeltas:
    """Each end of a connection has one, and passes it every task in the order of sending."""

    _latest: tuple[Raw, bytes] = Raw(), b""  # so that all connections share one copy of it

    def __init__(self) -> None:
        self._requests: LruCache[str, bytes] = LruCache(  # by job id
            _CAPACITY_BYTES,
            lambda request: max(len(request), _CAPACITY_BYTES // _MAXIMUM_JOB_COUNT),
        )

    def pack_task(self, task: Task) -> Task:
        if len(task.request) < _MINIMUM_PACKED_BYTES:
            return task
        if task.request is not (latest := RequestDeltas._latest[0]) and task.request != latest:
            RequestDeltas._latest = task.request, bytes(task.request)
        request, job_id = RequestDeltas._latest[1], task.token.job_id
        base = self._requests.get_value(job_id) or b""
        self._requests.put_value(job_id, request)
        return replace(task, request=_compress_request(base, request), is_request_packed=True)

    def unpack_task(self, task: Task) -> Task:
        """Raise `ValueError` if the request is damaged, or was compressed against another one."""
        if not task.is_request_packed:
            return task
        base = self._requests.get_value(task.token.job_id) or b""
        try:
            request = _decompress_request(base, bytes(_decode_frame(task.request)))
        except (zstandard.ZstdError, DecodeError) as error:
            raise ValueError(f"the request of task {task.index} is damaged: {error}") from None
        self._requests.put_value(task.token.job_id, request)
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
