"""`fewround store backup`, `restore` and `confirm`."""

import asyncio
from argparse import ArgumentParser, Namespace
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import msgspec

from fewround.cli.arguments import UsageError, add_client_arguments, create_client
from fewround.cli.node_commands import add_coordinator_arguments, load_coordinator_configuration
from fewround.cli.output import check_output_path, print_document
from fewround.cli.overwriting import check_distinct_output
from fewround.client.errors import ClientError
from fewround.client.text import format_count
from fewround.store.backup import (
    StoreContent,
    accept_current_content,
    read_backup,
    restore_backup,
    write_backup,
)
from fewround.store.factory import open_store
from fewround.store.interface import Store, StoreError, StoreUnavailableError
from fewround.store.sqlite import DATABASE_NAME

_LEADERSHIP_TIMEOUT_SECONDS = 8  # longer than the lease of a coordinator that was just killed

_Operation = Callable[[Store], Awaitable[StoreContent]]


def add_store_backup_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("output", metavar="FILE", help="written atomically")
    add_coordinator_arguments(parser)


def run_store_backup(arguments: Namespace) -> int:
    check_output_path(arguments.output)
    configuration = load_coordinator_configuration(arguments.config, arguments.state_dir)
    inputs = [
        value
        for key, value in msgspec.structs.asdict(configuration).items()
        if key.endswith("_file")
    ]
    inputs += map(str, Path(configuration.state_directory).glob(f"{DATABASE_NAME}*"))
    check_distinct_output(arguments.output, inputs)
    return _run_operation(
        arguments, partial(write_backup, path=Path(arguments.output)), "The backup has"
    )


def add_store_restore_arguments(parser: ArgumentParser) -> None:
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("file", nargs="?", type=Path, metavar="FILE", help="a backup")
    source.add_argument(
        "--accept-current",
        action="store_true",
        help="use the store as it is, although workers have seen a later state",
    )
    parser.add_argument(
        "--overwrite", action="store_true", help="replace a store that has datasets or jobs"
    )
    add_coordinator_arguments(parser)


def run_store_restore(arguments: Namespace) -> int:
    if arguments.accept_current and arguments.overwrite:
        raise UsageError("--overwrite requires a backup FILE, and excludes --accept-current")

    async def restore_store(store: Store) -> StoreContent:
        if arguments.accept_current:
            await _acquire_leadership(store)
            return await accept_current_content(store)
        entries = read_backup(arguments.file)
        await _acquire_leadership(store)
        return await restore_backup(store, entries, arguments.overwrite)

    return _run_operation(arguments, restore_store, "The store is ready for coordinators, with")


def add_store_confirm_arguments(parser: ArgumentParser) -> None:
    add_client_arguments(parser)


def run_store_confirm(arguments: Namespace) -> int:
    status = create_client(arguments).confirm_store()
    text = f"The store is confirmed until the leadership of {status['leader']} ends."
    print_document(status, text, arguments.json)
    return 0


async def _acquire_leadership(store: Store) -> None:
    try:
        await asyncio.wait_for(store.acquire_leadership("restore"), _LEADERSHIP_TIMEOUT_SECONDS)
    except TimeoutError as error:
        raise StoreUnavailableError(
            "The store is in use or unreachable. Stop all coordinators, and keep etcd running."
        ) from error


def _run_operation(arguments: Namespace, operation: _Operation, summary: str) -> int:
    store = open_store(load_coordinator_configuration(arguments.config, arguments.state_dir))

    async def run_and_close() -> StoreContent:
        try:
            return await operation(store)
        finally:
            await store.close()

    try:
        content = asyncio.run(run_and_close())
    except StoreError as error:
        raise ClientError("store_error", str(error)) from error
    datasets = format_count(content.dataset_count, "dataset")
    text = f"{summary} {datasets} and {format_count(content.job_count, 'job')}."
    print_document(msgspec.to_builtins(content), text, arguments.json)
    return 0
