"""A dataset with a producer and registered models, on a running cluster."""

import json

import numpy as np
import pandas as pd

from fewround import DeliveryWriter, Fit
from tests.support.fits import fit_statsmodels

ROW_COUNT = 4000
TERMS = "C(area) + age"
FORMULA = f"claims ~ {TERMS}"


def create_rows(seed, row_count=ROW_COUNT, rate=0.6):
    generator = np.random.default_rng(seed)
    rows = pd.DataFrame(
        {
            "record": seed * 10**7 + np.arange(row_count),
            "area": generator.choice(list("ABC"), row_count),
            "age": generator.integers(18, 90, row_count),
            "exposure": generator.uniform(0.5, 1, row_count),
        }
    )
    effect = 0.2 * (rows.area == "B") - 0.005 * (rows.age - 50)
    return rows.assign(claims=generator.poisson(rate * rows.exposure * np.exp(effect)))


def assert_is_pooled_fit(fit, rows, terms=TERMS):
    expected = fit_statsmodels(rows, "poisson", terms)
    assert fit.result.row_count == len(rows)
    assert np.abs((fit.params - expected.params) / expected.bse).max() < 0.01
    assert fit.verify() == []


class Portfolio:
    """Model names begin with the dataset's, because the tests of a module share their cluster."""

    def __init__(self, cluster, directory, worker=None):
        self.cluster, self.client, self.dataset = cluster, cluster.client, directory.name
        self.root = cluster.data_root / (worker or cluster.worker_names[0]) / self.dataset
        self.directory, self.output_directory = directory, directory / "fits"
        self.rows = {}  # by subdirectory
        self.previous = None
        self.root.mkdir()
        self.client.create_dataset(self.dataset, 1, key="record")

    def get_name(self, model):
        return f"{self.dataset}.{model}"

    def create_model(self, model="a", formula=FORMULA, **settings):
        settings = {"exposure": "exposure", "max_rate_change": 0.2} | settings
        return self.client.create_model(self.get_name(model), self.dataset, formula, **settings)

    def deliver(self, name, rows=None, remove=(), file_count=1):
        """Return the path of a delivery that adds `rows`, and removes earlier deliveries' files.

        One file is in the directory `name`. Several have names that interleave the deliveries.
        """
        with DeliveryWriter(self.root, self.dataset, name, previous=self.previous) as writer:
            for other in remove:
                writer.remove_files(f"{other}/*")
                del self.rows[other]
            if rows is not None and file_count == 1:
                writer.write_table(rows.reset_index(drop=True), name)
            for index in range(file_count if file_count > 1 else 0):
                rows[index::file_count].to_parquet(path := self.directory / "part", index=False)
                writer.add_file(f"{index:03}-{name}.parquet", path)
        self.rows |= {} if rows is None else {name: rows}
        self.previous = name
        return writer.path

    def get_rows(self):
        return pd.concat(self.rows.values(), ignore_index=True)

    def list_words(self, *options, models=()):
        names = ["--models", *map(self.get_name, models)] if models else []
        return ["run", self.dataset, "--output-dir", self.output_directory, *options, *names]

    def run(self, *options, models=(), exit_code=0):
        """Return the results by model."""
        words = self.list_words(*options, models=models)
        results = self.cluster.run_json(*words, exit_code=exit_code)["results"]
        return {result["model"].rpartition(".")[2]: result for result in results}

    def run_delivery(self, name, rows=None, *options, remove=(), **settings):
        return self.run("--delivery", self.deliver(name, rows, remove), *options, **settings)

    def commit_delivery(self, name, rows=None, **settings):
        self.client.commit_dataset(self.dataset, delivery=self.deliver(name, rows, **settings))

    def get_path(self, delivery, model="a"):
        return self.output_directory / self.get_name(model) / f"{delivery}.json"

    def load_fit(self, delivery, model="a"):
        return Fit.load(self.get_path(delivery, model))

    def read_result(self, delivery, model="a"):
        return json.loads(self.client.download_model_result(self.get_name(model), delivery))

    def get_history(self, model="a"):
        """Return the status of each delivery, in the order of their commits."""
        results = self.client.list_model_results(self.get_name(model))
        return {result["delivery"]: result["status"] for result in reversed(results)}

    def get_published_delivery(self, model="a"):
        return self.client.get_model(self.get_name(model))["published"]["delivery"]
