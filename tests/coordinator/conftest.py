import asyncio

import pytest

from fewround.store.sqlite import SqliteStore
from tests.support.commits import (
    Dataset,
)


@pytest.fixture
def dataset(tmp_path):
    store = SqliteStore(tmp_path)
    with asyncio.Runner() as runner:
        yield Dataset(runner, store)
        runner.run(store.close())
