"""A producer that writes named deliveries into one worker's directory of a running cluster."""

import numpy as np
import pyarrow as pa

from fewround import DeliveryWriter

FORMULA = "claims ~ age"
MONTH_ROW_COUNT = 2_000


def create_month(seed):
    generator = np.random.default_rng(list(seed.encode()))
    age = generator.uniform(0, 1, MONTH_ROW_COUNT)
    return pa.table({"age": age, "claims": generator.poisson(np.exp(age))})


class Producer:
    def __init__(self, cluster, dataset):
        self.client, self.dataset, self.previous = cluster.client, dataset, None
        self.directory = cluster.data_root / cluster.worker_names[0] / dataset
        self.client.create_dataset(dataset, 1)

    def write_delivery(self, name, *months, **options):
        """Add or restate `months`, and return the path of the delivery file."""
        with DeliveryWriter(
            self.directory, self.dataset, name, previous=self.previous, **options
        ) as writer:
            for month in months:
                writer.remove_files(f"month={month}/*", missing_ok=True)
                writer.write_table(create_month(f"{name}/{month}"), f"month={month}")
        self.previous = name
        return writer.path

    def commit_delivery(self, name, *months, **options):
        """Return the id of the snapshot."""
        path = self.write_delivery(name, *months, **options)
        return self.client.commit_dataset(self.dataset, delivery=path)["snapshot"]

    def list_block_ids(self, snapshot=None):
        return {file["id"] for file in self.client.list_files(self.dataset, snapshot)["files"]}

    def list_retained_names(self):
        """Return the delivery that has replaced each retained file."""
        return sorted(path.parts[-3] for path in self.directory.glob("_retained/**/*.parquet"))
