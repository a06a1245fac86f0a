"""Argument parsing that the commands share."""

from __future__ import annotations

import argparse
import os
import re
import socket

from fewround import TYPE_CHECKING
from fewround.cli.output import print_notice
from fewround.client.client import Client

if TYPE_CHECKING:
    from typing import NoReturn

    from fewround.protocol.results import ManifestForm


class UsageError(Exception):
    """The command line, or a file that it names, is invalid."""


class StoreOnceAction(argparse.Action):
    """Refuses a second, different value, of which argparse would keep only the last."""

    def __call__(
        self,
        parser: argparse.ArgumentParser,
        namespace: argparse.Namespace,
        values: object,
        option_string: str | None = None,
    ) -> None:
        assert isinstance(parser, CommandParser)
        first_value = parser.parsed_values.setdefault(self.dest, values)
        if option_string and first_value is not values and first_value != values:
            parser.error(f"{option_string} is given twice with different values. Pass one.")
        setattr(namespace, self.dest, values)


class CommandParser(argparse.ArgumentParser):
    """A parser that raises `UsageError` and suggests the option nearest to an unknown one."""

    def __init__(self, name: str, summary: str) -> None:
        # With a fixed width, argparse does not import shutil to measure the terminal.
        super().__init__(
            name,
            description=summary,
            allow_abbrev=False,
            formatter_class=lambda prog: argparse.HelpFormatter(prog, 2, 30, 100),
        )
        self.parsed_values: dict[str, object] = {}
        self.register("action", None, StoreOnceAction)

    def parse_command(self, words: list[str]) -> argparse.Namespace:
        # Checked first, because argparse reports a mistyped required option as missing.
        for word in words[: words.index("--")] if "--" in words else words:
            option = word.partition("=")[0]
            if option.startswith("--") and option not in self._option_string_actions:
                from fewround.errors import suggest_match

                suggestion = suggest_match(option, self._option_string_actions)
                self.error(f"unknown option {option}.{suggestion}")
        self.parsed_values.clear()
        return self.parse_args(words)

    def print_help(self, file: object = None) -> None:
        print(self.format_help(), end="")  # argparse would ignore an error of the write

    def error(self, message: str) -> NoReturn:
        raise UsageError(f"{message}\n`{self.prog} --help` lists the options.")


def add_client_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--config", metavar="FILE", help="the cluster's cluster.json (default: $FEWROUND_CONFIG)"
    )


def add_output_argument(parser: argparse._ActionsContainer) -> None:
    parser.add_argument("--output", metavar="FILE", help="write the result document, atomically")


def add_manifest_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--manifest",
        choices=("full", "compact"),
        default="full",
        help="compact: refer to the snapshot by its digest, and list only the blocks a refit read",
    )


def choose_manifest_form(arguments: argparse.Namespace) -> ManifestForm:
    """A summary needs no list of blocks."""
    is_document_used = arguments.json or arguments.output is not None
    return "full" if is_document_used and arguments.manifest == "full" else "compact"


def create_client(arguments: argparse.Namespace) -> Client:
    """The commands of one shell or script count as one client."""
    name = f"{socket.gethostname()}/{os.getppid()}"
    return Client(arguments.config, on_notice=print_notice, name=name)


def parse_count(text: str) -> int:
    """An argument type for integers of at least 1."""
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"expected an integer of at least 1, got {text!r}")
    return int(text)


def parse_row_count(text: str) -> int:
    """An argument type for exact counts, such as 0, 24,000 or 4e10."""
    if match := re.fullmatch(r"\s*(\d+|\d{1,3}(?:,\d{3})+)(?:[eE](\d\d?))?\s*", text):
        return int(match[1].replace(",", "") + "0" * int(match[2] or 0))
    raise argparse.ArgumentTypeError(f"expected a row count such as 24000, got {text!r}")


def parse_finite_number(text: str) -> float:
    """An argument type for numbers that JSON can represent."""
    try:
        if abs(float(text)) < float("inf"):
            return float(text)
    except ValueError:
        pass
    raise argparse.ArgumentTypeError(f"expected a finite number, got {text!r}")
