"""DuckDB, and a PostgreSQL server on a private Unix socket, which run exported queries."""

import os
import pwd
import shutil
import signal
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

import duckdb
import numpy as np
import psycopg
import pyarrow as pa

from tests.support.cluster import wait_until
from tests.support.etcd import TOOLS_DIRECTORY

SESSION_ZONE = "Pacific/Chatham"  # no query may depend on it
_POSTGRESQL_TYPES = {
    **dict.fromkeys(["int8", "int16", "int32", "uint8", "uint16"], "integer"),
    **dict.fromkeys(["string", "large_string"], "text"),
    "int64": "bigint",
    "uint32": "bigint",
    "uint64": "numeric",
    "bool": "boolean",
    "float": "real",
    "double": "double precision",
    "date32[day]": "date",
}


def quote_name(name):
    return '"' + name.replace('"', '""') + '"'


class Database:
    def __init__(self, connection):
        self.connection = connection
        connection.execute(f"SET TIME ZONE '{SESSION_ZONE}'")

    def predict_rows(self, sql, table):
        """Return the query's prediction for each row of `table`, with NaN for NULL."""
        table = table.append_column("row_index", [np.arange(len(table))])
        self.load_table(table)
        cursor = self.connection.execute(f"SELECT * FROM ({sql}) AS q LIMIT 0")
        assert [column[0] for column in cursor.description] == [*table.column_names, "prediction"]
        cursor.fetchall()
        query = f"SELECT row_index, prediction FROM ({sql}) AS q ORDER BY 1"
        indices, predictions = zip(*self.connection.execute(query).fetchall(), strict=True)
        assert list(indices) == list(range(len(table)))
        assert all(x is None or np.isfinite(x) for x in predictions)
        return np.array(predictions, float)


class DuckDb(Database):
    def __init__(self):
        super().__init__(duckdb.connect(config={"threads": 1}))

    def load_table(self, table):
        self.connection.register("source", table)
        self.connection.execute("CREATE OR REPLACE TABLE policies AS FROM source")


class PostgreSql(Database):
    def load_table(self, table):
        columns = (f"{quote_name(x.name)} {_get_postgresql_type(x.type)}" for x in table.schema)
        self.connection.execute("DROP TABLE IF EXISTS policies")
        self.connection.execute(f"CREATE TABLE policies ({', '.join(columns)})")
        with self.connection.cursor().copy("COPY policies FROM STDIN") as copy:
            for row in zip(*(column.to_pylist() for column in table.columns), strict=True):
                copy.write_row(row)


def _get_postgresql_type(data_type):
    if pa.types.is_dictionary(data_type):
        return _get_postgresql_type(data_type.value_type)
    if pa.types.is_timestamp(data_type):
        return "timestamptz" if data_type.tz else "timestamp"
    return "numeric" if pa.types.is_decimal(data_type) else _POSTGRESQL_TYPES[str(data_type)]


def _find_server_directory():
    """Debian keeps the server's programs off PATH."""
    directories = [*Path("/usr/lib/postgresql").glob("*/bin"), TOOLS_DIRECTORY]
    path = shutil.which(
        "initdb", path=os.pathsep.join([os.environ["PATH"], *map(str, directories)])
    )
    assert path is not None, "PostgreSQL is not installed; run tools/install-programs"
    return Path(path).resolve().parent


@contextmanager
def run_postgresql():
    """Yield a connection to a new server. It refuses to run as root, and listens on no port."""
    programs, user = _find_server_directory(), "nobody" if os.getuid() == 0 else None
    with tempfile.TemporaryDirectory(prefix="postgresql-") as directory:
        options = {"cwd": directory, "user": user, "stdout": subprocess.DEVNULL}
        if user:
            os.chown(directory, *pwd.getpwnam(user)[2:4])
        arguments = ["-D", "data", "-U", "test", "-A", "trust", "-E", "UTF8", "--no-locale", "-N"]
        subprocess.run([programs / "initdb", *arguments], check=True, **options)
        command = [programs / "postgres", "-D", "data", "-h", "", "-k", directory, "-F"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL, **options) as server:
            try:
                probe = [programs / "pg_isready", "-q", "-h", directory, "-U", "test"]
                wait_until(lambda: subprocess.run(probe).returncode == 0)
                settings = {"host": directory, "user": "test", "dbname": "postgres"}
                with psycopg.connect(**settings, autocommit=True) as connection:
                    yield connection
            finally:
                server.send_signal(signal.SIGINT)
