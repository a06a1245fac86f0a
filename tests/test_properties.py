"""`cached_property` in concurrent threads."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from fewround.properties import cached_property


@pytest.mark.parametrize("is_shared", [False, True])
def test_a_waiting_read_blocks_no_other(is_shared):
    barrier = threading.Barrier(2, timeout=60)

    class Binder:
        @cached_property
        def value(self):
            barrier.wait()
            return object()

    binders = [Binder()] * 2 if is_shared else [Binder(), Binder()]
    with ThreadPoolExecutor(2) as executor:
        values = list(executor.map(lambda binder: binder.value, binders))
    assert values == [binder.value for binder in binders]
    assert (values[0] is values[1]) == is_shared
