"""The function that is being emitted: its arguments, loops, variables and tile.

The kernel is `add_slices(operands, buffers, partition, first_slice, stop_slice, step)`, for
slices of one partition. `buffers` has the addresses that are numbered below. After them come the
effects of each group, by variable and code, and then each of `list_tables`.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from llvmlite import ir
from numba.core import cgutils

from fewround.jit import prefetch_address
from fewround.kernels.fused.shape import Moment, Shape
from fewround.kernels.tracing import Traced
from fewround.kernels.vector_ir import (
    FLOAT,
    REGISTER_WIDTH,
    broadcast_scalar,
    build_vector,
    load_scalar,
    load_vector,
    shuffle_vectors,
    store_vector,
)
from fewround.segments.format import LANE_COUNT, MAXIMUM_HEIGHT

FUNCTION_NAME = "add_slices"
(
    HEIGHTS,
    LANE_CODES,
    NODE_WEIGHTS,  # by node and class, in rows of `pad_width`
    CLASS_EFFECTS,  # for a proportional loss, what they multiply it by
    SLOPES,  # by partition and variable, and then the null model's intercept
    LANE_SUMS,  # by outer moment and lane of a register
    TILE,  # scratch memory of `count_tile_floats`
    FIRST_EFFECTS,
) = range(8)

INDEX = ir.IntType(64)
FLOATS = ir.VectorType(FLOAT, REGISTER_WIDTH)
ZEROS = FLOATS(None)
TILE_SLOT_COUNT = 256  # from which a tile takes no further slice
LOSS_WIDTH = 4 * REGISTER_WIDTH  # of a separate loop of the loss
_CHANNEL_STRIDE = TILE_SLOT_COUNT + (MAXIMUM_HEIGHT + 1) * LANE_COUNT + LOSS_WIDTH


def count_tile_floats(shape: Shape) -> int:
    channel_count = len(shape.list_values()) + 2 * len(shape.variables) + 4 * shape.class_count
    return _CHANNEL_STRIDE * (channel_count + 24)


class KernelFunction:
    def __init__(self) -> None:
        self.module, words = ir.Module(), INDEX.as_pointer()
        signature = ir.FunctionType(ir.VoidType(), [words, words, *[INDEX] * 4])
        function = ir.Function(self.module, signature, FUNCTION_NAME)
        self.operands, self._buffers, self.partition, *self.bounds = function.args
        self.operands.add_attribute("noalias")
        self._buffers.add_attribute("noalias")
        self.builder = ir.IRBuilder(function.append_basic_block())
        self.channels: dict[Any, int] = {}  # see `Step`

    def load_buffer(self, index: int, element: Any = FLOAT) -> Any:
        address = load_scalar(self.builder, self._buffers, index)
        return self.builder.inttoptr(address, element.as_pointer())

    def load_integer(self, operand: int) -> Any:
        return load_scalar(self.builder, self.operands, operand)

    def load_pointer(self, operand: int, element: Any = FLOAT) -> Any:
        return self.builder.inttoptr(self.load_integer(operand), element.as_pointer())

    def load_constant(self, operand: int, width: int = REGISTER_WIDTH) -> Traced:
        return self.broadcast(self.builder.bitcast(self.load_integer(operand), FLOAT), width)

    def broadcast(self, scalar: Any, width: int = REGISTER_WIDTH) -> Traced:
        return Traced(self.builder, broadcast_scalar(self.builder, scalar, width))

    def gather_floats(self, table: Any, indices: Sequence[Any]) -> Traced:
        """Scalar loads beat most gather instructions."""
        builder = self.builder
        scalars = [builder.load(builder.gep(table, [index])) for index in indices]
        return Traced(builder, build_vector(builder, scalars))

    def spill_vector(self, vector: Any) -> list[Any]:
        """Return its lanes through memory. Unlike extractions, loads need no vector unit."""
        builder = self.builder
        memory = cgutils.alloca_once(builder, vector.type)
        first = builder.bitcast(memory, vector.type.element.as_pointer())
        store_vector(builder, first, vector)
        # LLVM would forward the store to each load at a constant offset.
        first = builder.gep(first, [builder.lshr(self.partition, INDEX(63))])
        return [load_scalar(builder, first, lane) for lane in range(REGISTER_WIDTH)]

    def advance_pointer(self, pointer: Any, index: Any, stride: int = 1) -> Any:
        index = INDEX(index) if isinstance(index, int) else index
        offset = index if stride == 1 else self.builder.mul(index, INDEX(stride))
        return self.builder.gep(pointer, [offset])

    def prefetch_element(self, pointer: Any, index: int) -> None:
        address = self.builder.ptrtoint(self.advance_pointer(pointer, index), INDEX)
        prefetch_address(self.builder, address)

    def create_variable(self, value: Any) -> Any:
        with self.builder.goto_entry_block():
            self.builder.position_at_start(self.builder.block)
            pointer = self.builder.alloca(value.type)
        self.builder.store(value, pointer)
        return pointer

    def add_to_variable(self, pointer: Any, addend: Any) -> None:
        """`addend` may span several registers."""
        total = Traced(self.builder, self.builder.load(pointer))
        while isinstance(addend, Traced) and (count := addend.value.type.count) > REGISTER_WIDTH:
            halves = range(count // 2), range(count // 2, count)
            vectors = (shuffle_vectors(self.builder, addend.value, addend.value, h) for h in halves)
            addend = Traced(self.builder, self.builder.fadd(*vectors))
        self.builder.store((total + addend).value, pointer)

    def start_loop(self) -> Any:
        """Return the first block of a loop that runs at least once."""
        self.builder.branch(body := self.builder.append_basic_block())
        self.builder.position_at_end(body)
        return body

    def end_loop(self, body: Any, is_repeated: Any) -> None:
        self.builder.cbranch(is_repeated, body, end := self.builder.append_basic_block())
        self.builder.position_at_end(end)

    @contextmanager
    def emit_loop(self, start: Any, stop: Any, step: int = 1) -> Iterator[Any]:
        """Yield the index of a loop that runs at least once. `stop` may be a variable."""
        builder, counter = self.builder, self.create_variable(start)
        body = self.start_loop()
        yield (index := builder.load(counter))
        builder.store(following := builder.add(index, INDEX(step)), counter)
        stop = stop if stop.type == INDEX else builder.load(stop)
        self.end_loop(body, builder.icmp_signed("<", following, stop))


class Step:
    """A vector of slots, whose values pass from one loop to the next in *channels* of the tile.

    The loss's terms are the channels of their names, and the variables those of their numbers.
    """

    def __init__(self, function: KernelFunction, tile: Any, position: Any, width: int) -> None:
        self._function, self._builder, self.width = function, function.builder, width
        self._first = self._builder.gep(tile, [position])
        self._values: dict[Any, Any] = {0: 1.0}

    def locate_channel(self, key: Any, offset: Any = None) -> Any:
        """Return its pointer, or that of the channel which was created `offset` after it."""
        channels = self._function.channels
        pointer = self._first
        if offset is not None:
            pointer = self._function.advance_pointer(pointer, offset, _CHANNEL_STRIDE)
        index = channels.setdefault(key, len(channels))
        return self._function.advance_pointer(pointer, index * _CHANNEL_STRIDE)

    def put_value(self, key: Any, value: Traced, writes_channel: bool = True) -> None:
        self._values[key] = value
        if writes_channel:
            store_vector(self._builder, self.locate_channel(key), value.value)

    def load_value(self, key: Any, offset: Any = None) -> Any:
        assert key in self._function.channels
        pointer = self.locate_channel(key, offset)
        return Traced(self._builder, load_vector(self._builder, pointer, FLOAT, self.width))

    def get_value(self, key: Any) -> Any:
        if key not in self._values:
            self._values[key] = self.load_value(key)
        return self._values[key]

    def get_moment(self, moment: Moment) -> Any:
        term, first, second = moment
        if (term, first) not in self._values:
            self._values[term, first] = self.get_value(term) * self.get_value(first)
        return self._values[term, first] * self.get_value(second)
