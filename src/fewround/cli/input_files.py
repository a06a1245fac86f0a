"""The text files that users pass to commands: TOML files, results and lists of paths."""

from __future__ import annotations

import os
import re
from argparse import ArgumentTypeError
from collections.abc import Callable, Collection, Mapping
from typing import TYPE_CHECKING, Any

from fewround.cli.arguments import UsageError

if TYPE_CHECKING:  # `fit --model` imports msgspec only after its submission
    from fewround.protocol.results import ResultType

MAXIMUM_FILE_LENGTH = 2**25
_FILE_EXAMPLES = {"graphs": "pairs.csv", "tables": "zones.csv", "models": "fit.json"}
_CSV_PUNCTUATION = ' \t,;"'  # around the fields of a list that a spreadsheet saved
_SEPARATOR = r'(?<!\s)"?(?:\s*+[,;]|\s)\s*+"?'  # never backtracks over a run of spaces
_HASH = r"(?P<hash>[0-9a-fA-F]{32,})"
# tomllib needs memory in the square of the number of parts of a dotted key.
_DEEP_KEY = r"""(?m)^[ \t[]*+(?:(?:[\w-]++|"(?:\\.|[^"\n])*+"|'[^'\n]*+')[ \t]*\.[ \t]*){32}"""
_FORMULA_TOKEN = (
    r"""'(?:\\.|[^'\\])*+'?|"(?:\\.|[^"\\])*+"?|`[^`]*`|[\w.]++(?P<call>\s*+\()?|[(){}]"""
)
_LINE_PATTERNS = (rf"{_HASH}{_SEPARATOR}(?P<path>.+)", rf"(?P<path>.+?){_SEPARATOR}{_HASH}")

Parsers = Mapping[str, Callable[[str], object]]  # by option name


def read_text(path: str) -> str:
    try:
        with open(path, encoding="utf-8-sig") as file:
            text = file.read(MAXIMUM_FILE_LENGTH + 1)
    except OSError as error:
        raise UsageError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise UsageError(f"{path} is not UTF-8 text; save it with that encoding") from error
    if len(text) > MAXIMUM_FILE_LENGTH:
        raise UsageError(f"{path} is longer than {MAXIMUM_FILE_LENGTH:,} characters")
    return text


def read_toml_file(path: str, keys: Collection[str]) -> dict[str, Any]:
    """Return the file's top-level table, which may have only `keys`."""
    import tomllib

    text = read_text(path)
    if re.search(_DEEP_KEY, text):
        raise UsageError(f'{path} has a key with many dots; expected lines of key = "value"')
    try:
        table = tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        message = f'{path} is not valid TOML (lines of key = "value"): {error}'
        if re.search("[\xa0“”‘’]", text):
            message += ". Replace its no-break spaces and typographic quotation marks by ASCII."
        raise UsageError(message) from error
    for key, value in table.items():
        if key not in keys:
            from fewround.errors import suggest_match

            hint = suggest_match(key, keys)
            if isinstance(value, dict):
                hint = f" Remove the header [{key}]."
            raise UsageError(f"{path}: unknown key {key!r}.{hint} The keys: {', '.join(keys)}.")
    return table


def read_model_file(path: str, parsers: Parsers, formula: str = "") -> dict[str, Any]:
    """`parsers` has the argument type of each key's option, which also parses the key's value.

    `formula` overrides the file's, and may use its terms.
    """
    model = read_toml_file(path, [*parsers, "terms"])
    for key, value in model.items():
        if key == "terms":
            operands = _list_operand_names(f"{model.get('formula', '')} + {formula}")
            _check_terms(path, value, parsers, operands)
            continue
        if key == "mean_bounds" and isinstance(value, dict):
            _check_mean_bounds(path, value)
            continue
        if key in _FILE_EXAMPLES:
            model[key] = _locate_files(path, key, value, parsers)
            continue
        if parsers[key] is str and not isinstance(value, str):
            raise UsageError(f"{path}: {key} must be text in quotes, got {value!r}")
        try:
            model[key] = parsers[key](str(value))
        except (ArgumentTypeError, ValueError) as error:
            raise UsageError(f"{path}: {key}: {error}") from None
    return model


def _locate_files(path: str, key: str, files: object, parsers: Parsers) -> dict[str, object]:
    """Each of `files`, the table `key`, is relative to the model file at `path`."""
    error = UsageError(
        f'{path}: [{key}] must have only lines of name = "{_FILE_EXAMPLES[key]}". Options belong'
        " above that table."
    )

    def locate_file(name: str, item: object) -> object:
        if key == "tables" and isinstance(item, dict):
            return item | {"file": locate_file(name, item.get("file"))}
        if not isinstance(item, str):
            raise error
        located = os.path.join(os.path.dirname(path), item)
        if name in parsers and not os.path.isfile(located):
            raise error
        return item if key == "models" and re.fullmatch("[0-9a-f]{16}", item) else located

    if not isinstance(files, dict):
        raise error
    return {name: locate_file(name, item) for name, item in files.items()}


def _check_mean_bounds(path: str, bounds: dict[str, Any]) -> None:
    for name, pair in bounds.items():
        if not isinstance(pair, list) or [type(end) in (int, float) for end in pair] != [
            True,
            True,
        ]:
            raise UsageError(
                f"{path}: [mean_bounds] must have only lines of column = [lower, upper], but {name}"
                f" is {pair!r}. Options belong above that table."
            )


def _list_operand_names(formula: str) -> set[str]:
    """Return the names outside every call, without the slow import of the formula parser."""
    names, call_depth = set(), 0
    for match in re.finditer(_FORMULA_TOKEN, formula):
        if match["call"] or match[0] == "{" or (call_depth and match[0] == "("):
            call_depth += 1
        elif call_depth:
            call_depth -= match[0] in ")}"
        else:
            names.add(match[0].strip("`"))
    return names


def _check_terms(path: str, terms: object, parsers: Parsers, operands: Collection[str]) -> None:
    """TOML puts every line after a table's header in that table, so an option may be among them."""
    if not isinstance(terms, dict):
        raise UsageError(f'{path}: [terms] must have only lines of name = "expression"')
    for name, text in terms.items():
        if name in parsers and (name not in operands or _can_parse(parsers[name], str(text))):
            raise UsageError(
                f"{path}: {name} is an option, but it is below [terms]. Move it above that"
                " line, or give the term another name."
            )
    for name, text in terms.items():
        if not isinstance(text, str):
            raise UsageError(f'{path}: [terms] must have only lines of name = "expression"')
        if name not in operands:
            from fewround.errors import suggest_match

            raise UsageError(
                f"{path}: [terms] defines {name!r}, which is not a whole operand of the formula."
                f"{suggest_match(name, [*parsers, *operands])} Use the term, remove its line,"
                " or move an option above [terms]."
            )


def _can_parse(parse: Callable[[str], object], text: str) -> bool:
    try:
        parse(text)
    except (ArgumentTypeError, ValueError):
        return False
    return True


def read_result_file(path: str, result_type: type[ResultType]) -> ResultType:
    from fewround.client.documents import decode_result, read_document

    try:
        return decode_result(read_document(path), result_type, path)
    except OSError as error:
        raise UsageError(f"cannot read {path}: {error.strerror}") from error


def read_file_list(path: str, may_be_empty: bool = False) -> dict[str, str | None]:
    """Return each listed path with its hash, which may precede or follow it on the line."""
    files: dict[str, str | None] = {}
    for line_number, line in enumerate(read_text(path).split("\n"), 1):
        if not (content := line.strip().strip(_CSV_PUNCTUATION)):
            continue
        listed_path, block_id = parse_list_line(content)
        if block_id is not None and len(block_id) != 32:
            raise UsageError(
                f"{path}, line {line_number}: expected the hash of 32 digits that a result's "
                f"manifest and `fewround dataset show` list, got {len(block_id)} digits"
            )
        if files.setdefault(listed_path, block_id) != block_id:
            raise UsageError(f"{path}, line {line_number}: {listed_path} has a second hash")
    if not (files or may_be_empty):
        raise UsageError(f"{path} lists no path; --files expects every path of the snapshot")
    return files


def parse_list_line(line: str) -> tuple[str, str | None]:
    for pattern in _LINE_PATTERNS:
        if match := re.fullmatch(pattern, line):
            return match["path"].removeprefix("./"), match["hash"].lower()
    return line.removeprefix("./"), None
