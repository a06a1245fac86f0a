"""Ten nights of freMTPL2freq run from a Delta table and from an Iceberg table in MinIO."""

import json
import re

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import statsmodels.api as sm
from deltalake import DeltaTable, write_deltalake
from formulaic import model_matrix

from fewround import Fit
from tests.support.fremtpl import DATA_PATH, MISSING_MESSAGE
from tests.support.table_writers import (
    DeltaEditor,
    add_position_deletes,
    list_data_files,
    read_delta_rows,
)

FORMULA = "ClaimNb ~ C(Area) + VehAge + DrivAge + BonusMalus + C(VehGas) + log(Density)"
NIGHTS = (
    *("append", "append", "mark_deletes", "append", "rewrite_deletes"),
    *("mark_deletes", "compact", "rename", "append", "mark_deletes"),
)

pytestmark = pytest.mark.skipif(not DATA_PATH.exists(), reason=MISSING_MESSAGE)


def select_positions(row_count, night):
    """Each night's positions include those of the earlier nights."""
    return np.flatnonzero(np.arange(row_count) % 500 < night)


class DeltaProducer:
    def __init__(self, store, catalog, name, rows):
        uri, options = f"s3://lake/{name}", store.delta_options
        features = {"delta.enableDeletionVectors": "true", "delta.columnMapping.mode": "name"}
        write_deltalake(
            uri, rows, partition_by=["VehGas"], configuration=features, storage_options=options
        )
        self._editor = DeltaEditor(store, uri, DeltaTable(uri, storage_options=options))
        self._table, self.options = self._editor.table, ("--location", uri)

    def append(self, rows):
        write_deltalake(self._table, rows, mode="append")

    def mark_deletes(self, night):
        for action in self._editor.list_live_actions()[:3]:
            row_count = json.loads(action["stats"])["numRecords"]
            self._editor.delete_rows(action, select_positions(row_count, night))

    def rewrite_deletes(self):
        self._table.delete('"DrivAge" = 33')

    def compact(self):
        write_deltalake(self._table, self.read_rows(), mode="overwrite")

    def rename(self, old, new):
        self._editor.rename_columns({old: new})

    def get_version(self):
        return self._table.version()

    def read_rows(self):
        return read_delta_rows(self._table)


class IcebergProducer:
    def __init__(self, store, catalog, name, rows):
        self._store, self.options = store, ("--iceberg", f"lake:motor.{name}")
        self._table = catalog.create_table(f"motor.{name}", rows.schema)
        self._table.update_spec().add_identity("VehGas").commit()
        self.append(rows)

    def append(self, rows):
        self._table.append(rows)

    def mark_deletes(self, night):
        for file in list_data_files(self._table)[:3]:
            positions = {file: select_positions(file.record_count, night)}
            add_position_deletes(self._store, self._table, positions)

    def rewrite_deletes(self):
        self._table.delete("DrivAge = 33")

    def compact(self):
        self._table.overwrite(self.read_rows())

    def rename(self, old, new):
        self._table.update_schema().rename_column(old, new).commit()

    def get_version(self):
        return "main"

    def read_rows(self):
        return self._table.scan().to_arrow()


def measure_drift(fit, rows, formula):
    frame = rows.to_pandas()
    response, matrix = model_matrix(formula, frame)
    model = sm.GLM(response.ClaimNb, matrix, sm.families.Poisson(), exposure=frame.Exposure)
    expected = model.fit(fit.params[matrix.columns], method="newton", tol=1e-10)
    assert fit.document["row_count"] == len(frame) and expected.mle_retvals["converged"]
    return ((fit.params - expected.params).abs() / expected.bse).max(skipna=False)


@pytest.mark.parametrize("producer_type", [DeltaProducer, IcebergProducer])
def test_each_night_matches_statsmodels(cluster, store, catalog, name, tmp_path, producer_type):
    rows = pq.read_table(DATA_PATH).replace_schema_metadata()
    fields = (x.with_type(pa.string()) if x.type == pa.large_string() else x for x in rows.schema)
    rows = rows.cast(pa.schema(fields)).take(np.random.default_rng(0).permutation(len(rows)))
    batches = [rows[start : start + 15_000] for start in range(0, 45_000, 15_000)]
    producer, formula = producer_type(store, catalog, name, rows[45_000:]), FORMULA
    cluster.run_command("dataset", "create", name, *producer.options, "--key", "IDpol")
    model_options = "--exposure", "Exposure", "--formula"
    cluster.run_command("model", "create", name, "--dataset", name, *model_options, formula)
    for night, change in enumerate(NIGHTS):
        if change == "append" and night:
            producer.append(batches.pop())
        elif change == "mark_deletes":
            producer.mark_deletes(night)
        elif change == "rename":
            producer.rename("BonusMalus", "Bonus")
            batches = [batch.rename_columns({"BonusMalus": "Bonus"}) for batch in batches]
            formula = formula.replace("BonusMalus", "Bonus")
            cluster.run_command("model", "update", name, *model_options, formula)
        elif night:
            getattr(producer, change)()
        options = "--name", f"night-{night}", "--table-version", producer.get_version()
        if change == "rename":  # the published model cannot be compared on the new columns
            output = cluster.run_command("run", name, *options, exit_code=3).stderr
            cluster.run_command("model", "accept", re.search(r"\(job (\w+)\)", output)[1])
        cluster.run_command("run", name, *options, "--output-dir", tmp_path)
        fit = Fit.load(tmp_path / name / f"night-{night}.json")
        assert measure_drift(fit, producer.read_rows(), formula) < 0.01, change
