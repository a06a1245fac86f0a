"""Compare relays on other machines with a tree among workers (journal/wide-replies.md).

Every node has its own TLS sockets and an incoming link of `--gigabits`, and adds real sparse
replies. A subtotal names its tasks, and a node ignores one that overlaps those that it has. When a
node fails, its children send their subtotals to another one, and a replica repeats its own task.
The total of every exchange is checked exactly.
"""

import argparse
import asyncio
import multiprocessing
import pickle
import statistics
import tempfile
import time
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import uvloop

from fewround.cluster.deployment import Server, create_deployment
from fewround.protocol.sparse_sums import RunningSum, drop_zero_blocks
from fewround.tls import create_client_context, load_server_context

LEADER = -1
HOST_COUNT = 4  # processes that share the other nodes
COMPUTE_SECONDS = 0.1
DETECTION_SECONDS = 0.3  # about when the product's leader gives a silent worker's rows away
PAUSE_SECONDS = 3.0
FLUSH_SECONDS = 0.25  # without a new input, a node forwards an incomplete subtotal
RESCUE_SECONDS = 5.0  # without progress, the leader asks the workers of the missing tasks


def create_triangle(parameter_count):
    """Return integers with the zeros of 100 parameters and one large factor."""
    matrix = np.random.default_rng(0).integers(1, 1000, (parameter_count,) * 2).astype(float)
    matrix[60:-40, 60:-40] *= np.eye(parameter_count - 100)
    return matrix[np.tri(parameter_count, dtype=bool)]


def create_parents(topology, worker_count):
    """Return each node's parent. Relays have the numbers after those of the workers."""
    kind, _, count = topology.partition(":")
    if kind == "direct":
        return dict.fromkeys(range(worker_count), LEADER)
    if kind == "tree":
        return {node: node // int(count) - 1 for node in range(worker_count)}
    relays = dict.fromkeys(range(worker_count, worker_count + int(count)), LEADER)
    return {node: worker_count + node % int(count) for node in range(worker_count)} | relays


@dataclass
class NodeExchange:
    parent: int | None = None
    expected: frozenset = frozenset()  # the tasks of its subtree
    added: set = field(default_factory=set)
    unsent: list = field(default_factory=list)  # the tasks of `total`
    total: RunningSum | None = None
    sent: list = field(default_factory=list)
    timer: asyncio.TimerHandle | None = None


class Node:
    def __init__(self, host):
        self.host, self.exchanges = host, defaultdict(NodeExchange)
        self.token = self.received_bytes = self.ignored_count = 0
        self.link_free_at = self.paused_until = 0.0
        self.writers, self.lock = {}, asyncio.Lock()

    async def receive_subtotals(self, reader, writer):
        while size := int.from_bytes(await reader.readexactly(8)):
            start_time = max(self.link_free_at, time.monotonic())
            self.link_free_at = arrival_time = start_time + size / self.host.bytes_per_second
            content = await reader.readexactly(size)
            await asyncio.sleep(max(arrival_time, self.paused_until) - time.monotonic())
            self.received_bytes += size
            self.add_subtotal(*pickle.loads(content))

    def add_subtotal(self, token, tasks, values, pattern):
        if token < self.token or (exchange := self.exchanges[token]).added.intersection(tasks):
            self.ignored_count += 1
            return
        exchange.total = exchange.total or RunningSum(pattern.size)
        exchange.total.add_sums(values, pattern)
        exchange.added.update(tasks)
        exchange.unsent += tasks
        if exchange.timer:
            exchange.timer.cancel()
        if exchange.parent is not None:
            delay = 0 if exchange.added == exchange.expected else FLUSH_SECONDS
            exchange.timer = asyncio.get_running_loop().call_later(
                delay, self.flush, token, exchange
            )

    def flush(self, token, exchange):
        sums = drop_zero_blocks(exchange.total.compute_total())
        exchange.sent.append((token, exchange.unsent, *sums))
        exchange.total, exchange.unsent = None, []
        self.host.start_task(self.send_subtotal(exchange.parent, exchange.sent[-1]))

    async def send_subtotal(self, target, subtotal):
        await asyncio.sleep(self.paused_until - time.monotonic())
        async with self.lock:
            if target not in self.writers:
                address = "127.0.0.1", self.host.ports[target]
                _, self.writers[target] = await asyncio.open_connection(*address, ssl=self.host.tls)
        content = pickle.dumps(subtotal, pickle.HIGHEST_PROTOCOL)
        self.writers[target].writelines([len(content).to_bytes(8), content])

    async def run_task(self, token, task, target=None):
        """With a `target`, the reply bypasses this node's subtotal."""
        await asyncio.sleep(max(COMPUTE_SECONDS, self.paused_until - time.monotonic()))
        subtotal = token, [task], self.host.values * (token + task), self.host.pattern
        if target is None and len((exchange := self.exchanges[token]).expected) > 1:
            self.add_subtotal(*subtotal)
            return
        if target is None:
            exchange.sent.append(subtotal)
        await self.send_subtotal(exchange.parent if target is None else target, subtotal)

    async def start_exchange(self, token, parent, expected, task, is_paused):
        self.token, self.exchanges[token].parent = token, parent
        self.exchanges[token].expected = expected
        self.exchanges.pop(token - 1, None)
        if is_paused:
            self.paused_until = time.monotonic() + PAUSE_SECONDS
        if task is not None:
            await self.run_task(token, task)

    async def replace_parent(self, token, parent):
        self.exchanges[token].parent = parent
        for subtotal in list(self.exchanges[token].sent):
            await self.send_subtotal(parent, subtotal)


class Host:
    """The nodes of one process."""

    def __init__(self, arguments, root):
        self.bytes_per_second = arguments.gigabits * 1e9 / 8
        self.triangle = create_triangle(arguments.parameters)
        self.values, self.pattern = drop_zero_blocks(self.triangle)
        self.root, self.tls = root, create_client_context(root / "ca.pem")
        self.nodes, self.ports, self.tasks = defaultdict(lambda: Node(self)), {}, set()

    def start_task(self, coroutine):
        self.tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self.tasks.discard)

    async def listen(self, node):
        server = await asyncio.start_server(
            self.nodes[node].receive_subtotals,
            "127.0.0.1",
            0,
            ssl=load_server_context(self.root / "node/certificate.pem", self.root / "node/key.pem"),
            backlog=4096,
            limit=2**22,
        )
        self.nodes[node].server = server
        return server.sockets[0].getsockname()[1]


def run_host(arguments, root, listeners, pipe):
    """The pipe stands for the workers' connections to the leader, which carry small messages."""

    async def serve():
        host = Host(arguments, root)
        pipe.send({node: await host.listen(node) for node in listeners})
        host.ports = pipe.recv()

        def run_commands():
            if not (commands := pipe.recv()):
                pipe.send(max(node.received_bytes for node in host.nodes.values()))
                for node in host.nodes.values():
                    node.received_bytes = 0
            for node, method, *values in commands:
                host.start_task(getattr(host.nodes[node], method)(*values))

        asyncio.get_running_loop().add_reader(pipe, run_commands)
        await asyncio.Event().wait()

    uvloop.run(serve())


class Leader:
    def __init__(self, arguments, root, topology):
        self.worker_count, self.host = arguments.workers, Host(arguments, root)
        self.node, self.parents = (
            self.host.nodes[LEADER],
            create_parents(topology, arguments.workers),
        )
        self.subtrees = defaultdict(set)
        for task in range(self.worker_count):
            node = task
            while node != LEADER:
                self.subtrees[node].add(task)
                node = self.parents[node]
        self.summing_nodes = sorted(set(self.parents.values()) - {LEADER})
        self.pipes, self.processes = [], []
        for index in range(HOST_COUNT):
            pipe, other_end = multiprocessing.Pipe()
            listeners = [node for node in self.summing_nodes if node % HOST_COUNT == index]
            values = arguments, root, listeners, other_end
            self.processes.append(multiprocessing.Process(target=run_host, args=values))
            self.processes[-1].start()
            self.pipes.append(pipe)

    def send_commands(self, commands):
        for index, pipe in enumerate(self.pipes):
            if batch := [command for command in commands if command[0] % HOST_COUNT == index]:
                pipe.send(batch)

    def replace_node(self, token, failed):
        peers = [node for node in self.summing_nodes if self.worker_count <= node != failed]
        targets = peers or [self.parents[failed]]
        children = [node for node, parent in self.parents.items() if parent == failed]
        commands = [
            (child, "replace_parent", token, targets[index % len(targets)])
            for index, child in enumerate(children)
        ]
        if failed < self.worker_count:
            commands.append(((failed + 1) % self.worker_count, "run_task", token, failed, LEADER))
        self.send_commands(commands)

    async def run_exchange(self, failed):
        """Return the seconds, and the megabytes on the leader's link and on the busiest other."""
        token = self.node.token = self.node.token + 1
        exchange, start_time, self.node.received_bytes = self.node.exchanges[token], time.time(), 0
        self.send_commands(
            [
                (x, "start_exchange", token, y, self.subtrees[x], self.find_task(x), x == failed)
                for x, y in self.parents.items()
            ]
        )
        if failed is not None:
            await asyncio.sleep(DETECTION_SECONDS)
            self.replace_node(token, failed)
        progress = 0, time.time()
        while missing := set(range(self.worker_count)) - exchange.added:
            await asyncio.sleep(0.005)
            if len(exchange.added) > progress[0]:
                progress = len(exchange.added), time.time()
            elif time.time() - progress[1] > RESCUE_SECONDS:
                self.send_commands([(task, "run_task", token, task, LEADER) for task in missing])
                progress = progress[0], time.time()
        seconds = time.time() - start_time
        factor = sum(token + task for task in range(self.worker_count))
        assert np.array_equal(exchange.total.compute_total(), factor * self.host.triangle)
        del self.node.exchanges[token]
        for pipe in self.pipes:
            pipe.send([])
        figures = seconds, self.node.received_bytes / 1e6, max(x.recv() for x in self.pipes) / 1e6
        await asyncio.sleep(0.1 if failed is None else PAUSE_SECONDS - seconds + 0.5)
        return figures

    def find_task(self, node):
        return node if node < self.worker_count else None

    async def run_cases(self, topology, repeat_count):
        ports = {LEADER: await self.host.listen(LEADER)}
        for pipe in self.pipes:
            ports |= pipe.recv()
        for pipe in self.pipes:
            pipe.send(ports)
        await self.run_exchange(None)  # it opens the connections
        cases = {"healthy": None, "paused leaf": self.worker_count - 2}
        if self.summing_nodes:
            cases["paused summing node"] = self.summing_nodes[0]
        for name, failed in cases.items():
            runs = [await self.run_exchange(failed) for _ in range(repeat_count)]
            seconds, leader, other = zip(*runs, strict=True)
            print(
                f"| {topology} | {name} | {statistics.median(seconds):.2f} ({max(seconds):.2f}) "
                f"| {max(leader):.0f} | {max(other):.0f} | {len(self.summing_nodes)} |",
                flush=True,
            )
        asyncio.get_running_loop().set_exception_handler(lambda *_: None)  # of closing sockets


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topologies", nargs="+", help="direct, relays:COUNT or tree:FAN_IN")
    parser.add_argument("--workers", type=int, default=800)
    parser.add_argument("--parameters", type=int, default=500)
    parser.add_argument("--gigabits", type=float, default=1.0)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    print("| Topology | Case | Seconds (worst) | Leader MB | Busiest other MB | Summing nodes |")
    with tempfile.TemporaryDirectory() as name:
        create_deployment(Path(name), [Server("node", "127.0.0.1", (1,))], [])  # for certificates
        for topology in arguments.topologies:
            leader = Leader(arguments, Path(name), topology)
            try:
                uvloop.run(leader.run_cases(topology, arguments.repeats))
            finally:
                for process in leader.processes:
                    process.kill()


if __name__ == "__main__":
    main()
