"""A producer that makes one change at a time, replica by replica, and commits it."""

import time
import uuid
from dataclasses import replace

from tests.history import data
from tests.history.disks import create_file
from tests.history.statements import (
    count_rows,
    create_file_statement,
    list_changes,
    list_scan_statements,
)
from tests.history.workload import EARLY_COMMIT_OPTIONS

LONG_PAUSE_INTERVAL = 8  # deliveries
TEMPORARY_PATHS = ("_temporary/0/part-00000.parquet", ".part-00000.parquet.Xa3kQz")


class Producer:
    """Each `deliver_` method edits `blocks`, calls `start_delivery`, and then edits the disks.

    It returns the blocks whose copies it has left on some disks by mistake.
    `identity` is one of `data.IDENTITIES`.
    """

    def __init__(
        self, workload, disks, clients, generator, base_row_count, identity="none", pause_factor=1
    ):
        self.workload, self.disks, self.base_row_count = workload, disks, base_row_count
        self.clients, self.generator = clients, generator
        self.identity, self.pause_factor = identity, pause_factor
        self.pending_deliveries = []
        self.statements = []
        self.file_share = 0.5  # of the deliveries, those that a delivery file states
        self.previous_name = None  # of the last delivery file that removes a block
        self.next_index = len(disks.versions[0])

    def run_next_delivery(self):
        if not self.pending_deliveries:
            self.pending_deliveries = [
                *[self.deliver_restatement] * 3,
                *[self.deliver_resize, self.deliver_rewrite] * 2,
                *[self.deliver_compaction, self.deliver_reencoding, self.deliver_batch],
                *[self.deliver_correction, self.deliver_correction, self.deliver_rollback],
            ]
            if self.identity != "none":
                self.pending_deliveries += [self.deliver_reshuffle, self.deliver_undeleted_rewrite]
            self.generator.shuffle(self.pending_deliveries)
        self.run_delivery(self.pending_deliveries.pop())
        # The mean interval is under 5 s. The long one lets waiting jobs outlast an outage.
        is_long = len(self.disks.versions) % LONG_PAUSE_INTERVAL == 1
        seconds = 24 if is_long else self.generator.uniform(1, 3)
        self.workload.stopping.wait(seconds * self.pause_factor)

    def run_delivery(self, deliver):
        blocks = list(self.disks.versions[-1])
        with self.workload.record_delivery(blocks) as event:
            event["kind"] = deliver.__name__.removeprefix("deliver_")
            leftovers = deliver(blocks)
            event["finished_at"] = self.workload.recorder.get_time()
            while not self.commit_statement(len(self.disks.versions)):
                for block in leftovers:
                    self.disks.delete_block(block)
                time.sleep(0.2)
            self.workload.commit_blocks(self.clients[0], event, blocks)
        self.disks.batch_paths = set()

    def start_delivery(self, blocks):
        """Publish the commits of this delivery, which other clients send too early and too late."""
        previous_blocks = self.disks.versions[-1]
        added, removed = list_changes(previous_blocks, blocks)
        reinstated = [block.path for block in added if self.was_delivered(block)]
        self.statements = list_scan_statements(previous_blocks, blocks)
        if reinstated:
            self.statements = [{"files": {x.path: x.id for x in blocks}, "reinstate": reinstated}]
        if self.generator.random() < self.file_share:
            name = f"night-{len(self.disks.versions)}"
            header = {"dataset": self.disks.dataset, "name": name}
            header["parent"] = self.workload.snapshots[-1]
            if removed:  # a plain commit may take an append first, so that one is in no chain
                header |= {"previous": self.previous_name} if self.previous_name else {}
                header |= {} if self.previous_name else {"reinstate": reinstated}
                self.previous_name = name
            statement = create_file_statement(header, previous_blocks, blocks, self.generator)
            self.statements = [statement]
        self.disks.versions.append(blocks)
        self.publish_statements()

    def publish_statements(self):
        scan_fields = {"parent": self.workload.snapshots[-1]}
        self.workload.commit_requests.append(
            [
                entry
                if "deliveries" in entry
                else scan_fields | {"idempotency_key": uuid.uuid4().hex} | entry
                for entry in self.statements
            ]
        )

    def commit_statement(self, version_count):
        """Return whether a commit with one of the sufficient sets of options is accepted."""
        client, index = self.generator.choice(self.clients), self.draw_index(self.statements)
        request = self.statements[index]
        if client is self.clients[0]:  # the others add the parent and the key themselves
            request = self.workload.commit_requests[-1][index]
        outcome = self.send_commit(client, request, version_count)
        # Another commit has taken the delivery if the dataset no longer has its parent.
        is_taken = outcome and outcome["snapshot"] != self.workload.snapshots[-1]
        return outcome and (outcome["status"] != "refused" or is_taken)

    def send_commit(self, client, request, version_count):
        """Return the outcome of `request`. Every other delivery is committed by a refit."""
        is_joint = self.workload.is_current_release and version_count % 2 == 1
        if is_joint and (refit := self.create_nightly_refit()):
            options = {name: value for name, value in request.items() if name != "idempotency_key"}
            return self.workload.commit_and_refit(client, refit, options)
        return self.workload.retry_call(client, "commit_dataset", **request)

    def create_nightly_refit(self):
        """Return the refit that commits every other delivery, or None before the first fit."""
        fits = next(filter(None, list(self.workload.saved_fits.values())), None)
        return fits and self.workload.create_refit(fits[-1])

    def commit_unfinished_delivery(self):
        """`check_snapshots` reports it if the snapshot is then not that of a whole delivery."""
        for options in ({}, self.generator.choice(self.statements)):
            request = options | EARLY_COMMIT_OPTIONS
            self.workload.retry_call(self.clients[0], "commit_dataset", **request)

    def draw_index(self, values):
        return self.generator.randrange(len(values))

    def create_block(self):
        self.next_index += 1
        month_count = self.disks.versions[0][0].ranges[0].month_count
        return data.create_block(self.next_index, self.base_row_count, self.identity, month_count)

    def write_replicas(self, block, file):
        for worker in self.disks.get_holders(block):
            in_place = self.generator.random() < 0.5
            self.disks.update_files(worker, {block.path: file}, in_place)
            time.sleep(self.generator.uniform(0, 0.4))

    def was_delivered(self, block):
        return any(block in version for version in self.disks.versions)

    def change_block(self, block, change):
        """Return `change(block)`, repeated past the versions that a rollback has undone."""
        known = {(x.ranges, x.encoding) for version in self.disks.versions for x in version}
        while (block.ranges, block.encoding) in known:
            block = change(block)
        return block

    def overwrite_file(self, blocks, index, block):
        blocks[index] = block
        self.start_delivery(blocks)
        self.write_replicas(block, create_file(block))
        return []

    def deliver_restatement(self, blocks, change=data.Block.restate_rows):
        index = self.draw_index(blocks)
        return self.overwrite_file(blocks, index, self.change_block(blocks[index], change))

    def deliver_correction(self, blocks):
        return self.deliver_restatement(blocks, data.Block.correct_row)

    def deliver_rollback(self, blocks):
        """Put back an earlier version of one file, whose sums the workers may still have.

        The snapshot differs from all earlier ones, so that its id identifies its delivery.
        """
        versions = list(map(set, self.disks.versions))
        candidates = [
            (index, old)
            for version in self.disks.versions[-12:]
            for old in version
            for index, block in enumerate(blocks)
            if (old.path, old.list_identifiers()) == (block.path, block.list_identifiers())
            and set(blocks) - {block} | {old} not in versions
        ]
        if not candidates:
            return self.deliver_restatement(blocks)
        return self.overwrite_file(blocks, *self.generator.choice(candidates))

    def deliver_resize(self, blocks):
        """Append a file, or remove the oldest one."""
        if len(blocks) <= len(self.disks.versions[0]):
            blocks.append(self.create_block())
            self.start_delivery(blocks)
            self.write_replicas(blocks[-1], create_file(blocks[-1]))
        else:
            block = blocks.pop(0)
            self.start_delivery(blocks)
            self.write_replicas(block, None)
        return []

    def deliver_batch(self, blocks):
        """Append two files, while their common holder has a writer's temporary file.

        With that holder, no disk fault hides one file without leaving a trace of the delivery.
        """
        if len(blocks) > len(self.disks.versions[0]):
            return self.deliver_resize(blocks)
        disks, batch = self.disks, [self.create_block(), self.create_block()]
        worker, *others = self.generator.sample(disks.workers, len(disks.workers))
        for block in batch:
            disks.holders[block.path] = [worker, self.generator.choice(others)]
        disks.batch_paths = {block.path for block in batch}
        blocks += batch
        with disks.hold_temporary_file(worker, self.generator.choice(TEMPORARY_PATHS)):
            self.start_delivery(blocks)
            self.write_replicas(batch[0], create_file(batch[0]))
            self.commit_unfinished_delivery()
            self.write_replicas(batch[1], create_file(batch[1]))
        return []

    def deliver_rewrite(self, blocks):
        """Restate a file under a new name. One holder of the old file may have an old disk.

        That holder may be the only one that the last commit saw.
        """
        disks, index = self.disks, self.draw_index(blocks)
        old = blocks[index]
        stale_holder, holder = self.generator.sample(disks.get_holders(old), 2)
        if self.generator.random() < 0.5:
            disks.update_files(holder, {old.path: None})
            self.workload.retry_call(
                self.clients[0], "commit_dataset", expect_rows=count_rows(blocks)
            )
        change = self.generator.choice([data.Block.restate_rows, data.Block.add_late_claims])
        new = self.change_block(old, change).rename_file()
        blocks[index], file = new, create_file(new)
        with disks.lock:
            others = [worker for worker in disks.workers if worker not in (stale_holder, holder)]
            disks.holders[new.path] = [holder, self.generator.choice(others or [stale_holder])]
            self.start_delivery(blocks)
            disks.delete_block(old)
        self.write_replicas(new, file)
        if self.generator.random() < 0.75:
            disks.update_files(stale_holder, {old.path: create_file(old)})
        self.commit_unfinished_delivery()
        return [old]

    def deliver_undeleted_rewrite(self, blocks):
        """Restate a file under a new name, and miss all of its holders."""
        index = self.draw_index(blocks)
        old = blocks[index]
        change = data.Block.restate_rows if self.identity == "key" else data.Block.add_late_claims
        blocks[index] = self.change_block(old, change).rename_file()
        self.write_before_deletion(blocks, blocks[index])
        return [old]

    def deliver_reencoding(self, blocks):
        """Write one file's rows again, with another codec, row order and name."""
        index = self.draw_index(blocks)
        old = blocks[index]
        blocks[index] = replace(old, encoding=old.encoding + 1).rename_file()
        self.write_before_deletion(blocks, blocks[index])
        self.disks.delete_block(old)
        return []

    def deliver_compaction(self, blocks):
        """Merge the two smallest files, and attempt to commit before each is deleted."""
        limit = sorted(block.row_count for block in blocks)[1]
        inputs = [block for block in blocks if block.row_count <= limit]
        ranges = tuple(rows for block in inputs for rows in block.ranges)
        blocks[:] = [block for block in blocks if block.row_count > limit]
        blocks.append(replace(inputs[0], ranges=ranges).rename_file())
        self.write_before_deletion(blocks, blocks[-1])
        for block in inputs:
            self.disks.delete_block(block)
            self.commit_unfinished_delivery()
        return []

    def write_before_deletion(self, blocks, new):
        self.start_delivery(blocks)
        self.write_replicas(new, create_file(new))
        self.commit_unfinished_delivery()

    def deliver_reshuffle(self, blocks):
        """Overwrite two files with the same rows in another order, and unchanged row counts."""
        indices = self.generator.sample(range(len(blocks)), 2)
        first, second = (blocks[index] for index in indices)
        row_count = int(min(first.row_count, second.row_count) * self.generator.uniform(0.1, 0.9))
        blocks[indices[0]], blocks[indices[1]] = data.exchange_rows(first, second, row_count)
        self.start_delivery(blocks)
        for index in indices:
            self.write_replicas(blocks[index], create_file(blocks[index]))
            self.commit_unfinished_delivery()
        return []
