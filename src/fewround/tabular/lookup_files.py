"""A lookup table's file or frame as an attachment: its columns, with the keys first."""

import re
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from fewround.columns.logical_types import (
    convert_extension,
    get_column_kind,
    get_stored_type,
    is_honoured,
)
from fewround.errors import RefusalError, suggest_match
from fewround.expressions.spreadsheet_forms import SCIENTIFIC_NUMBER, SHORT_DATE
from fewround.expressions.table_encoding import encode_table
from fewround.limits import MAXIMUM_KEY_COUNT, MAXIMUM_TABLE_FILE_BYTES
from fewround.protocol.attachments import Attachment, pack_attachment
from fewround.tabular.csv_cells import CsvFormat, has_only_matches
from fewround.tabular.csv_types import convert_columns
from fewround.tabular.table_files import (
    check_names,
    is_parquet_file,
    read_csv,
    refuse_unreadable_file,
)

Columns = dict[str, list[Any]]

_SHORT_INTEGER = r"0|-?[1-9]\d{0,17}"
_OPTION = re.compile(r"--(encoding|delimiter|decimal|skip-lines|text|number|keep-label)\b")


class TableFile(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """An entry of `[tables]`. The options of a CSV file are those of `fewround split`."""

    file: str
    key: str | None = None  # the column with the keys; None is the first
    encoding: str = "utf-8"
    delimiter: Literal[",", ";", "\t", "|", " "] | None = None
    decimal: Literal[".", ","] | None = None
    skip_lines: int = 0
    text: str | list[str] = []
    number: str | list[str] = []
    keep_label: str | list[str] = []


def pack_table(name: str, source: Any) -> Attachment:
    """`source` has the fields of `TableFile`, or is a frame or a dictionary of columns."""
    try:
        if isinstance(source, Mapping) and isinstance(source.get("file"), str):
            columns = _read_file(name, msgspec.convert(source, TableFile))
        else:
            columns = _list_columns(_convert_frame(source))
    except (ValueError, TypeError, pa.ArrowException) as error:
        message = f"Cannot use the table {name!r}: {error}"
        raise RefusalError("invalid_model", message, [name]) from None
    return pack_attachment(encode_table(columns), f"The table {name!r}")


def _convert_frame(frame: Any) -> pa.Table:
    """A named index of pandas becomes the first column."""
    if isinstance(frame, Mapping) and any(isinstance(x, str | int | float) for x in frame.values()):
        raise ValueError('a dictionary has columns, as in {"key": [1, 2], "zone": ["A", "B"]}.')
    if any(getattr(getattr(frame, "index", None), "names", ())):
        frame = frame.reset_index()
    return (
        pa.Table.from_pandas(frame, preserve_index=False)
        if hasattr(frame, "iloc")
        else pa.table(frame)
    )


def _read_file(name: str, source: TableFile) -> Columns:
    path = Path(source.file)
    try:
        with refuse_unreadable_file(path):
            if path.stat().st_size > MAXIMUM_TABLE_FILE_BYTES:
                raise ValueError(f"it exceeds {MAXIMUM_TABLE_FILE_BYTES >> 20} MiB.")
            if not is_parquet_file(path):
                return _list_columns(_read_csv(path, source), source.key)
            table, index_names = _read_parquet(path)
            return _list_columns(table, source.key or next(iter(index_names), None))
    except RefusalError as error:
        message, count = _OPTION.subn(lambda found: found[1].replace("-", "_"), str(error))
        example = (
            f' Options are written under [tables] as in {name} = {{file = "...", OPTION = ...}}.'
        )
        raise RefusalError("invalid_model", message + example * bool(count), [name]) from None


def _list_columns(table: pa.Table, key_name: str | None = None) -> Columns:
    """Raise `ValueError` for too many rows, or a column whose type no expression has."""
    check_names(names := table.column_names)
    if table.num_rows > MAXIMUM_KEY_COUNT:
        raise ValueError(f"a table has at most {MAXIMUM_KEY_COUNT:,} keys.")
    key_name = _find_key_name(names, key_name)
    columns = {name: _convert_column(table.field(name), table[name]) for name in (key_name, *names)}
    texts = columns[key_name].cast(pa.string())
    if has_only_matches(texts, _SHORT_INTEGER):  # they match rows of numbers and of text alike
        columns[key_name] = texts.cast(pa.int64())
    table = pa.table(columns)
    if not table[key_name].null_count:  # otherwise the refusal names the row
        table = table.sort_by(key_name)  # it compresses better, and its digest ignores the order
    return dict(table.to_pydict())


def _find_key_name(names: list[str], key_name: str | None) -> str:
    if not names or key_name not in (None, *names):
        raise ValueError(f"there is no column {key_name!r}.{suggest_match(key_name or '', names)}")
    return names[0] if key_name is None else key_name


def _read_parquet(path: Path) -> tuple[pa.Table, list[str]]:
    """Return the rows, of at most two batches, and the names of the index that pandas wrote."""
    from fewround.blocks.metadata.writer_metadata import list_index_names
    from fewround.tabular.parquet_tables import add_range_indexes, iterate_parquet_tables

    tables = add_range_indexes(iterate_parquet_tables(path, MAXIMUM_KEY_COUNT + 1), path)
    table = next(tables)
    while table.num_rows <= MAXIMUM_KEY_COUNT and (part := next(tables, None)) is not None:
        table = pa.concat_tables([table, part])
    return table, list_index_names(table.schema)


def _read_csv(path: Path, source: TableFile) -> pa.Table:
    """The keys stay text, since only the rows show whether `01234` is a number."""
    texts, numbers, labels = (
        [value] if isinstance(value, str) else value
        for value in (source.text, source.number, source.keep_label)
    )
    csv_format = CsvFormat(
        encoding=source.encoding,
        delimiter=source.delimiter,
        decimal_mark=source.decimal,
        skipped_line_count=source.skip_lines,
        keeps_last_row=True,  # zones such as 1, 2 and 3 look like a total
        kept_labels=labels,
        text_columns=texts,
        number_columns=numbers,
    )
    file = read_csv(path, csv_format)
    key_name = _find_key_name([cells.name for cells in file.columns], source.key)
    if key_name not in numbers:
        csv_format = msgspec.structs.replace(csv_format, text_columns=[*texts, key_name])
    table = convert_columns(file, csv_format)[0]
    if key_name not in (*numbers, *texts):
        _check_keys_are_unconverted(key_name, table[key_name])
    return table


def _check_keys_are_unconverted(name: str, keys: pa.ChunkedArray) -> None:
    """A spreadsheet turns the code 1E5 into 1.00E+05, and 1-2 into 2-Jan."""
    converted = keys.filter(
        pc.match_substring_regex(keys, f"^(?:{SCIENTIFIC_NUMBER}|{SHORT_DATE})$")
    )
    if len(converted) and not has_only_matches(keys, SHORT_DATE):
        raise ValueError(
            f"a spreadsheet has probably made the key {converted[0].as_py()!r} from a code. Restore"
            f" the codes of {name!r} or, if the rows have this text too, pass --text {name!r}."
        )


def _check_type(field: pa.Field) -> None:
    """A cast would give the storage of an unsupported type, such as a period's ordinal."""
    kind, stored_type = get_column_kind(field.type), get_stored_type(field)
    is_supported = kind == "timestamp" or (kind != "unsupported" and is_honoured(stored_type))
    if not (is_supported or pa.types.is_null(field.type)):
        raise ValueError(
            f"its column {field.name!r} has the type {stored_type or field.type}. Convert it to "
            "text, numbers or dates, or remove it."
        )


def _convert_column(field: pa.Field, column: pa.ChunkedArray) -> pa.ChunkedArray:
    _check_type(field)
    if pa.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    if isinstance(column.type, pa.BaseExtensionType):
        column = pa.chunked_array([convert_extension(column.combine_chunks())])
    kind = column.type
    if pa.types.is_floating(kind) or pa.types.is_decimal(kind):
        # Through its text, a float32 becomes its shortest decimal.
        numbers = column if kind == pa.float64() else column.cast(pa.string()).cast(pa.float64())
        is_whole = pa.types.is_decimal(kind) and kind.scale <= 0
        return (
            column.cast(pa.int64())
            if is_whole
            else pc.if_else(pc.is_finite(numbers), numbers, None)
        )
    if pa.types.is_integer(kind) or pa.types.is_boolean(kind) or pa.types.is_null(kind):
        return column
    if pa.types.is_timestamp(kind) and kind.tz is None:  # pandas has no type for dates
        dates = column.cast(pa.date32())
        column = dates if dates.cast(kind).equals(column) else column
    return column.cast(pa.string())
