"""MessagePack encoding of typed values, with float64 arrays that are validated when decoded."""

import math
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np
import zstandard

from fewround.limits import MAXIMUM_MESSAGE_BYTES

_ARRAY_DECODER = msgspec.msgpack.Decoder(tuple[tuple[int, ...], memoryview])
_PLANES_DECODER = msgspec.msgpack.Decoder(tuple[tuple[int, ...], list[memoryview]])
_ARRAY_EXTENSION, _COMPRESSED_EXTENSION = 1, 2
EXTERNAL_EXTENSION = 3  # the location of an array outside the message; see `create_decoder`
# From this size on, an array may travel as its eight byte planes, each compressed. Sums by level
# have many zeros and short mantissas. The sums of a dense model of 250 parameters are smaller.
_MINIMUM_COMPRESSED_BYTES = 2**18
_MAXIMUM_COMPRESSED_SHARE = 1 / 3  # above it, decompression takes longer than the transfer
# An array whose lowest plane is so much smaller than that of its leading mantissa bits was rounded
# to save bytes, and is compressed at any share.
_ROUNDED_PLANE_RATIO = 4
_CHUNK_LENGTH = 2**15  # these values stay in the cache while their planes are interleaved


def _encode_array(value: Any) -> Any:
    if isinstance(value, np.generic):
        return value.item()
    if not isinstance(value, np.ndarray):
        raise NotImplementedError(f"cannot encode a value of type {type(value).__name__}")
    array = value.astype("<f8", copy=False)
    if _MINIMUM_COMPRESSED_BYTES <= array.nbytes <= MAXIMUM_MESSAGE_BYTES:
        compressor, planes = zstandard.ZstdCompressor(1), array.ravel().view("u1").reshape(-1, 8).T
        frames = [compressor.compress(plane.tobytes()) for plane in planes]
        is_rounded = len(frames[0]) * _ROUNDED_PLANE_RATIO < len(frames[5])
        if is_rounded or sum(map(len, frames)) <= _MAXIMUM_COMPRESSED_SHARE * array.nbytes:
            content = msgspec.msgpack.encode((value.shape, frames))
            return msgspec.msgpack.Ext(_COMPRESSED_EXTENSION, content)
    content = msgspec.msgpack.encode((value.shape, array.tobytes()))
    return msgspec.msgpack.Ext(_ARRAY_EXTENSION, content)


def _decompress_array(content: memoryview) -> Any:
    shape, frames = _PLANES_DECODER.decode(content)
    size, decompressor = math.prod(shape), zstandard.ZstdDecompressor()
    if not (0 <= 8 * size <= MAXIMUM_MESSAGE_BYTES and len(frames) == 8):
        raise ValueError(f"compressed array has the shape {shape} and {len(frames)} byte planes")
    planes = {}
    try:
        for index, frame in enumerate(frames):
            if zstandard.frame_content_size(frame) != size:
                raise ValueError(f"a byte plane does not have the {size} bytes of its array")
            if (plane := np.frombuffer(decompressor.decompress(frame), "u1")).max(initial=0):
                planes[index] = plane
    except zstandard.ZstdError as error:
        raise ValueError(f"compressed array is damaged: {error}") from None
    array = np.zeros((size, 8), "u1")
    for start in range(0, size, _CHUNK_LENGTH):
        for index, plane in planes.items():
            array[start : start + _CHUNK_LENGTH, index] = plane[start : start + _CHUNK_LENGTH]
    return array.view("<f8").reshape(shape)


def _decode_array(code: int, content: memoryview) -> Any:
    if code == _COMPRESSED_EXTENSION:
        array = _decompress_array(content)
    elif code == _ARRAY_EXTENSION:
        shape, data = _ARRAY_DECODER.decode(content)
        array = np.frombuffer(data, dtype="<f8").reshape(shape).copy()  # the copy is aligned
    else:
        raise ValueError(f"unknown extension type {code}")
    # The sum of squares is faster. It is finite unless a value is not, or is very large.
    if not (math.isfinite(np.vdot(array, array)) or np.isfinite(array).all()):
        raise ValueError("array has a value that is not finite")
    return array


def _check_array(_: Any, value: Any) -> Any:
    if not isinstance(value, np.ndarray):
        raise ValueError(f"expected an array, got {type(value).__name__}")
    return value


encode_value = msgspec.msgpack.Encoder(enc_hook=_encode_array).encode


def create_decoder(
    value_type: Any, read_external_array: Callable[[memoryview], Any] | None = None
) -> msgspec.msgpack.Decoder[Any]:
    """Return a decoder that raises `ValueError` or `msgspec.DecodeError` on invalid input.

    `EXTERNAL_EXTENSION` is valid only with `read_external_array`, whose arrays are not validated.
    """

    def decode_extension(code: int, content: memoryview) -> Any:
        if read_external_array and code == EXTERNAL_EXTENSION:
            return read_external_array(content)
        return _decode_array(code, content)

    hook = decode_extension if read_external_array else _decode_array
    return msgspec.msgpack.Decoder(value_type, ext_hook=hook, dec_hook=_check_array)
