"""The files of the nightly dataset: the same rows in different types, partitions and writers."""

import datetime
import functools
import json
from dataclasses import astuple, dataclass

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

DATASET = "nightly"
KEY_COLUMNS = ["policy", "reference", "day"]
BANDS = ("low", "medium", "high")  # in another order than their text
DAY_ROW_COUNT = 30_000
DAY_TYPES = {"date": pa.date32(), "timestamp": pa.timestamp("us"), "text": pa.string()}
FIRST_YEAR = 2030


@dataclass(frozen=True)
class Rows:
    """The rows that `seed` generates for one day. `month_index` 0 is January of `FIRST_YEAR`.

    `defect` is `no_claims` or `thousands` (of the mileage). With a `key_variant`, the rows differ
    from those without it only by a leading zero (`padded`) or by the last of 23 digits (`decimal`).
    """

    seed: int
    month_index: int
    day: int
    row_count: int = DAY_ROW_COUNT
    defect: str | None = None
    key_variant: str | None = None

    @property
    def month(self):
        return self.month_index % 12 + 1

    @property
    def date(self):
        return datetime.date(FIRST_YEAR + self.month_index // 12, self.month, self.day)


@dataclass(frozen=True)
class Part:
    """One file of one month. Without `day_type`, its day is only in its directory's name."""

    index: int
    days: tuple
    day_type: str | None = None
    text_columns: tuple = ()
    has_batch_directory: bool = False
    has_job_id: bool = False

    @property
    def month_index(self):
        return self.days[0].month_index

    @property
    def partitions(self):
        partitions = [("month", f"{self.days[0].month:02}")]
        partitions += [] if self.day_type else [("day", self.days[0].date.isoformat())]
        return partitions + [("_batch", "2")] * self.has_batch_directory

    @property
    def path(self):
        name = f"00000-tid-{self.index}-c000" if self.has_job_id else f"{self.index:05}"
        return "/".join([*map("=".join, self.partitions), f"part-{name}.parquet"])

    @property
    def row_count(self):
        return sum(rows.row_count for rows in self.days)

    @property
    def content(self):
        return encode_part(self)

    @property
    def id(self):
        partitions = json.dumps(sorted(self.partitions), separators=(",", ":"))
        return xxhash.xxh3_128_hexdigest(self.content + partitions.encode())

    def describe(self):
        fields = {name: getattr(self, name) for name in ("path", "row_count", "id")}
        return fields | {"days": list(map(astuple, self.days))}


@functools.cache
def generate_columns(rows):
    """Return the model's columns as numbers. `band` is an index of `BANDS`."""
    generator, size = np.random.default_rng([rows.seed, 1]), rows.row_count
    band, age = generator.integers(len(BANDS), size=size), generator.integers(18, 80, size=size)
    mileage = generator.integers(2, 31, size=size) * 1000.0
    exposure = generator.choice([0.5, 1.0], size=size)
    claims = generator.poisson(exposure * np.exp(-2.4 + 0.3 * band - 0.01 * age + 5e-5 * mileage))
    return {
        "band": band,
        "age": age,
        "mileage": mileage / 1000 if rows.defect == "thousands" else mileage,
        "exposure": exposure,
        "claims": claims * (rows.defect != "no_claims"),
    }


def create_table(rows, day_type):
    columns = dict(generate_columns(rows))
    band_indices = pa.array(columns["band"], pa.int8())
    columns["band"] = pa.DictionaryArray.from_arrays(band_indices, BANDS, ordered=True)
    numbers = range(rows.seed * 10**6, rows.seed * 10**6 + rows.row_count)
    prefix, last_digit = "0" * (rows.key_variant == "padded"), int(rows.key_variant == "decimal")
    columns["policy"] = [f"{prefix}{number}" for number in numbers]
    references = pa.array([f"1{number:021}{last_digit}" for number in numbers])
    columns["reference"] = references.cast(pa.decimal128(23, 0))
    if day_type:
        columns["day"] = pa.repeat(rows.date, rows.row_count).cast(DAY_TYPES[day_type])
    return pa.table(columns)


@functools.cache
def encode_part(part):
    table = pa.concat_tables([create_table(rows, part.day_type) for rows in part.days])
    for name in part.text_columns:
        table = table.drop_columns(name).append_column(name, table[name].cast(pa.string()))
    output = pa.BufferOutputStream()
    pq.write_table(table, output, compression=("zstd", "snappy")[part.index % 2])
    return output.getvalue().to_pybytes()


def list_initial_parts():
    """Two days each of October to December, so that `month` is an integer until `month=01`."""
    return [Part(index, (Rows(index, 9 + index // 2, 1 + index % 2),)) for index in range(6)]
