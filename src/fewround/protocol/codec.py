"""MessagePack encoding of typed values, with float64 arrays that are validated when decoded."""

from typing import Any

import msgspec
import numpy as np

_ARRAY_DECODER = msgspec.msgpack.Decoder(tuple[tuple[int, ...], memoryview])
_ARRAY_EXTENSION = 1


def _encode_array(value: Any) -> Any:
    if isinstance(value, np.generic):
        return value.item()
    if not isinstance(value, np.ndarray):
        raise NotImplementedError(f"cannot encode a value of type {type(value).__name__}")
    content = value.astype("<f8", copy=False).tobytes()
    return msgspec.msgpack.Ext(_ARRAY_EXTENSION, msgspec.msgpack.encode((value.shape, content)))


def _decode_array(code: int, content: memoryview) -> Any:
    if code != _ARRAY_EXTENSION:
        raise ValueError(f"unknown extension type {code}")
    shape, data = _ARRAY_DECODER.decode(content)
    array = np.frombuffer(data, dtype="<f8").reshape(shape).copy()  # the copy is aligned
    if not np.isfinite(array).all():
        raise ValueError("array has a value that is not finite")
    return array


def _check_array(_: Any, value: Any) -> Any:
    if not isinstance(value, np.ndarray):
        raise ValueError(f"expected an array, got {type(value).__name__}")
    return value


encode_value = msgspec.msgpack.Encoder(enc_hook=_encode_array).encode


def create_decoder(value_type: Any) -> msgspec.msgpack.Decoder[Any]:
    """Return a decoder that raises `ValueError` or `msgspec.DecodeError` on invalid input."""
    return msgspec.msgpack.Decoder(value_type, ext_hook=_decode_array, dec_hook=_check_array)
