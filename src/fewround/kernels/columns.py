"""Reading encoded columns of any dtype, with one compiled function for all of them.

Compiled code receives a column as a *descriptor*: integers that give its arrays and its format.
"""

import functools
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numpy.typing import NDArray

from fewround.jit import cast_pointer, compile_callback, define_inline
from fewround.kernels.intrinsics import Pointer, advance_pointer, define_intrinsic
from fewround.kernels.vector_ir import (
    broadcast_scalar,
    emit_cases,
    emit_loop,
    gather_vector,
    has_cpu_feature,
    load_scalar,
    load_vector,
    permute_bytes,
    store_vector,
)
from fewround.protocol.rows import Column

_STEP_ROW_COUNT = 32  # also the number of entries in a byte table

# The fields of a descriptor.
FORMAT, ITEM_SIZE, VALUES, _DICTIONARY, _ENTRY_COUNT, _BYTE_TABLE = range(6)
_DESCRIPTOR_LENGTH = _BYTE_TABLE + _STEP_ROW_COUNT // 8
# NumPy's C interface fixes an array's data pointer as the first field after the object header.
# Reading it there takes a nanosecond; `array.ctypes.data` takes as long as a hundred rows.
_DATA_OFFSET = object.__basicsize__


class _Format(NamedTuple):
    is_factor: bool
    dtype: np.dtype[Any]
    has_dictionary: bool = False  # of uint16 levels for a factor, otherwise of float64
    has_byte_table: bool = False  # a copy of the dictionary that fits in a register


_INTEGER_DTYPES = [np.dtype(f"{kind}{size}") for kind in "ui" for size in (1, 2, 4, 8)]
_LEVEL_DTYPES = [*_INTEGER_DTYPES, np.dtype(np.bool_)]
_FORMATS = [
    *(_Format(False, dtype) for dtype in (*_LEVEL_DTYPES, np.dtype("f4"), np.dtype("f8"))),
    *(_Format(True, dtype) for dtype in _LEVEL_DTYPES),
    *(_Format(kind, dtype, True) for kind in (False, True) for dtype in _INTEGER_DTYPES[:3]),
    _Format(True, np.dtype(np.uint8), True, True),
]
_FORMAT_CODES = {form[:3]: code for code, form in enumerate(_FORMATS[:-1])}
FLOAT32_FORMAT = _FORMAT_CODES[False, np.dtype(np.float32), False]
_ABSENT = -1
_BYTE_NUMBERS, _INDEXED_NUMBERS, _INDEXED_LEVELS = (
    _FORMAT_CODES[is_factor, np.dtype(np.uint8), has_dictionary]
    for is_factor, has_dictionary in ((False, False), (False, True), (True, True))
)
_PERMUTED_LEVELS = len(_FORMATS) - 1


def describe_columns(
    factors: Sequence[Column], numbers: Sequence[Column | None], row_count: int
) -> tuple[NDArray[np.int64], list[NDArray[Any]]]:
    """Return the descriptors, and arrays that the caller must keep alive while it uses them."""
    fields: list[int] = []
    arrays = []
    for is_factor, columns, entry_dtype in ((True, factors, np.uint16), (False, numbers, float)):
        for column in columns:
            if column is None:
                fields += (_ABSENT, 0, 0, 0, 0)
                continue
            values, dictionary = np.ascontiguousarray(column.values), column.dictionary
            if len(values) != row_count:
                raise ValueError(f"A column has {len(values)} values for row_count={row_count}.")
            arrays.append(values)
            code = _FORMAT_CODES[is_factor, values.dtype, dictionary is not None]
            if dictionary is None:
                fields += (code, values.itemsize, id(values), 0, 0)
            else:
                dictionary = np.ascontiguousarray(dictionary, entry_dtype)
                arrays.append(dictionary)
                fields += (code, values.itemsize, id(values), id(dictionary), len(dictionary))
    descriptors = np.zeros((len(factors) + len(numbers), _DESCRIPTOR_LENGTH), np.int64)
    descriptors[:, :_BYTE_TABLE] = np.array(fields, np.int64).reshape(-1, _BYTE_TABLE)
    return descriptors, arrays


@define_inline
def get_descriptor(descriptors: Pointer, index: int) -> Pointer:
    return advance_pointer(descriptors, index * _DESCRIPTOR_LENGTH)


@define_inline
def resolve_descriptors(descriptors: Pointer, count: int) -> None:
    for index in range(count):
        _resolve_descriptor(get_descriptor(descriptors, index))


@define_inline
def _resolve_descriptor(descriptor: Pointer) -> None:
    """Replace the array objects by their data, and select a faster format if one applies."""
    for field in range(VALUES, _DICTIONARY + 1):
        if descriptor[field]:
            descriptor[field] = cast_pointer(descriptor[field] + _DATA_OFFSET, np.intp)[0]
    entry_count, entry = descriptor[_ENTRY_COUNT], 0
    if descriptor[FORMAT] == _INDEXED_LEVELS and entry_count <= _STEP_ROW_COUNT:
        levels = cast_pointer(descriptor[_DICTIONARY], np.uint16)
        table = cast_pointer(advance_pointer(descriptor, _BYTE_TABLE), np.uint8)
        while entry < entry_count and levels[entry] < 256:
            table[entry] = levels[entry]
            entry += 1
        if entry == entry_count:
            descriptor[FORMAT] = _PERMUTED_LEVELS
    elif descriptor[FORMAT] == _INDEXED_NUMBERS:
        numbers = cast_pointer(descriptor[_DICTIONARY], np.float64)
        while entry < entry_count and numbers[entry] == entry:
            entry += 1
        if entry == entry_count:
            descriptor[FORMAT] = _BYTE_NUMBERS


_READER_SIGNATURE = types.void(
    types.CPointer(types.int64),
    types.intp,
    types.intp,
    types.CPointer(types.float64),
    types.float64,
    types.float64,
)


@functools.cache
def compile_reader() -> Any:
    """Return the callback `(descriptor, start, count, output, center, multiplier)`.

    For a numeric column it writes `(value - center) * multiplier` for `count` rows. For a factor it
    replaces each uint16 `code` in `output` by `code * multiplier + level index`. An absent column
    does nothing.
    """

    def read_column(
        descriptor: Pointer, start: int, count: int, output: Pointer, center: float, scale: float
    ) -> None:
        _read_column(descriptor, start, count, output, center, scale)

    return compile_callback(read_column, "read_column", _READER_SIGNATURE)


@define_intrinsic
def _read_column(
    _: Any, _descriptor: Any, _start: Any, _count: Any, _output: Any, _center: Any, _scale: Any
) -> Any:
    def generate(_context: Any, builder: Any, _: Any, arguments: Any) -> None:
        selector = load_scalar(builder, arguments[0], FORMAT)
        for code in emit_cases(builder, selector, range(len(_FORMATS))):
            _emit_reader(builder, _FORMATS[code], *arguments)

    return _READER_SIGNATURE, generate


def _emit_reader(
    builder: Any,
    form: _Format,
    descriptor: Any,
    start: Any,
    count: Any,
    output: Any,
    center: Any,
    multiplier: Any,
) -> None:
    size = form.dtype.itemsize
    floats = {4: ir.FloatType(), 8: ir.DoubleType()}
    item = floats[size] if form.dtype.kind == "f" else ir.IntType(8 * size)
    entry = ir.IntType(16) if form.is_factor else ir.DoubleType()
    values = builder.inttoptr(load_scalar(builder, descriptor, VALUES), item.as_pointer())
    dictionary = builder.inttoptr(load_scalar(builder, descriptor, _DICTIONARY), entry.as_pointer())
    table = builder.gep(descriptor, [cgutils.intp_t(_BYTE_TABLE)])
    table = load_vector(builder, table, ir.IntType(8), _STEP_ROW_COUNT)
    output = builder.bitcast(output, entry.as_pointer())
    if form.is_factor:
        multiplier = builder.fptoui(multiplier, entry)
    is_permuted = form.has_byte_table and has_cpu_feature("avx2")

    def emit_rows(row: Any, width: int) -> None:
        source, target = builder.gep(values, [builder.add(start, row)]), builder.gep(output, [row])
        if is_permuted and width > 1:
            levels = permute_bytes(builder, table, load_vector(builder, source, item, width))
            vector = _convert_vector(builder, levels, "u", entry)
        elif form.has_dictionary:
            vector = gather_vector(builder, dictionary, source, width)
        else:
            vector = load_vector(builder, source, item, width)
            vector = _convert_vector(builder, vector, form.dtype.kind, entry)
        multipliers = broadcast_scalar(builder, multiplier, width)
        if form.is_factor:
            codes = load_vector(builder, target, entry, width)
            store_vector(builder, target, builder.add(vector, builder.mul(codes, multipliers)))
        else:
            vector = builder.fsub(vector, broadcast_scalar(builder, center, width))
            store_vector(builder, target, builder.fmul(vector, multipliers))

    width = 8 if form.has_dictionary and not is_permuted else _STEP_ROW_COUNT
    whole_count = builder.and_(count, count.type(-width))
    for first, stop, step in ((count.type(0), whole_count, width), (whole_count, count, 1)):
        with emit_loop(builder, first, stop, step) as row:
            emit_rows(row, step)


def _convert_vector(builder: Any, vector: Any, kind: str, element: Any) -> Any:
    """Convert a vector of the NumPy `kind` to float64 values or to uint16 level indices."""
    convert: Callable[[Any, Any], Any]
    if isinstance(element, ir.IntType):
        convert = builder.zext if vector.type.element.width < element.width else builder.trunc
    else:
        convert = {"f": builder.fpext, "i": builder.sitofp}.get(kind, builder.uitofp)
    return convert(vector, ir.VectorType(element, vector.type.count))
