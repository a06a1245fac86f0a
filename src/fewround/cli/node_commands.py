"""`fewround coordinator` and `fewround worker`: one node in the foreground."""

import re
import socket
from argparse import ArgumentParser, Namespace
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from fewround.cli.arguments import UsageError
from fewround.cli.input_files import read_toml_file
from fewround.cli.output import print_notice
from fewround.client.errors import ClientError
from fewround.client.validation import reword_validation_error
from fewround.configuration import ROLES, CoordinatorConfiguration, WorkerConfiguration

Configuration = TypeVar("Configuration", CoordinatorConfiguration, WorkerConfiguration)
_ROLE_ERROR = f"Expected one of {', '.join(ROLES)} - at"


def add_coordinator_arguments(parser: ArgumentParser) -> None:
    parser.add_argument(
        "--config", required=True, metavar="FILE.toml", help="a file that `fewround init` wrote"
    )
    parser.add_argument("--state-dir", metavar="DIR", help="overrides state_directory")


def run_coordinator(arguments: Namespace) -> int:
    configuration = load_coordinator_configuration(arguments.config, arguments.state_dir)
    from fewround.coordinator import server
    from fewround.store.interface import StoreFormatError

    try:
        server.run_coordinator(configuration)
    except StoreFormatError as error:
        raise ClientError("store_error", str(error)) from error
    return 0


def add_worker_arguments(parser: ArgumentParser) -> None:
    add_coordinator_arguments(parser)
    parser.add_argument("--data-dir", metavar="DIR", help="overrides data_directory")
    parser.add_argument("--name", help="unique in the cluster (default: the host name)")


def run_worker(arguments: Namespace) -> int:
    settings = {"name": socket.gethostname()} | read_settings(
        arguments.config,
        WorkerConfiguration,
        data_directory=arguments.data_dir,
        state_directory=arguments.state_dir,
    )
    if arguments.name is not None:
        settings["name"] = arguments.name
    configuration = convert_settings(arguments.config, WorkerConfiguration, settings)
    from fewround.node import configure_logging

    configure_logging(configuration.name)
    if not Path(configuration.data_directory).is_dir():  # a volume may be mounted later
        print_notice(f"data_directory {configuration.data_directory} does not exist yet")
    from fewround.worker import service

    service.run_worker(configuration)
    return 0


def load_coordinator_configuration(
    path: str, state_directory: str | None = None
) -> CoordinatorConfiguration:
    settings = read_settings(path, CoordinatorConfiguration, state_directory=state_directory)
    return convert_settings(path, CoordinatorConfiguration, settings)


def read_settings(
    path: str, configuration_type: type[Configuration], **directories: str | None
) -> dict[str, Any]:
    """Read a TOML file, whose relative paths start at its directory, and apply `directories`."""
    settings = read_toml_file(path, configuration_type.__struct_fields__)
    for key, value in settings.items():
        if key.endswith(("_file", "_directory")) and isinstance(value, str):
            settings[key] = str(Path(path).absolute().parent / value)
            if key.endswith("_file") and not Path(settings[key]).is_file():
                raise UsageError(f"{path}: {key} {settings[key]} does not exist")
    return settings | {
        key: str(Path(value).absolute()) for key, value in directories.items() if value is not None
    }


def convert_settings(
    path: str, configuration_type: type[Configuration], settings: dict[str, Any]
) -> Configuration:
    try:
        return msgspec.convert(settings, configuration_type)
    except msgspec.ValidationError as error:
        # msgspec quotes an invalid role, which may be a misplaced token.
        message = re.sub("Invalid enum value .* - at", _ROLE_ERROR, str(error))
        raise UsageError(f"{path}: {reword_validation_error(message)}") from None
