"""Loopback ports that stay free between their selection and a server's start."""

import random
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

# Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
PORT_RANGE = range(10_000, 32_768)


@contextmanager
def reserve_ports(count: int) -> Iterator[list[int]]:
    """Yield free ports that, inside the context, only a server with SO_REUSEADDR can bind."""
    candidates = iter(random.SystemRandom().sample(PORT_RANGE, 1000))
    with ExitStack() as stack:
        yield [
            stack.enter_context(bind_free_port(candidates)).getsockname()[1] for _ in range(count)
        ]


def bind_free_port(candidates: Iterator[int]) -> socket.socket:
    reservation = socket.socket()
    for port in candidates:
        try:
            reservation.bind(("127.0.0.1", port))
        except OSError:
            continue
        # Set after the bind, which therefore fails on a port that another process has reserved.
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return reservation
    reservation.close()
    raise OSError(f"no free loopback port between {PORT_RANGE.start} and {PORT_RANGE.stop}")
