"""Commits as text: the files of each worker, a request, and the snapshot or the refusal.

The files in scenarios/ have one statement on each line, and `# TITLE` begins a scenario:

    create replicas=2 local      creates the dataset; it is otherwise created by the first commit
    a: x y=2 | b: x              sets the workers' files; a worker that is left out is silent
    delivery mon +y=2 -y rows=2  defines a delivery; `NAME/I/N` is part I of N
    commit OPTIONS => RESULT     RESULT is the snapshot's files, `unchanged`, or `CODE: PATHS`
    revert mon => RESULT         commits the revert of a delivery
    retire a                     also `member a`, for a member that a job's scan has found

A file is `PATH[=VERSION][:ROWS]` with one row by default, or `PATH<FILE` if it has the bytes of
FILE, or `PATH<FILE@START-STOP` if it is a piece of it. `!PATH` is unreadable, `~PATH` is a writer's
temporary path, and `stalled` is a scan without progress. `--files` takes paths, or `#FILE` for a
path with its hash.
"""

import argparse
import asyncio
import re
import shlex
from pathlib import Path

import pytest
from msgspec.structs import replace

from fewround.coordinator.commits.transaction import commit_dataset
from fewround.coordinator.history.reverts import create_revert
from fewround.coordinator.inventories.replica_cache import ReplicaCache
from fewround.protocol.api import CommitRequest, DatasetCreation
from fewround.protocol.datasets import FileProblem
from fewround.protocol.deliveries import RETAINED_DIRECTORY, Addition, Delivery
from fewround.protocol.history import RevertRequest
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.commits import STALLED, create_inventories
from tests.support.stores import create_file, create_piece

SCENARIOS = {
    f"{path.stem}: {title}": lines
    for path in sorted(Path(__file__).with_name("scenarios").glob("*.txt"))
    for title, *lines in map(str.splitlines, re.split(r"(?m)^# ", path.read_text())[1:])
}
OPTIONS = argparse.ArgumentParser()
OPTIONS.add_argument("--expect-rows", type=int)
OPTIONS.add_argument("--files", nargs="*")
for option in ("--remove", "--reinstate", "--delivery"):
    OPTIONS.add_argument(option, nargs="+", default=())
for option in ("--name", "--previous", "--parent", "--idempotency-key"):
    OPTIONS.add_argument(option)
for option in ("--incremental", "--dry-run"):
    OPTIONS.add_argument(option, action="store_true")


def parse_file(text):
    if text[0] in "!~":
        return text[1:] if text[0] == "~" else FileProblem(text[1:], "The footer is missing.")
    path, _, source = text.partition("<")
    source, _, rows = (source or text).partition("@")
    content, _, row_count = source.partition(":")
    file = create_file(re.split("[=:]", path)[0], content, int(row_count or 1))
    if rows:
        return create_piece(file.path, file, *map(int, rows.split("-")))
    return replace(file, is_live=False) if path.startswith(RETAINED_DIRECTORY) else file


def parse_entry(text):
    """Return the name and the hash of an entry of --files. `a/:x` stands for `a:x`."""
    worker, _, text = text.rpartition("/:")
    is_hashed = (worker + text).startswith("#")
    file, worker = parse_file(text.lstrip("#")), worker.lstrip("#")
    return f"{worker}:{file.path}" if worker else file.path, file.block_id if is_hashed else None


class Scenario:
    def __init__(self, store, has_one_leader):
        self.store, self.has_one_leader = store, has_one_leader
        self.repository, self.cache = None, ReplicaCache()
        self.disks, self.deliveries = {}, {}

    async def run_line(self, line):
        if not (self.repository and self.has_one_leader):
            self.repository, self.cache = await Repository.open(self.store), ReplicaCache()
        command, _, expected = line.partition(" => ")
        verb, *words = shlex.split(command)
        if verb.endswith(":"):
            disks = (text.strip().partition(":") for text in line.split("|"))
            self.disks = {
                name: STALLED if files == " stalled" else list(map(parse_file, files.split()))
                for name, _, files in disks
            }
        elif verb == "create":
            await self.create_dataset(*words)
        elif verb == "delivery":
            self.define_delivery(*words)
        elif verb == "revert":
            revert = await create_revert(
                self.repository, "claims", RevertRequest(delivery=words[0])
            )
            await self.check_commit(revert, expected.split())
        elif verb == "retire":
            await self.repository.retire_worker("claims", *words)
        elif verb == "member":
            await self.repository.add_members("claims", set(words), is_new=True)
        else:
            assert verb == "commit"
            if not self.repository.datasets:
                await self.create_dataset()
            await self.check_commit(self.parse_request(words), expected.split())

    async def create_dataset(self, *words):
        settings = dict(word.partition("=")[::2] for word in words)
        replica_count = int(settings.get("replicas", 1))
        creation = DatasetCreation(
            name="claims",
            worker_count=int(settings.get("workers", replica_count)),
            replica_count=replica_count,
            worker_local_paths="local" in settings,
            require_deliveries="require" in settings,
        )
        await self.repository.create_dataset(creation)

    def define_delivery(self, label, *words):
        name, *part = label.split("/")
        fields = dict(word.partition("=")[::2] for word in words if word[0] not in "+-")
        added, removed = ([parse_file(w[1:]) for w in words if w[0] == sign] for sign in "+-")
        copies = map(parse_file, fields.get("copies", "").split())
        self.deliveries[label] = Delivery(
            dataset=fields.get("dataset", "claims"),
            name=fields.get("name", name) or None,
            previous=fields.get("previous"),
            parent=self.find_snapshot(fields.get("parent")),
            row_count=int(fields["rows"]) if "rows" in fields else None,
            is_full_list="full" in fields,
            lacks_end_line="unended" in fields,
            additions=tuple(Addition(file.block_id, file.path) for file in added),
            removals=tuple(file.block_id for file in removed),
            removed_copies=tuple(Addition(file.block_id, file.path) for file in copies),
            remove_globs=tuple(fields.get("glob", "").split()),
            optional_globs=tuple(fields.get("optional", "").split()),
            replaced_globs=tuple(fields.get("replaced", "").split()),
            reinstate=tuple(fields.get("reinstate", "").split()),
            reverts=self.find_snapshot(fields.get("reverts")),
            **dict(zip(("part_index", "part_count"), map(int, part), strict=False)),
        )

    def find_snapshot(self, text):
        """Return the id of the snapshot whose index is `text`."""
        if text in (None, "none"):
            return text
        return list(self.repository.datasets["claims"].snapshots)[int(text)]

    def parse_request(self, words):
        options = vars(OPTIONS.parse_args(words))
        options["deliveries"] = tuple(map(self.deliveries.__getitem__, options.pop("delivery")))
        options["parent"] = self.find_snapshot(options["parent"])
        if options["files"] is not None:
            options["files"] = dict(map(parse_entry, options["files"]))
        return CommitRequest(**{k: tuple(v) if type(v) is list else v for k, v in options.items()})

    async def run_commit(self, request):
        inventories = create_inventories(self.disks)
        return await commit_dataset(
            self.repository, "claims", request, inventories, None, self.cache
        )

    async def check_commit(self, request, expected):
        before = self.repository.datasets["claims"]
        outcome = await self.run_commit(request)
        after = self.repository.datasets["claims"]
        if outcome.status in ("refused", "dry_run"):
            assert replace(after, members=before.members) == before
        if expected[0].endswith(":"):
            assert [f"{item.code}:" for item in outcome.obstacles][:1] == expected[:1], outcome
            assert (
                sorted({path for item in outcome.obstacles for path in item.paths}) == expected[1:]
            )
            if expected[0] == "ambiguous_changes:":
                await self.check_proposal(request)
        elif expected[0] in ("unchanged", "dry_run"):
            assert (outcome.status, after.latest_snapshot) == (expected[0], before.latest_snapshot)
            assert outcome.snapshot == self.find_snapshot((expected[1:] or [-1])[0])
        else:
            assert outcome.status == "committed", outcome
            snapshot = await self.repository.load_snapshot("claims", after.latest_snapshot)
            files = map(parse_file, expected if expected != ["nothing"] else ())
            assert [(block.path, block.id, block.row_count) for block in snapshot.blocks] == sorted(
                (file.path, file.block_id, file.row_count) for file in files
            )

    async def check_proposal(self, request):
        """The remedy of `ambiguous_changes` must work, if the stated count is left to the user."""
        proposal = (await self.run_commit(replace(request, dry_run=True))).proposal
        deliveries = (replace(proposal, row_count=None),)
        outcome = await self.run_commit(CommitRequest(deliveries=deliveries, dry_run=True))
        assert outcome.status == "dry_run", outcome.obstacles


@pytest.mark.parametrize("has_one_leader", [True, False], ids=["one leader", "new leaders"])
@pytest.mark.parametrize("title", SCENARIOS)
def test_scenario(tmp_path, title, has_one_leader):
    async def run_scenario():
        scenario = Scenario(SqliteStore(tmp_path), has_one_leader)
        await scenario.store.acquire_leadership("test")
        try:
            for line in filter(None, SCENARIOS[title]):
                print(line)
                await scenario.run_line(line)
        finally:
            await scenario.store.close()

    asyncio.run(run_scenario())
