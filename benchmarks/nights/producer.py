"""The Spark job of nights/spark.py. It maintains a table that is partitioned by month and channel.

Each line of standard input is a JSON list of a method's name and its arguments. The reply is a
line with the table's row count, as Spark reads it back.
"""

import json
import shutil
import sys
from pathlib import Path

from pyspark.sql import SparkSession, functions

RATE = """0.25 * exposure * exp(0.1 * ascii(region) - 6.7 - 0.2 * int(is_garaged)
    + 0.5 * int(driver_age <= 25) + 0.2 * int(channel = 'web/app')
    + 0.1 * ln(vehicle_value / 2e4))"""


class Producer:
    def __init__(self, session, table_directory):
        self.session = session
        self.table_directory = table_directory
        self.next_policy_id = 0

    def append_rows(self, month, row_count, new_brand=None):
        """Rows with `new_brand` have no claims."""
        seed = self.next_policy_id
        self.next_policy_id += row_count
        brands = f"array('Citroën', 'Ford', 'Škoda', 'other')[int(4 * rand({seed + 1}))]"
        rows = self.session.range(seed, seed + row_count, numPartitions=2).selectExpr(
            "id AS policy_id",
            f"'{month}' AS month",
            f"if(rand({seed + 3}) < 0.3, 'web/app', 'agent') AS channel",
            f"chr(65 + int(6 * pow(rand({seed + 5}), 0.7))) AS region",
            f"{repr(new_brand) if new_brand else brands} AS brand",
            f"smallint(18 + 70 * rand({seed + 7})) AS driver_age",
            f"cast(2e4 * exp(randn({seed + 9}) / 2) AS decimal(12, 2)) AS vehicle_value",
            f"cast(0.05 + 0.95 * rand({seed + 11}) AS decimal(5, 4)) AS exposure",
            f"rand({seed + 13}) < 0.4 AS is_garaged",
            f"date_sub(date('{month}-01'), int(3000 * rand({seed + 15}))) AS inception_date",
            f"timestamp('{month}-01 02:00:00') AS loaded_at",
            "named_struct('source', 'ledger', 'tags', array(id)) AS lineage",
            f"rand({seed + 17}) AS draw",
        )
        count = f"int(draw > exp(-{RATE})) + int(draw > exp(-{RATE}) * (1 + {RATE}))"
        rows = rows.withColumn("claim_count", functions.expr("0" if new_brand else count))
        self.write_rows(rows.drop("draw"), "append")

    def add_late_claims(self, month, seed):
        count = f"claim_count + int(pmod(hash(policy_id, {seed}), 100) = 0 AND brand != 'Tesla')"
        rows = self.read_month(month).withColumn("claim_count", functions.expr(count))
        self.write_rows(rows, "overwrite")

    def compact_month(self, month):
        self.write_rows(self.read_month(month).coalesce(1), "overwrite")

    def drop_month(self, month):
        shutil.rmtree(self.table_directory / f"month={month}")

    def read_table(self):
        return self.session.read.parquet(str(self.table_directory))

    def read_month(self, month):
        return self.read_table().where(f"month = '{month}'").localCheckpoint()

    def write_rows(self, rows, mode):
        rows.write.partitionBy("month", "channel").parquet(str(self.table_directory), mode)


def main():
    options = {
        "spark.driver.host": "127.0.0.1",
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.local.dir": ".",
        "spark.log.level": "ERROR",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.sql.sources.partitionOverwriteMode": "dynamic",
        "spark.sql.sources.partitionColumnTypeInference.enabled": "false",
    }
    session = SparkSession.builder.master("local[2]").config(map=options).getOrCreate()
    producer = Producer(session, Path(sys.argv[1]))
    for line in sys.stdin:
        name, *arguments = json.loads(line)
        getattr(producer, name)(*arguments)
        print(producer.read_table().count(), flush=True)


if __name__ == "__main__":
    main()
