"""The rule of a commit that a column has one type, and an ordered column one order."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence

from msgspec.structs import replace

from fewround.columns.definitions import (
    apply_declaration,
    apply_writer_types,
    complete_definition,
    contradicts_order,
    extend_definition,
    has_ambiguous_fractions,
    infer_definition,
)
from fewround.columns.logical_types import is_honoured
from fewround.datasets.difference import Difference
from fewround.datasets.obstacles import describe_path, report_examples
from fewround.errors import abbreviate_names, suggest_match
from fewround.properties import cached_property
from fewround.protocol.commit import Obstacle
from fewround.protocol.schema import (
    ColumnDefinition,
    Schema,
    decode_schema,
    format_definition,
    format_type,
    parse_definition,
)
from fewround.store.records import HeldBlock

# By column, each of its definitions in a set of files, with the encoded schemas that have it.
_FileDefinitions = dict[str, dict[ColumnDefinition, list[bytes]]]


def compare_column_types(previous: Schema, schema: Schema) -> dict[str, str]:
    """Return the types of the columns of `schema` that are new or have another type or order."""
    saved = {name: (x.type, x.categories) for name, x in previous.items()}
    return {
        name: format_definition(definition)
        for name, definition in schema.items()
        if (definition.type, definition.categories) != saved.get(name)
    }


class SchemaChange:
    """The schema of the next snapshot. It takes time only for the new files.

    A column keeps its type while the snapshot keeps any earlier file, unless it has only nulls.
    A declared type stays until another is declared.
    """

    def __init__(self, difference: Difference) -> None:
        self._difference = difference
        # By worker, the distinct encoded schemas of its files.
        inventories = difference.replicas.inventories
        self._schemas = {worker: set(item.schemas) - {b""} for worker, item in inventories.items()}
        self._table_schemas = set[bytes]().union(
            *(self._schemas[worker] for worker, item in inventories.items() if item.is_table)
        )
        self._has_schemas = any(self._schemas.values())
        self._declared = {
            name: parse_definition(text) for name, text in difference.request.column_types.items()
        }
        self._saved = difference.dataset.get_schema(difference.dataset.latest_snapshot)
        self._delivered = self._list_definitions(
            difference.replicas.blocks.select_items(difference.added)
        )
        self._kept = {
            name: item
            for name, item in self._find_kept_definitions().items()
            if item.type.is_declared
            or not item.has_only_nulls
            or all(file.has_only_nulls for file in self._delivered.get(name, ()))
        }
        self._reverted_names = set(self._revert_definitions())
        self.schema: Schema = dict(self._kept)
        for name, declared in self._declared.items():
            # Only the default of a zone, and an order that is revoked, depend on committed files.
            files = [*self._delivered.get(name, ())]
            files += self._earlier.get(name, ()) if declared.type.has_local_zone else ()
            kept = self._kept.get(name, replace(declared, is_complete=True))
            if kept.type.is_declared and kept.categories and not declared.categories:
                kept = extend_definition(replace(kept, categories=()), self._earlier[name])
            self.schema[name] = apply_declaration(kept, declared, files)
        for name, items in self._delivered.items():
            self.schema[name] = (
                apply_writer_types(extend_definition(self.schema[name], items), items)
                if name in self.schema
                else infer_definition(items)
            )
        self._table_names = set(self._apply_table_types())

    @property
    def is_changed(self) -> bool:
        return self.schema != (self._saved or {})

    @property
    def has_stated_change(self) -> bool:
        """Whether a declaration or a table changes a type, which needs no new file."""
        declared_names = self.list_changed_types().keys() & self._declared.keys()
        return bool(self._table_names or self._reverted_names or declared_names)

    def list_changed_types(self) -> dict[str, str]:
        return compare_column_types(self._saved or {}, self.schema)

    def find_obstacles(self) -> Iterator[Obstacle]:
        """Yield what the files' types show. Only the row hashes show whether values convert."""
        known_names = self._kept.keys() | self._delivered.keys()
        for name in sorted(self._declared.keys() - known_names):
            if name not in self._earlier:
                hint = suggest_match(name, known_names)
                message = f"--column-type names {name!r}, which no file has with a usable type."
                yield Obstacle("unknown_column", message + hint, columns=(name,))
        for name, definitions in sorted(self._delivered.items()):
            if name not in self._declared and (conflicts := self._find_conflicts(name)):
                schemas = {content for item in conflicts for content in definitions[item]}
                items = self._difference.replicas.blocks.select_items(self._difference.added)
                keys = [key for key, x in items if self._find_file_schema(key, x) in schemas]
                yield self._create_obstacle(name, keys)
        yield from self._check_renamed_columns()

    def check_conversions(self, mistyped: Mapping[str, Sequence[str]]) -> list[Obstacle]:
        """`mistyped` has, by block, the columns whose values do not convert to `schema`."""
        keys_by_column = defaultdict(list)
        for key, names in mistyped.items():
            for name in names:
                is_new = key in self._difference.added and self.schema[name].type.kind != "mixed"
                if is_new or name in self._declared or name in self._reverted_names:
                    keys_by_column[name].append(key)
        return [self._create_obstacle(name, keys) for name, keys in sorted(keys_by_column.items())]

    def check_merged_keys(self, keys: Sequence[str]) -> list[Obstacle]:
        """Return the key columns that an inferred type converts from text, as 042 and 42 to 42.

        `keys` are the new blocks whose own rows repeat.
        """
        blocks = list(self._difference.replicas.blocks.select_items(keys))
        definitions = self._list_definitions(blocks)
        return [
            self._create_obstacle(name, list(keys))
            for name in sorted(self.schema.keys() & self._difference.dataset.key_columns)
            if not (self.schema[name].type.is_declared or self.schema[name].type.kind == "text")
            and any(item.type.kind == "text" for item in definitions.get(name, ()))
        ]

    def _check_renamed_columns(self) -> Iterator[Obstacle]:
        """A rename replaces every block, and would leave a declared type with the old name."""
        saved, difference = self._saved or {}, self._difference
        new_names = sorted(self._delivered.keys() - saved.keys())
        undeclared = [name for name in new_names if name not in self._declared]
        absent = {
            name: format_definition(item)
            for name, item in saved.items()
            if item.type.is_declared and name not in self._delivered
            if any(format_definition(item) != format_definition(self.schema[x]) for x in undeclared)
        }
        if len(absent) <= len(new_names) - len(undeclared):
            return
        added = difference.blocks.entries.select_items(difference.added)
        if sum(block.row_count for _, block in added) == difference.blocks.row_count:
            types = abbreviate_names(f"{name}={text}" for name, text in sorted(absent.items()))
            message = (
                f"No file has the declared columns {types} any more, and these are new: "
                f"{abbreviate_names(undeclared)}. A renamed column does not keep its type, so "
                "state that of each new one with --column-type NAME=TYPE."
            )
            yield Obstacle("column_type", message, columns=tuple(undeclared))

    @cached_property
    def _earlier(self) -> _FileDefinitions:
        """The definitions in the committed files that stay. It takes time for each of them."""
        difference, held = self._difference, self._difference.replicas.blocks
        keys = (key for key in difference.latest if key not in difference.dropped)
        return self._list_definitions(held.select_items(keys if self._has_schemas else ()))

    def _find_kept_definitions(self) -> Schema:
        difference, saved = self._difference, self._saved
        if saved is None:
            return {name: infer_definition(items) for name, items in self._earlier.items()}
        changes = difference.blocks.entries.compare_entries(difference.latest.entries)
        dropped = (
            old for _, old, new in (changes if difference.dropped else ()) if old and not new
        )
        if difference.latest.row_count > sum(block.row_count for block in dropped):
            return self._complete_schema(saved)
        # A conversion to Delta changes every block id, and months 10 to 12 may replace 01 to 03.
        return {
            name: replace(item, is_complete=True)
            for name, item in saved.items()
            if item.is_partition and item.type.kind == "text"
            if self._table_schemas or item.has_padded_integer
        } | {
            name: ColumnDefinition(
                item.type, () if item.is_unordered else item.categories, is_complete=True
            )
            for name, item in saved.items()
            if item.type.is_declared
        }

    def _revert_definitions(self) -> Iterator[str]:
        """Undo a reverted delivery's changes in `_kept`, and yield each column that changes."""
        difference, held = self._difference, self._difference.replicas.blocks
        for name, definition in difference.reverted_columns.items():
            if definition:
                self._kept[name] = extend_definition(definition, self._earlier.get(name, {}))
            elif name in self._earlier or not all(key in held for key in difference.blocks):
                continue  # a later delivery has the column too, or may have it
            else:
                self._kept.pop(name, None)
            yield name

    def _complete_schema(self, saved: Schema) -> Schema:
        """Add what a schema of format 4 lacks, once all of its files are held."""
        difference, held = self._difference, self._difference.replicas.blocks
        is_needed = self._delivered and not all(item.is_complete for item in saved.values())
        if not (
            is_needed and all(key in held or key in difference.dropped for key in difference.latest)
        ):
            return saved
        return {
            name: item if item.is_complete else complete_definition(item, self._earlier[name])
            for name, item in saved.items()
        }

    def _apply_table_types(self) -> Iterator[str]:
        """Put the present types of the tables into `schema`, and yield each column that changes."""
        schemas = list(map(decode_schema, self._table_schemas))
        for name, definition in self.schema.items() if schemas else ():
            files = [replace(schema[name], stored_type="") for schema in schemas if name in schema]
            self.schema[name] = apply_writer_types(replace(definition, table_type=""), files)
            if self.schema[name] != definition:
                yield name

    def _find_conflicts(self, name: str) -> list[ColumnDefinition]:
        definition, delivered = self.schema[name], self._delivered[name]
        if definition.type.kind == "mixed":
            return [] if name in self._kept else list(delivered)
        is_inferred_number = definition.type.kind == "number" and not definition.type.is_declared
        if is_inferred_number and has_ambiguous_fractions(definition):
            return [item for item in delivered if item.fraction_lengths]
        # A table's typed value has lost its spelling, which only new rows of declared text may.
        is_relabelled = definition.has_padded_integer and self._difference.dropped
        if definition.type.kind == "text" and (is_relabelled or not definition.type.is_declared):
            typed = (item for item in delivered if item.is_partition and item.type.kind != "text")
            if found := [
                item for item in typed if self._table_schemas.intersection(delivered[item])
            ]:
                return found
        ordered = [item for item in delivered if not item.is_unordered]
        return [x for x in ordered if contradicts_order(definition.categories, x.categories)]

    def _create_obstacle(self, name: str, keys: Sequence[str]) -> Obstacle:
        paths = [self._difference.blocks[key].path for key in keys]
        held = self._difference.replicas.blocks
        definitions = self._list_definitions((key, held[key]) for key in keys if key in held)
        found = sorted(set(map(_describe_definition, definitions[name])))
        definition = self.schema[name]
        if definition.type.kind == "mixed":
            expected = "no type that all of its files have"
        elif has_ambiguous_fractions(definition):
            expected = "the type number, in which directories such as 1.1 and 1.10 are equal"
        else:
            expected = f"the type {_describe_definition(definition)}"
        types = "number, boolean, text, date, timestamp[:ZONE] or an order such as 'low<high'"
        if definition.type.has_local_zone and not definition.type.source_zone:
            source = format_type(replace(definition.type, source_zone="ZONE"))
            types += f". For times without a zone or an offset that are in ZONE, it is {source}"
        [obstacle] = report_examples(
            "column_type",
            f"Column {name!r} has {expected}. These files have {abbreviate_names(found)}, which "
            "does not convert to it without loss or ambiguity",
            map(describe_path, paths or ["none"]),
            "Deliver them again with the dataset's type. To change the type of the whole column, "
            f"add --column-type {name}=TYPE, where TYPE is {types}.",
        )
        return replace(obstacle, columns=(name,))

    def _list_definitions(self, items: Iterable[tuple[str, HeldBlock]]) -> _FileDefinitions:
        """Omit the types that no model reads, unless the column is declared."""
        columns: _FileDefinitions = defaultdict(lambda: defaultdict(list))
        contents, schema_count = {b""}, len(set[bytes]().union(*self._schemas.values()))
        for key, block in items:
            contents.add(self._find_file_schema(key, block))
            if len(contents) > schema_count:  # no file has another
                break
        for content in sorted(contents - {b""}):
            for name, definition in decode_schema(content).items():
                if is_honoured(definition.stored_type) or name in self._declared:
                    columns[name][definition].append(content)
        return columns

    def _find_file_schema(self, key: str, block: HeldBlock) -> bytes:
        """Return the encoded schema of a block with rows."""
        replicas = self._difference.replicas
        if not block.row_count:
            return b""
        if len(own_schemas := self._schemas[block.holders[0]]) == 1:
            return next(iter(own_schemas))
        for worker, file in replicas.iterate_files(key) if self._has_schemas else ():
            if schemas := replicas.inventories[worker].schemas:
                return schemas[file.schema_index]
        return b""


def _describe_definition(definition: ColumnDefinition) -> str:
    is_short = len(definition.categories) <= 20
    return format_definition(definition) if is_short else f"ordered {format_type(definition.type)}"
