"""Deliveries by Spark's batch and streaming writers."""

import functools
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow.parquet as pq
from pyspark.sql import SparkSession, functions
from writers.dataset import generate_policies


@functools.cache
def get_session():
    options = {
        "spark.driver.host": "127.0.0.1",
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.local.dir": ".",
        "spark.log.level": "ERROR",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
    }
    return SparkSession.builder.master("local[2]").config(map=options).getOrCreate()


def load_policies(dataset, seed):
    """Return the rows of `seed` as an Arrow table and as a Spark frame."""
    table, path = generate_policies(seed), dataset.staging_directory / f"{seed}.parquet"
    pq.write_table(table, path)
    return table, get_session().read.parquet(str(path))


def append_frame(dataset, frame, file_count):
    """Return the paths of the new files."""
    earlier_files = dataset.list_files()
    frame.repartition(file_count).write.parquet(str(dataset.directory), "append")
    return sorted(dataset.list_files() - earlier_files)


def delete_files(paths):
    for path in paths:
        path.unlink()


def retry_spark_append(dataset, add_columns=lambda frame: frame):
    (first, first_frame), (second, second_frame) = (load_policies(dataset, x) for x in (1, 2))
    append_frame(dataset, add_columns(first_frame), 4)
    dataset.expect_commit("first night", [first])
    append_frame(dataset, add_columns(second_frame), 4)
    paths = append_frame(dataset, add_columns(second_frame), 3)
    dataset.expect_refusal("the append ran twice")
    dataset.expect_refusal("with the table's row count", "--expect-rows", 120_000)
    delete_files(paths)
    dataset.expect_commit("one attempt is deleted", [first, second])
    paths = append_frame(dataset, add_columns(second_frame), 5)
    dataset.expect_refusal("the append ran again after its commit")
    delete_files(paths[1:])
    dataset.expect_refusal("one part of it is left")


def retry_with_load_timestamp(dataset):
    dataset.declare_settings("--key", "policy_id")
    retry_spark_append(dataset, lambda x: x.withColumn("loaded_at", functions.current_timestamp()))


def compact_some_files(dataset):
    table, frame = load_policies(dataset, 1)
    inputs = append_frame(dataset, frame, 8)[2:5]
    dataset.expect_commit("eight parts", [table])
    outputs = append_frame(dataset, get_session().read.parquet(*map(str, inputs)), 2)
    dataset.expect_refusal("three are compacted into two")
    hidden = outputs[1].rename(dataset.staging_directory / "output.parquet")
    dataset.expect_refusal("only one output has arrived")
    delete_files(inputs)
    dataset.expect_refusal("and the inputs are deleted")
    hidden.rename(outputs[1])
    statement = "--expect-rows", len(table), *(f"--remove={path.name}" for path in inputs)
    dataset.expect_commit("both outputs have arrived", [table], *statement)


def commit_during_spark_job(dataset):
    """With version 2 of the output committer, each task publishes its file when it ends."""
    (first, first_frame), (second, frame) = (load_policies(dataset, seed) for seed in (1, 2))
    file_count = len(append_frame(dataset, first_frame, 2))
    dataset.expect_commit("first night", [first])
    milliseconds = "bigint(if(policy_id = 20000000, 8000, 0))"
    slow = f"policy_id != 20000000 OR reflect('java.lang.Thread', 'sleep', {milliseconds}) != ''"
    rows = frame.repartition(2).localCheckpoint().where(slow)
    writer = rows.write.option("mapreduce.fileoutputcommitter.algorithm.version", 2)
    with ThreadPoolExecutor() as executor:
        job = executor.submit(writer.parquet, str(dataset.directory), "append")
        while len(list(dataset.directory.glob("*.parquet"))) == file_count and not job.done():
            time.sleep(0.05)
        dataset.expect_refusal("one of two tasks has ended")
        job.result()
    dataset.expect_commit("the job has ended", [first, second])


def stream_with_spark(dataset):
    """A reader must take the files that `_spark_metadata` lists, and no failed batch's."""
    _, frame = load_policies(dataset, 1)
    stream = get_session().readStream.schema(frame.schema).parquet(str(dataset.staging_directory))
    writer = stream.writeStream.option("checkpointLocation", f"checkpoint-{dataset.name}")
    writer.trigger(availableNow=True).start(str(dataset.directory), "parquet").awaitTermination()
    dataset.expect_refusal("the output of a stream")
    rows = get_session().read.parquet(str(dataset.directory)).localCheckpoint()
    shutil.rmtree(dataset.directory)
    append_frame(dataset, rows, 2)
    dataset.expect_commit("an export of its rows", [generate_policies(1)])


SCENARIOS = [
    retry_spark_append,
    retry_with_load_timestamp,
    compact_some_files,
    commit_during_spark_job,
    stream_with_spark,
]
