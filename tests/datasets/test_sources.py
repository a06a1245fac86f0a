"""One change gives one snapshot or one refusal, from every source, alone and in a backlog."""

import io
import random
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from fewround.coordinator.commits.transaction import commit_dataset
from fewround.coordinator.errors import ApiError
from fewround.coordinator.history.expiry import vacuum_dataset
from fewround.coordinator.history.reverts import create_revert
from fewround.protocol.api import CommitRequest, DatasetCreation
from fewround.protocol.deliveries import Addition, Delivery
from fewround.protocol.delivery_files import decode_delivery, encode_delivery
from fewround.protocol.history import RevertRequest, VacuumRequest
from tests.support.commits import create_inventories
from tests.support.stores import create_file

DELIVERY_SOURCES = ["ids", "writer ids", "globs", "globs in a file", "full list"]
SOURCES = [*DELIVERY_SOURCES, "whole --files", "incremental --files", "scan"]
SEEDS = range(12)


class Night(NamedTuple):
    """The producer's files before and after a night. `globs` match those that leave."""

    index: int
    before: set
    after: set
    globs: tuple
    prefix: str  # of each stated path and glob
    row_count: int | None = None


def count_rows(files):
    return sum(file.row_count for file in files)


def create_nights(seed, night_count=5):
    """Each night restates a month under the same or a new name, and may add or drop another."""
    generator, files, nights = random.Random(seed), set(), []
    for index in range(night_count):
        months = sorted({file.path.partition("/")[0] for file in files})
        changed = generator.sample(months, min(len(months), generator.randint(1, 2)))
        written = changed[:1] + [f"month={index}{x}" for x in range(1 if index else 3)]
        name = generator.choice(["part", f"part-{index}"])
        after = {file for file in files if file.path.partition("/")[0] not in changed} | {
            create_file(f"{month}/{name}", f"{month}/{index}", generator.randint(1, 1000))
            for month in written
        }
        globs = tuple(f"{month}/*" for month in changed)
        nights.append(Night(index, files, after, globs, generator.choice(["", "./"])))
        files = after
    return nights


def create_request(dataset, source, night):
    added, prefix = night.after - night.before, night.prefix
    globs = tuple(prefix + glob for glob in night.globs)
    names = {"name": f"n{night.index}", "previous": f"n{night.index - 1}" if night.index else None}
    listed = night.after if source in ("full list", "whole --files") else added
    if source not in DELIVERY_SOURCES:
        request = CommitRequest(**names, expect_rows=night.row_count)
        if source == "scan":
            return replace(
                request, remove=globs, expect_rows=night.row_count or count_rows(night.after)
            )
        files = {prefix + file.path: file.block_id for file in listed}
        is_whole = source == "whole --files"
        return replace(
            request, files=files, incremental=not is_whole, remove=() if is_whole else globs
        )
    delivery = Delivery(
        dataset=dataset,
        **names,
        row_count=night.row_count,
        is_full_list=source == "full list",
        additions=tuple(Addition(file.block_id, prefix + file.path) for file in listed),
        removals=tuple(x.block_id for x in night.before - night.after if source.endswith("ids")),
        remove_globs=globs if source.startswith("globs") else (),
        replaced_globs=globs if source == "writer ids" else (),
    )
    if source == "globs in a file":
        delivery = decode_delivery(io.BytesIO(b"".join(encode_delivery(delivery))), "file")
    return CommitRequest(deliveries=(delivery,))


class Consumer:
    """A dataset that gets its nights from `source`. Its worker retains every replaced file."""

    def __init__(self, dataset, repository, name, source):
        self.run, self.repository, self.name, self.source = dataset.run, repository, name, source
        self.run(repository.create_dataset(DatasetCreation(name=name, worker_count=1)))
        self.files, self.known_files = set(), set()

    def commit_request(self, request):
        """Return the code of the refusal, or the files of the snapshot."""
        retained = [
            replace(file, path=f"_retained/{file.block_id}", is_live=False)
            for file in self.known_files - self.files
        ]
        inventories = create_inventories(
            {"a": sorted([*self.files, *retained], key=lambda x: x.path)}
        )
        self.outcome = self.run(commit_dataset(self.repository, self.name, request, inventories))
        return self.outcome.obstacles[0].code if self.outcome.obstacles else self.list_files()

    def list_files(self):
        latest = self.repository.datasets[self.name].latest_snapshot
        snapshot = self.run(self.repository.load_snapshot(self.name, latest))
        files = {(file.block_id, file.path): file for file in self.known_files}
        return {files[block.id, block.path] for block in snapshot.blocks}

    def commit_nights(self, *nights, **options):
        self.files = nights[-1].after
        self.known_files.update(*(night.after for night in nights))
        requests = [create_request(self.name, self.source, night) for night in nights]
        deliveries = tuple(item for request in requests for item in request.deliveries)
        return self.commit_request(replace(requests[-1], deliveries=deliveries, **options))

    def create_revert(self, delivery, **options):
        request = RevertRequest(delivery=delivery, **options)
        return self.run(create_revert(self.repository, self.name, request))


@pytest.fixture
def create_consumer(dataset):
    repository = dataset.open_repository()

    def create_with_nights(source, nights):
        consumer = Consumer(dataset, repository, f"d{len(repository.datasets)}", source)
        for night in nights:
            assert consumer.commit_nights(night) == night.after, consumer.outcome
        return consumer

    return create_with_nights


@pytest.mark.parametrize("source", SOURCES)
def test_every_source_gives_the_stated_files_or_the_same_refusal(create_consumer, source):
    for seed in SEEDS:
        *earlier, night, following = create_nights(seed)
        consumer = create_consumer(source, earlier)
        faults = {"unexpected_row_count": night._replace(row_count=count_rows(night.after) + 1)}
        if "globs" in source or source == "incremental --files":
            misspelled = tuple(glob.removesuffix("*") for glob in night.globs)
            faults["invalid_change"] = night._replace(globs=misspelled)
        for code, faulty in faults.items():
            assert consumer.commit_nights(faulty) == code, seed
            if source in DELIVERY_SOURCES[:-1]:  # a later full list does not depend on it
                assert consumer.commit_nights(faulty, following) == code, seed
        assert consumer.list_files() == night.before
        if source in DELIVERY_SOURCES:
            counted = night._replace(row_count=count_rows(night.after))
            assert consumer.commit_nights(counted, following) == following.after, seed
        else:
            assert consumer.commit_nights(night) == night.after, seed


@pytest.mark.parametrize("source", SOURCES[:-1])
def test_producer_that_ignores_a_revert_gets_the_right_rows_or_a_remedy(create_consumer, source):
    """The right rows are the reverted snapshot's, except for the months that the night changes."""
    for seed in SEEDS:
        *earlier, bad, night = create_nights(seed)
        consumer = create_consumer(source, [*earlier, bad])
        assert consumer.commit_request(consumer.create_revert(f"n{bad.index}")) == bad.before
        months = tuple(glob.removesuffix("*") for glob in night.globs)
        expected = {file for file in bad.before if not file.path.startswith(months)}
        expected |= night.after - night.before
        result = consumer.commit_nights(night)
        parent = consumer.outcome.snapshot
        if source in ("full list", "whole --files"):
            has_bad_files = not night.after.isdisjoint(bad.after - bad.before)
            assert result == ("out_of_order" if has_bad_files else night.after), seed
            assert not has_bad_files or consumer.commit_nights(night, parent=parent) == night.after
            continue
        if result == "invalid_change":
            contested = consumer.outcome.obstacles[0].paths
            assert contested and set(contested) <= {x.path for x in bad.before - bad.after}, seed
            replaced = tuple(path for path in contested if path.startswith(months))
            options = {"remove": replaced} if replaced else {}
            result = consumer.commit_nights(night, parent=parent, **options)
        assert result == expected, (seed, consumer.outcome.obstacles)


def test_revert_that_was_undone_is_no_repetition(create_consumer):
    first, bad = create_nights(0, 2)
    consumer = create_consumer("ids", [first, bad])
    for name in ("n1", "n1", "revert-n1"):
        consumer.commit_request(consumer.create_revert(name))
    with pytest.raises(ApiError, match="--name"):
        consumer.create_revert("n1")
    assert consumer.commit_request(consumer.create_revert("n1", name="again")) == first.after


def test_waiting_revert_restores_no_expired_file(create_consumer):
    consumer = create_consumer("ids", nights := create_nights(0, 2))
    request = consumer.create_revert("n1")
    consumer.run(vacuum_dataset(consumer.repository, consumer.name, VacuumRequest(keep=1)))
    with pytest.raises(ApiError, match="has expired"):
        consumer.commit_request(request)
    assert consumer.list_files() == nights[1].after


def test_delivery_cannot_take_the_name_of_a_snapshot(create_consumer):
    first, second = create_nights(0, 2)
    consumer = create_consumer("scan", [first])
    assert consumer.commit_nights(second, name=consumer.outcome.snapshot) == "conflicting_delivery"
