"""A producer that makes one change at a time, replica by replica, and commits it."""

import time
from dataclasses import replace

from tests.history.data import Block
from tests.history.disks import create_file


def count_rows(blocks):
    return sum(block.row_count for block in blocks)


class Producer:
    """Each `deliver_` method edits `blocks` and the disks, and returns the commit's options."""

    def __init__(self, workload, disks, client, generator):
        self.workload, self.disks = workload, disks
        self.client, self.generator = client, generator
        self.pending_deliveries = []

    def run_next_delivery(self):
        if not self.pending_deliveries:
            self.pending_deliveries = [
                *[self.deliver_restatement] * 3,
                *[self.deliver_resize, self.deliver_rewrite] * 2,
                self.deliver_compaction,
            ]
            self.generator.shuffle(self.pending_deliveries)
        self.run_delivery(self.pending_deliveries.pop())
        # The mean interval is under 5 s. The long one lets waiting jobs outlast an outage.
        self.workload.stopping.wait(self.generator.uniform(1, 3) if self.pending_deliveries else 24)

    def run_delivery(self, deliver):
        blocks = list(self.disks.versions[-1])
        with self.workload.record_delivery(blocks) as event:
            options = deliver(blocks)
            if self.generator.random() < 0.5:
                options["expect_rows"] = count_rows(blocks)
            self.workload.recorder.call(self.client, "commit_dataset", **options)
            self.workload.commit_blocks(self.client, event, blocks)

    def write_replicas(self, block, file):
        for worker in self.disks.get_holders(block):
            in_place = self.generator.random() < 0.5
            self.disks.update_files(worker, {block.path: file}, in_place)
            time.sleep(self.generator.uniform(0, 0.4))

    def commit_without_options(self):
        """Commit an unfinished delivery. `check_snapshots` reports it if that is accepted."""
        self.workload.retry_call(self.client, "commit_dataset")

    def record_holders(self, block):
        """Return once a commit has seen `block` on both holders, as the rewrite rule requires."""
        disks = self.disks
        files = {entry.path: entry.id for entry in disks.versions[-1]}

        def is_replicated():
            copies = [disks.files[worker].get(block.path) for worker in disks.get_holders(block)]
            return copies == [create_file(block)] * len(copies)

        while True:
            was_replicated = is_replicated()
            outcome = self.workload.retry_call(self.client, "commit_dataset", files=files)
            is_recorded = (
                outcome and outcome["status"] != "refused" and not outcome["silent_workers"]
            )
            if was_replicated and is_recorded and is_replicated():
                return
            time.sleep(0.2)

    def deliver_restatement(self, blocks):
        index = self.generator.randrange(len(blocks))
        block = blocks[index] = replace(blocks[index], version=blocks[index].version + 1)
        self.disks.versions.append(blocks)
        self.write_replicas(block, create_file(block))
        return {}

    def deliver_resize(self, blocks):
        """Append a file, or remove the oldest one."""
        if len(blocks) <= len(self.disks.versions[0]):
            unused_index = len(self.disks.versions[0]) + len(self.disks.versions)
            blocks.append(Block(unused_index, 0, blocks[0].base_row_count))
            self.disks.versions.append(blocks)
            self.write_replicas(blocks[-1], create_file(blocks[-1]))
            return {}
        block = blocks.pop(0)
        self.disks.versions.append(blocks)
        self.write_replicas(block, None)
        return {"remove": [block.path]}

    def deliver_rewrite(self, blocks):
        """Restate a file under a new name. One holder of the old file may have an old disk.

        The other holder receives the new file. Otherwise two old disks would turn the rewrite into
        an ordinary append, which only `--expect-rows` or `--files` can detect.
        """
        disks, index = self.disks, self.generator.randrange(len(blocks))
        old = blocks[index]
        new = replace(old, version=old.version + 1, name_version=old.name_version + 1)
        self.record_holders(old)
        blocks[index], file = new, create_file(new)
        with disks.lock:
            stale_holder, holder = self.generator.sample(disks.get_holders(old), 2)
            others = [worker for worker in disks.workers if worker not in (stale_holder, holder)]
            disks.holders[new.path] = [holder, self.generator.choice(others or [stale_holder])]
            disks.versions.append(blocks)
            disks.delete_block(old)
        self.write_replicas(new, file)
        if self.generator.random() < 0.75:
            disks.update_files(stale_holder, {old.path: create_file(old)})
        self.commit_without_options()
        return {"remove": [old.path], "expect_rows": count_rows(blocks)}

    def deliver_compaction(self, blocks):
        """Merge the two smallest files, and delete them only after an attempt to commit."""
        limit = sorted(block.row_count for block in blocks)[1]
        first, *others = (block for block in blocks if block.row_count <= limit)
        new = replace(first, name_version=first.name_version + 1, merged=(*first.merged, *others))
        blocks[:] = [*(block for block in blocks if block.row_count > limit), new]
        self.disks.versions.append(blocks)
        self.write_replicas(new, create_file(new))
        self.commit_without_options()
        for block in (first, *others):
            self.disks.delete_block(block)
        return {"expect_rows": count_rows(blocks)}
