"""Spark MLlib's GeneralizedLinearRegression in local mode, with standard errors."""

from harness import EXPOSURE, RESPONSE, read_job, time_runs
from pyspark import StorageLevel
from pyspark.ml.feature import OneHotEncoder, VectorAssembler
from pyspark.ml.regression import GeneralizedLinearRegression
from pyspark.sql import SparkSession, functions


def encode_factor(name, labels):
    """Return the codes with the reference last, which is the level that the encoder drops."""
    ordered = [*labels[1:], labels[0]]
    code = functions.array_position(functions.lit(ordered), functions.col(name)) - 1
    metadata = {"ml_attr": {"type": "nominal", "num_vals": len(labels)}}
    return code.cast("double").alias(name, metadata=metadata)


def load_data(job):
    session = SparkSession.active()
    session.catalog.clearCache()
    frame = session.read.parquet(*job.paths).select(
        *(encode_factor(name, labels) for name, labels in job.levels.items()),
        *job.covariates,
        RESPONSE,
        functions.log(EXPOSURE).alias("offset"),
    )
    vectors = [f"{name}_vector" for name in job.levels]
    frame = (
        OneHotEncoder(inputCols=list(job.levels), outputCols=vectors).fit(frame).transform(frame)
    )
    frame = VectorAssembler(inputCols=vectors + job.covariates, outputCol="features").transform(
        frame
    )
    frame = frame.select("features", RESPONSE, "offset")
    if job.settings["cache"]:
        frame.persist(StorageLevel.MEMORY_AND_DISK_DESER).count()
    return frame


def fit_model(job, frame):
    model = GeneralizedLinearRegression(
        family="poisson", labelCol=RESPONSE, offsetCol="offset", tol=job.settings["tol"]
    ).fit(frame)
    if len(model.summary.coefficientStandardErrors) != 1 + len(model.coefficients):
        raise AssertionError("Spark did not return one standard error for each coefficient")
    return [model.intercept, *model.coefficients], model.summary.numIterations


if __name__ == "__main__":
    job = read_job(tol=1e-1, cache=1, compress="false", memory="24g")
    options = {
        "spark.driver.memory": job.settings["memory"],
        "spark.driver.host": "127.0.0.1",
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.driver.extraJavaOptions": "-XX:+UseParallelGC",
        "spark.local.dir": ".",
        "spark.ui.enabled": "false",
        "spark.sql.files.maxPartitionBytes": "16m",
        "spark.sql.inMemoryColumnarStorage.compressed": job.settings["compress"],
    }
    builder = SparkSession.builder.master(f"local[{job.core_count}]").config(map=options)
    with builder.getOrCreate() as session:
        time_runs(job, session.version, load_data, fit_model)
