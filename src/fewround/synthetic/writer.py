"""Writes a synthetic dataset below a data root, one subdirectory per worker."""

import functools
import multiprocessing
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from fewround.blocks.records import inspect_file
from fewround.files import TEMPORARY_NAME, write_atomically
from fewround.synthetic.generator import Population
from fewround.synthetic.layout import FilePlan, get_worker_name, plan_delivery, plan_files
from fewround.synthetic.portfolio import MAIN_FORMULA, REGION, TERRITORY_FORMULA
from fewround.synthetic.settings import Settings

SORT_COLUMNS = ("area", "age_band", "vehicle_brand")
MINIMUM_PROCESS_FILE_COUNT = 500
PROCESS_BATCH_SIZE = 16  # files per message to a process


class Truth(msgspec.Struct, frozen=True):
    """The content of DATASET.truth.json."""

    settings: Settings
    formula: str
    coefficients: dict[str, float]  # those that are not listed are 0


class WriteSummary(msgspec.Struct, frozen=True):
    """What a call wrote. The counts include replicas."""

    file_count: int
    row_count: int
    byte_count: int


def get_truth_path(data_root: Path, dataset: str) -> Path:
    return data_root / f"{dataset}.truth.json"


def get_model_path(data_root: Path, dataset: str) -> Path:
    return data_root / f"{dataset}.toml"


def get_list_path(data_root: Path, dataset: str, night: int) -> Path:
    return data_root / f"{dataset}.night-{night}.txt"


def write_dataset(
    data_root: Path, settings: Settings, worker_index: int | None = None, night: int = 0
) -> WriteSummary:
    """Write the missing files of every worker, or of `worker_index` alone.

    A `night` above 0 writes that night's delivery instead, which replaces the restated files,
    and lists its files with their hashes at `get_list_path`.
    Raises FileExistsError if `data_root` has a dataset of this name from other settings.
    """
    check_counts(settings, worker_index)
    population = Population(settings)
    claim_data_root(data_root, population, night)
    workers = range(settings.worker_count) if worker_index is None else [worker_index]
    for directory in (data_root / get_worker_name(x) / settings.dataset for x in workers):
        for path in directory.rglob(TEMPORARY_NAME.format("*")):  # of a run that was killed
            path.unlink(missing_ok=True)
    plans = plan_delivery(population, night) if night else plan_files(population)
    plans = [plan for plan in plans if worker_index in (None, *plan.holders)]
    write = functools.partial(write_copies, data_root, population, worker_index)
    with create_executor(len(plans)) as executor:
        counts = executor.map(write, plans, chunksize=PROCESS_BATCH_SIZE)
        summary = WriteSummary(*map(sum, zip((0, 0, 0), *counts, strict=True)))
        if night:
            format_entry = functools.partial(format_list_entry, data_root, settings, worker_index)
            lines = executor.map(format_entry, plans, chunksize=PROCESS_BATCH_SIZE)
            publish_file(get_list_path(data_root, settings.dataset, night), "".join(lines).encode())
    return summary


def format_list_entry(
    data_root: Path, settings: Settings, worker_index: int | None, plan: FilePlan
) -> str:
    """Return the line of `--files` for a file that has been written."""
    worker = get_worker_name(plan.holders[0] if worker_index is None else worker_index)
    file = inspect_file(data_root / worker / settings.dataset, plan.path)
    return f"{file.block_id}  {plan.path}\n"


def create_executor(file_count: int) -> Executor:
    """Threads start at once, but many small files make them contend for the GIL."""
    size = pa.cpu_count() + 1  # a task that waits for fsync leaves its core idle
    if file_count < MINIMUM_PROCESS_FILE_COUNT:
        return ThreadPoolExecutor(size)
    return ProcessPoolExecutor(size, multiprocessing.get_context("spawn"))


def write_copies(
    data_root: Path, population: Population, worker_index: int | None, plan: FilePlan
) -> tuple[int, int, int]:
    """Write the copies of one file, and return their counts as in `WriteSummary`."""
    paths = [
        data_root / get_worker_name(holder) / population.settings.dataset / plan.path
        for holder in plan.holders
        if worker_index in (None, holder)
    ]
    paths = [path for path in paths if plan.claim_version or not path.exists()]
    content = encode_file(population, plan) if paths else b""
    for path in paths:
        publish_file(path, content)
    return len(paths), len(paths) * plan.row_count, len(paths) * len(content)


def check_counts(settings: Settings, worker_index: int | None) -> None:
    workers = f"the worker count ({settings.worker_count})"
    if settings.replica_count > settings.worker_count:
        raise ValueError(f"The replica count ({settings.replica_count}) exceeds {workers}.")
    if settings.row_count < settings.worker_count:
        raise ValueError(f"The row count ({settings.row_count}) is less than {workers}.")
    if worker_index is not None and not 0 <= worker_index < settings.worker_count:
        raise ValueError(f"The worker index ({worker_index}) must be from 0 to below {workers}.")


def claim_data_root(data_root: Path, population: Population, night: int) -> None:
    """Record the settings before any data, so that a later call recognizes its own files."""
    settings = population.settings
    truth_path = get_truth_path(data_root, settings.dataset)
    model_path = get_model_path(data_root, settings.dataset)
    formula = TERRITORY_FORMULA if settings.has_territory else MAIN_FORMULA
    truth = Truth(settings, formula, population.compute_coefficients())
    content = msgspec.json.format(msgspec.json.encode(truth)) + b"\n"
    model = f'formula = "{formula}"\nfamily = "poisson"\nexposure = "exposure"\n'.encode()
    if truth_path.exists() and truth_path.read_bytes() == content:
        if not model_path.exists():
            publish_file(model_path, model)
        return
    for path in (truth_path, model_path, *data_root.glob(f"*/{settings.dataset}")):
        if path.exists():
            raise FileExistsError(
                f"{path} exists and was not generated with these options. "
                "Repeat the original options, or use another data root or dataset name."
            )
    if night:
        raise FileNotFoundError(f"{truth_path} does not exist. Generate the first delivery first.")
    publish_file(truth_path, content)
    publish_file(model_path, model)


def encode_file(population: Population, plan: FilePlan) -> bytes:
    table = population.generate_rows(
        plan.first_row,
        plan.cohort_size or plan.row_count,
        regions=plan.regions,
        worker_index=plan.holders[0],
        claim_version=plan.claim_version,
        month=plan.month,
    ).slice(0, plan.row_count)
    if population.settings.layout == "hive":
        table = table.drop_columns(REGION.name)
    if population.settings.layout == "sorted":
        keys = pa.table({name: table[name].cast(pa.string()) for name in SORT_COLUMNS})
        table = table.take(pc.sort_indices(keys, [(name, "ascending") for name in SORT_COLUMNS]))
    stream = pa.BufferOutputStream()
    # Without the Arrow schema, readers get plain strings instead of dictionary arrays.
    pq.write_table(table, stream, compression="zstd", store_schema=False)
    return bytes(stream.getvalue())


def publish_file(path: Path, content: bytes) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    write_atomically(path, content)
