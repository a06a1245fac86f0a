"""Parquet files with the footers of other writers."""

import json

import pyarrow as pa
import pyarrow.parquet as pq

SPARK_LEGACY_METADATA = {
    "org.apache.spark.version": "3.5.1",
    "org.apache.spark.legacyDateTime": "",
    "org.apache.spark.legacyINT96": "",
}


def write_fastparquet_file(frame, path, partition_name=None):
    """Write pandas metadata without an Arrow schema, and leave out the column `partition_name`."""
    table = pa.Table.from_pandas(frame, preserve_index=False)
    document = {"columns": [], "partition_columns": []}
    for item in table.schema.pandas_metadata["columns"]:
        document["partition_columns" if item["name"] == partition_name else "columns"].append(item)
    table = table.select([item["name"] for item in document["columns"]])
    path.parent.mkdir(parents=True, exist_ok=True)
    with pq.ParquetWriter(path, table.schema, store_schema=False) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata(
            {"pandas": json.dumps(table.schema.pandas_metadata | document)}
        )
