"""`fewround coordinator` and `fewround worker`: one node in the foreground."""

import re
import socket
from argparse import ArgumentParser, Namespace
from collections.abc import Collection
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec.structs import asdict

from fewround.cli.arguments import UsageError
from fewround.cli.input_files import read_toml_file
from fewround.cli.output import print_notice
from fewround.client.errors import ClientError
from fewround.client.validation import reword_validation_error
from fewround.configuration import ROLES, CoordinatorConfiguration, WorkerConfiguration
from fewround.watched_files import TokenFile

Configuration = TypeVar("Configuration", CoordinatorConfiguration, WorkerConfiguration)
_ROLE_ERROR = f"Expected one of {', '.join(ROLES)} - at"


def add_coordinator_arguments(parser: ArgumentParser) -> None:
    parser.add_argument(
        "--config", required=True, metavar="FILE.toml", help="a file that `fewround init` wrote"
    )
    parser.add_argument("--state-dir", metavar="DIR", help="overrides state_directory")


def run_coordinator(arguments: Namespace) -> int:
    configuration = load_coordinator_configuration(arguments.config, arguments.state_dir)
    keys = "client_tokens", "worker_tokens", "named_tokens"
    token_file = create_token_file(arguments.config, configuration, keys)
    from fewround.coordinator import server
    from fewround.store.interface import StoreFormatError

    try:
        server.run_coordinator(configuration, token_file)
    except StoreFormatError as error:
        raise ClientError("store_error", str(error)) from error
    return 0


def add_worker_arguments(parser: ArgumentParser) -> None:
    add_coordinator_arguments(parser)
    parser.add_argument("--data-dir", metavar="DIR", help="overrides data_directory")
    parser.add_argument("--name", help="unique in the cluster (default: the host name)")
    parser.add_argument("--health-address", metavar="HOST:PORT", help="overrides health_address")


def run_worker(arguments: Namespace) -> int:
    settings = {"name": socket.gethostname()} | read_settings(
        arguments.config,
        WorkerConfiguration,
        data_directory=arguments.data_dir,
        state_directory=arguments.state_dir,
    )
    for key in ("name", "health_address"):
        if (value := getattr(arguments, key)) is not None:
            settings[key] = value
    configuration = convert_settings(arguments.config, WorkerConfiguration, settings)
    from fewround.node import configure_logging

    configure_logging(configuration.name)
    if not Path(configuration.data_directory).is_dir():  # a volume may be mounted later
        print_notice(f"data_directory {configuration.data_directory} does not exist yet")
    from fewround.worker import service
    from fewround.worker.output_directory import find_overlap

    output_directory = configuration.output_directory
    if output_directory is not None and (
        problem := find_overlap(output_directory, configuration.data_directory)
    ):
        raise ClientError("invalid_configuration", f"{arguments.config}: {problem}.")

    service.run_worker(configuration, create_token_file(arguments.config, configuration, ["token"]))
    return 0


def load_coordinator_configuration(
    path: str, state_directory: str | None = None
) -> CoordinatorConfiguration:
    settings = read_settings(path, CoordinatorConfiguration, state_directory=state_directory)
    return convert_settings(path, CoordinatorConfiguration, settings)


def create_token_file(
    path: str, configuration: Configuration, token_keys: Collection[str]
) -> TokenFile[Configuration] | None:
    """Return None for a pipe. The keys other than `token_keys` keep their values."""
    absolute_path, configuration_type = Path(path).absolute(), type(configuration)
    fixed = {key: x for key, x in asdict(configuration).items() if key not in token_keys}

    def load_configuration() -> Configuration:
        try:
            settings = read_toml_file(str(absolute_path), configuration_type.__struct_fields__)
            return convert_settings(path, configuration_type, settings | fixed)
        except (UsageError, OSError) as error:
            raise ValueError(str(error)) from None

    return TokenFile(absolute_path, load_configuration) if absolute_path.is_file() else None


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
