"""Damaged, swapped or outdated cache files on every node change no commit, refit or fit."""

import contextlib
import random
import subprocess

import pyarrow as pa
import pytest

from fewround.client.errors import CommitRefusedError
from fewround.cluster.formats import format_toml
from tests.coordinator.processes import get_worker_states
from tests.end_to_end.portfolio import FORMULA, assert_matches_pooled_fit, create_table, write_table
from tests.support.cluster import COMMAND, run_cluster, wait_until
from tests.support.fuzzing import scale_count

DURABLE_NAMES = ("store", ".")  # prefixes of the store, its revision and temporary files
ROW_COUNT = 50_000  # of a file whose columns the disk cache takes


def list_cache_files(cluster):
    directories = [cluster.get_node(name).state_directory for name in ("w0", "coordinator-1")]
    paths = sorted(path for directory in directories for path in directory.rglob("*"))
    return [path for path in paths if path.is_file() and not path.name.startswith(DURABLE_NAMES)]


def damage_files(paths, first_contents, generator):
    contents = {}
    for path in paths:
        with contextlib.suppress(FileNotFoundError):  # a running node has deleted it
            contents[path] = path.read_bytes()
    for path in generator.sample(list(contents), len(contents) // generator.choice([1, 2, 8])):
        content = contents[path]
        index = generator.randrange(len(content) + 1)
        siblings = [other for other in contents if other.parent == path.parent]
        replacements = [
            content[:index],
            content[:index].ljust(len(content), b"\0"),
            content[:index] + generator.randbytes(1) + content[index + 1 :],
            contents[generator.choice(siblings)],
            contents[generator.choice(list(contents))],
            first_contents.get(path, b""),
        ]
        with contextlib.suppress(FileNotFoundError):
            path.write_bytes(generator.choice(replacements))
    for path, content in contents.items():
        first_contents.setdefault(path, content)


@contextlib.contextmanager
def run_worker(cluster, cache_bytes):
    wait_until(lambda: get_worker_states(cluster)["w0"] != "ready")
    settings = cluster.create_worker_settings("w0", cache_bytes=cache_bytes, thread_count=1)
    (path := cluster.state_directory / "fuzzed.toml").write_bytes(format_toml(settings))
    with subprocess.Popen([*COMMAND, "worker", "--config", path]) as process:
        try:
            wait_until(lambda: get_worker_states(cluster)["w0"] == "ready")
            yield
        finally:
            process.kill()


def test_damaged_cache_files_change_no_answer(tmp_path):
    generator, first_contents, directory = random.Random(0), {}, tmp_path / "data/w0/claims"

    def deliver_file(row_count):
        table = create_table(row_count, seed=len(tables))
        identifiers = pa.array(range(len(tables) * ROW_COUNT, len(tables) * ROW_COUNT + row_count))
        tables.append(table.append_column("policy", identifiers))
        write_table(tables[-1], directory / f"{len(tables)}.parquet")

    tables = []
    for _ in range(2):
        deliver_file(ROW_COUNT)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        client = cluster.client
        fit = client.fit("claims", FORMULA, exposure="exposure")
        wait_until((cluster.get_node("w0").state_directory / "own-blocks.msgpack").exists)
        cluster.kill("w0")
        for _ in range(scale_count(2)):
            damage_files(list_cache_files(cluster), first_contents, generator)
            cluster.restart("coordinator-1")
            with run_worker(cluster, generator.choice([0, 10**6, 10**8])):
                retry = write_table(generator.choice(tables)[100:], directory / "retry.parquet")
                with pytest.raises(CommitRefusedError, match=r"retry\.parquet"):
                    client.commit_dataset("claims")
                retry.unlink()
                deliver_file(2000)
                fit = client.refit(fit, commit=True)
                fits = [fit, client.fit("claims", FORMULA, exposure="exposure")]
                damage_files(list_cache_files(cluster), first_contents, generator)
                fits += [client.fit("claims", FORMULA, exposure="exposure"), client.refit(fit)]
                for result in fits:
                    assert_matches_pooled_fit(result.document, pa.concat_tables(tables))
    names = {part for path in first_contents for part in path.parts}
    assert names >= {"hashes", "own-blocks.msgpack", "samples"}
