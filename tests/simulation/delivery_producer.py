"""A producer's sequence of states, the statements of its changes, and its workers' disks."""

from typing import NamedTuple

from msgspec.structs import replace

from fewround.protocol.deliveries import RETAINED_DIRECTORY, Addition, Delivery
from tests.simulation.delivery_disks import DATASET, TEMPORARY_DIRECTORY, Content

CHANGE_KINDS = ("append", "correction", "rewrite", "window", "rollback", "rename", "nothing")
STRAY_NUMBER = 1000  # of the first content that no delivery has


class File(NamedTuple):
    path: str
    content: Content
    holders: tuple


def list_blocks(files):
    return sorted((file.path, file.content.block_id, file.content.row_count) for file in files)


def count_rows(files):
    return sum(file.content.row_count for file in files)


def format_name(index):
    return f"night-{index}"


class Producer:
    """`states[n]` has the files after delivery n. State 0 is empty.

    Most files have the same row count, so that no count identifies a state. With worker-local
    paths, each group of `replica_count` workers is a shard, and the shards use the same paths.
    """

    def __init__(self, generator, kinds=CHANGE_KINDS):
        self.generator, self.kinds = generator, kinds
        self.replica_count = generator.randint(1, 2)
        self.has_local_paths = generator.random() < 0.3
        self.workers = [f"w{n}" for n in range(self.replica_count * generator.randint(1, 3))]
        self.row_counts = generator.choice([[10], [10], [2, 10, 20]])
        self.states, self.changes, self.deliveries = [[]], [None], [None]
        self.content_count = 0

    def create_content(self):
        self.content_count += 1
        return Content(self.content_count, self.generator.choice(self.row_counts))

    def create_file(self, files, index):
        """Return a file of delivery `index`, at a path that its holders do not use in `files`."""
        holders = tuple(sorted(self.generator.sample(self.workers, self.replica_count)))
        if self.has_local_paths:
            start = self.generator.randrange(0, len(self.workers), self.replica_count)
            holders = tuple(self.workers[start : start + self.replica_count])
        paths = {x.path for x in files if x.holders == holders or not self.has_local_paths}
        path = next(path for n in range(100) if (path := f"d{index}/part-{n}") not in paths)
        return File(path, self.create_content(), holders)

    def advance_state(self):
        generator, files, index = self.generator, list(self.states[-1]), len(self.states)
        kind = generator.choice(self.kinds) if files else "append"
        selected = generator.sample(files, min(len(files), generator.randint(1, 3)))
        if kind == "window":
            oldest = min(int(file.path[1:].partition("/")[0]) for file in files)
            selected = [file for file in files if file.path.startswith(f"d{oldest}/")]
        if kind not in ("append", "nothing"):
            files = [file for file in files if file not in selected]
        if kind in ("append", "rewrite", "window"):
            for _ in range(generator.randint(1, 3) + 2 * (index == 1)):
                files.append(self.create_file(files, index))
        elif kind == "correction":
            files += [file._replace(content=self.create_content()) for file in selected]
        elif kind == "rename":
            files += [file._replace(path=f"{file.path}.{index}") for file in selected]
        elif kind == "rollback":
            for file in selected:
                earlier = [x for state in self.states for x in state if x[::2] == file[::2]]
                files.append(generator.choice(earlier))
        self.states.append(files)
        self.changes.append(kind)
        self.deliveries.append(self.create_parts(index))

    def list_changes(self, index):
        """Return the files that delivery `index` adds, and those that it removes."""
        old, new = self.states[index - 1 : index + 1]
        return [file for file in new if file not in old], [file for file in old if file not in new]

    def create_parts(self, index):
        """Return delivery `index` as a full list, with ids or with globs, in one to three parts."""
        generator, files = self.generator, self.states[index]
        added, removed = self.list_changes(index)
        form, paths = generator.choice(["full", "ids", "globs"]), {file.path for file in removed}
        if form == "full":
            added, removed = files, []
        elif form == "globs":  # a glob also removes other shards' files, which are added again
            added += [file for file in files if file.path in paths and file not in added]
        part_count = generator.choice([1, 1, 2, 3])
        delivery = Delivery(
            dataset=DATASET,
            name=format_name(index),
            previous=format_name(index - 1) if index > 1 else None,
            row_count=generator.choice([None, count_rows(files)]),
            is_full_list=form == "full",
            remove_globs=tuple(sorted(paths)) if form == "globs" else (),
            part_count=part_count,
        )
        additions = [Addition(file.content.block_id, file.path) for file in added]
        removals = [file.content.block_id for file in removed if form == "ids"]
        return [
            replace(
                delivery,
                part_index=part,
                additions=tuple(additions[part::part_count]),
                removals=tuple(removals[part::part_count]),
            )
            for part in range(part_count)
        ]

    def list_share(self, worker, index):
        return {file.path: file.content for file in self.states[index] if worker in file.holders}

    def draw_disk(self, worker, oldest_index=0):
        """Return the kind and the files of a current, lagging, rolled-back or silent worker."""
        generator, latest = self.generator, len(self.states) - 1
        kind = generator.choices(["current", "lagging", "old", "silent"], [5, 2, 1, 1])[0]
        files = self.list_share(worker, latest)
        if kind == "old":
            files = self.list_share(worker, generator.randint(oldest_index, latest))
        elif kind == "lagging":  # each path has its previous or its new state
            old = self.list_share(worker, latest - 1)
            paths = sorted(old.keys() | files.keys())
            mixed = {path: generator.choice([old, files]).get(path) for path in paths}
            files = {path: content for path, content in mixed.items() if content}
        return kind, None if kind == "silent" else files

    def split_file(self, disks, excluded=()):
        """Replace one copy of a block with two pieces, on any workers that answer."""
        copies = [(worker, path) for worker, files in disks.items() for path in files]
        if copies := [(x, path) for x, path in copies if disks[x][path] not in excluded]:
            worker, path = self.generator.choice(copies)
            content = disks[worker].pop(path)
            for index in range(2):
                holder = worker if self.has_local_paths else self.generator.choice(list(disks))
                disks[holder][f"{path}.piece-{index}"] = content._replace(piece_index=index)

    def add_other_files(self, files):
        """Add a file that no delivery lists, a writer's temporary file, or a retained version."""
        generator = self.generator
        earlier = generator.choice([file for state in self.states for file in state])
        stray = Content(STRAY_NUMBER + generator.randrange(3), 10)
        path, content = generator.choice(
            [
                (f"stray/{earlier.path}", stray),
                (earlier.path, stray),
                (f"backup/{earlier.path}", earlier.content),
                (f"{TEMPORARY_DIRECTORY}/part", stray),
                (f"{RETAINED_DIRECTORY}/night/{earlier.path}", earlier.content),
            ]
        )
        files[path] = content
