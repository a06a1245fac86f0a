import numpy as np
import pytest

from tests.support.databases import DuckDb, PostgreSql, run_postgresql


@pytest.fixture(scope="session")
def databases():
    with run_postgresql() as connection:
        yield DuckDb(), PostgreSql(connection)


@pytest.fixture
def check_query(databases):
    """Assert that both databases give `expected`, in which NaN stands for NULL."""

    def check(sql, table, expected, rtol=1e-11):
        for database in databases:
            actual = database.predict_rows(sql, table)
            np.testing.assert_allclose(actual, expected, rtol, err_msg=type(database).__name__)

    return check
