"""The rule of a commit that a column has one type, and an ordered column one order."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain

from msgspec.structs import replace

from fewround.columns.definitions import (
    add_int96_writers,
    contradicts_order,
    extend_definition,
    has_ambiguous_fractions,
    infer_definition,
    restore_zone,
)
from fewround.datasets.difference import Difference
from fewround.datasets.obstacles import describe_path, report_examples
from fewround.errors import abbreviate_names, suggest_match
from fewround.protocol.commit import Obstacle
from fewround.protocol.schema import (
    ColumnDefinition,
    ColumnType,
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
    stored = {name: (x.type, x.categories) for name, x in previous.items()}
    return {
        name: format_definition(definition)
        for name, definition in schema.items()
        if (definition.type, definition.categories) != stored.get(name)
    }


class SchemaChange:
    """The schema of the next snapshot. It takes time only for the new files.

    A column keeps its type while the snapshot keeps any earlier file, unless it has only nulls.
    A declared type stays until another is declared.
    """

    def __init__(self, difference: Difference) -> None:
        self._difference = difference
        # By worker, the schema of all its files, or None if they have several.
        self._single_schemas = {
            worker: None if len(schemas) > 1 else b"".join(schemas)
            for worker, inventory in difference.replicas.inventories.items()
            for schemas in [set(inventory.schemas) - {b""}]
        }
        self._has_schemas = any(x != b"" for x in self._single_schemas.values())
        held = difference.replicas.blocks
        self._delivered = self._list_definitions(held.select_items(difference.added))
        self._declared = {
            name: parse_definition(text) for name, text in difference.request.column_types.items()
        }
        self._stored = difference.dataset.get_schema(difference.dataset.latest_snapshot)
        # Files that a release without schemas has committed.
        earlier_keys: Iterable[str] = ()
        if self._stored is None and self._has_schemas:
            earlier_keys = (key for key in difference.latest if key not in difference.dropped)
        self._earlier = self._list_definitions((x, held[x]) for x in earlier_keys if x in held)
        self._kept = {
            name: definition
            for name, definition in self._find_kept_definitions().items()
            if not self._receives_first_values(name, definition)
        }
        self.schema: Schema = dict(self._kept)
        for name, declared in self._declared.items():
            kept = self._kept.get(name, declared)
            is_text = declared.type.kind == "text"
            categories = declared.categories or (kept.categories if is_text else ())
            is_unordered = is_text and kept.is_unordered and not declared.categories
            self.schema[name] = replace(
                kept,
                type=declared.type,
                categories=categories,
                is_unordered=is_unordered,
                is_zone_checked=declared.type.has_local_zone,
            )
        for name, definitions in self._delivered.items():
            self.schema[name] = (
                extend_definition(self.schema[name], definitions)
                if name in self.schema
                else infer_definition(definitions)
            )
        self._restore_zones()
        # Spark's INT96 has no zone, so only a Delta table's schema shows that these are instants.
        inventories = difference.replicas.inventories.values()
        for name in self.schema.keys() & {name for x in inventories for name in x.utc_columns}:
            if (item := self.schema[name]).type.has_local_zone:
                self.schema[name] = replace(item, type=replace(item.type, stores_utc=True))
        self._ambiguous_blocks = dict(self._record_int96_writers())

    @property
    def is_changed(self) -> bool:
        return self.schema != (self._stored or {})

    def list_changed_types(self) -> dict[str, str]:
        return compare_column_types(self._stored or {}, self.schema)

    def find_obstacles(self) -> Iterator[Obstacle]:
        """Yield what the files' types show. Only the row hashes show whether values convert."""
        known_names = self._kept.keys() | self._delivered.keys()
        for name in sorted(self._declared.keys() - known_names):
            hint = suggest_match(name, known_names)
            message = f"--column-type names {name!r}, which no file has with a usable type.{hint}"
            yield Obstacle("unknown_column", message, columns=(name,))
        for name, keys in self._ambiguous_blocks.items():
            yield self._create_zone_obstacle(name, keys)
        for name, definitions in sorted(self._delivered.items()):
            if name not in self._declared and (conflicts := self._find_conflicts(name)):
                schemas = {content for item in conflicts for content in definitions[item]}
                items = self._difference.replicas.blocks.select_items(self._difference.added)
                keys = [key for key, x in items if self._find_file_schema(key, x) in schemas]
                yield self._create_obstacle(name, keys)
            elif name not in self._declared and (keys := self._list_relabelled_blocks(name)):
                yield self._create_obstacle(name, keys)

    def check_conversions(self, mistyped: Mapping[str, Sequence[str]]) -> list[Obstacle]:
        """`mistyped` has, by block, the columns whose values do not convert to `schema`."""
        keys_by_column = defaultdict(list)
        for key, names in mistyped.items():
            for name in names:
                is_new = key in self._difference.added and self.schema[name].type.kind != "mixed"
                has_new_type = name in self._declared or self._gains_spark_files(name)
                if is_new or has_new_type or self._can_fall_back(name):
                    keys_by_column[name].append(key)
        return [self._create_obstacle(name, keys) for name, keys in sorted(keys_by_column.items())]

    def fall_back_to_text(self, obstacles: Sequence[Obstacle]) -> bool:
        """Return whether `schema` has changed."""
        names = [name for item in obstacles for name in item.columns if self._can_fall_back(name)]
        for name in names:
            self.schema[name] = replace(self.schema[name], type=ColumnType("text"))
        return bool(names)

    def _can_fall_back(self, name: str) -> bool:
        """Return whether this commit has inferred the type, from files of which some have text."""
        files = self._earlier if name in self._kept else self._delivered
        return (
            name not in self._declared
            and self.schema[name].type.kind != "text"
            and any(x.type.kind == "text" and not x.has_only_nulls for x in files.get(name, ()))
        )

    def _find_kept_definitions(self) -> Schema:
        difference, stored = self._difference, self._stored
        if stored is None:
            return {name: infer_definition(items) for name, items in self._earlier.items()}
        dropped_row_count = sum(difference.previous[key].row_count for key in difference.dropped)
        if difference.latest.row_count > dropped_row_count:
            return stored
        # A conversion to Delta may change every block id, although it replaces no file.
        texts = {name: x for name, x in stored.items() if x.is_partition and x.type.kind == "text"}
        has_table = any(item.table for item in difference.replicas.inventories.values())
        return (texts if has_table else {}) | {
            name: ColumnDefinition(
                item.type,
                () if item.is_unordered else item.categories,
                is_zone_checked=item.is_zone_checked,
            )
            for name, item in stored.items()
            if item.type.is_declared
        }

    def _restore_zones(self) -> None:
        """Read the schemas of all files once, for the zones that release 0.4.0 did not record."""
        difference, held = self._difference, self._difference.replicas.blocks
        if not (names := [name for name in self._delivered if self.schema[name].may_lack_zone]):
            return
        has_earlier_files = not self._kept.keys().isdisjoint(names)
        keys = (
            [x for x in difference.latest if x not in difference.dropped]
            if has_earlier_files
            else []
        )
        if all(key in held for key in keys):
            earlier = self._list_definitions((key, held[key]) for key in keys)
            for name in names:
                # As in any dataset, a delivery converts to the type of the committed values.
                has_values = not all(item.has_only_nulls for item in earlier[name])
                files = earlier[name] if has_values else self._delivered[name]
                self.schema[name] = restore_zone(self.schema[name], files)

    def _record_int96_writers(self) -> Iterator[tuple[str, list[str]]]:
        """Yield each column of Spark's INT96 with the blocks whose times may be local or UTC."""
        difference, held = self._difference, self._difference.replicas.blocks
        changed_names = sorted(self._declared.keys() | self._delivered.keys())
        if not (names := [x for x in changed_names if self._needs_int96_writers(x)]):
            return
        keys_by_schema = defaultdict(list)
        for key in chain(difference.latest, difference.added):
            if key in held and key not in difference.dropped:
                keys_by_schema[self._find_file_schema(key, held[key])].append(key)
        schemas = [(decode_schema(x), keys) for x, keys in keys_by_schema.items() if x]
        for name in names:
            files = [(schema[name], keys) for schema, keys in schemas if name in schema]
            column_type = add_int96_writers(self.schema[name].type, (x for x, _ in files))
            self.schema[name] = replace(self.schema[name], type=column_type)
            unzoned = [key for x, keys in files if x.has_unzoned_timestamps for key in keys]
            if unzoned and column_type.requires_file_zones:
                yield name, unzoned

    def _needs_int96_writers(self, name: str) -> bool:
        """A column in an inferred zone has no local timestamps, so it needs only one search."""
        return self.schema[name].type.declares_local_zone or self._gains_spark_files(name)

    def _gains_spark_files(self, name: str) -> bool:
        """Return whether a column in a local zone receives its first INT96 of Spark."""
        return (
            self.schema[name].type.has_local_zone
            and not (name in self._kept and "spark" in self._kept[name].type.int96_writers)
            and any(item.int96_writer == "spark" for item in self._delivered.get(name, ()))
        )

    def _create_zone_obstacle(self, name: str, keys: Sequence[str]) -> Obstacle:
        obstacle, time_zone = self._create_obstacle(name, keys), self.schema[name].type.time_zone
        message = (
            f"Column {name!r} has had Spark's INT96, which is UTC. These files have timestamps"
            f" without a zone, which may be in UTC or in {time_zone}:"
            f" {abbreviate_names(obstacle.paths)}. Deliver them again with their zone. If all files"
            f" hold local times, add --column-type {name}=timestamp."
        )
        return replace(obstacle, message=message)

    def _receives_first_values(self, name: str, kept: ColumnDefinition) -> bool:
        types = [item.type for item in self._delivered.get(name, ()) if not item.has_only_nulls]
        if kept.type.is_declared or not types:
            return False
        if kept.has_only_nulls or kept.is_partition or set(types) == {kept.type}:
            return kept.has_only_nulls
        # A schema of release 0.4.0 lacks `has_only_nulls`, so the earlier files must show it.
        difference, held = self._difference, self._difference.replicas.blocks
        has_null_file = False
        for key in difference.latest:
            if key not in held:
                return False
            content = self._find_file_schema(key, held[key])
            if content and (definition := decode_schema(content).get(name)):
                if not definition.has_only_nulls:
                    return False
                has_null_file = True
        return has_null_file

    def _list_relabelled_blocks(self, name: str) -> list[str]:
        """Return the new files whose Delta table has a type for a text column with labels like 01.

        A typed value loses that spelling. A declared type accepts it, except for committed rows.
        """
        difference, column_type = self._difference, self.schema[name].type
        stored = (self._stored or {}).get(name) or self._kept.get(name)
        has_spelling = stored and (stored.has_padded_integer or stored.has_noncanonical_text)
        schemas = {
            content
            for item, contents in self._delivered[name].items()
            if item.is_partition and item.type.kind != "text"
            for content in contents
        }
        if not (has_spelling and schemas and column_type.kind == "text"):
            return []
        keys = () if column_type.is_declared and not difference.dropped else difference.added
        return [
            key
            for key, block in difference.replicas.blocks.select_items(keys)
            if any(difference.replicas.inventories[worker].table for worker in block.holders)
            and self._find_file_schema(key, block) in schemas
        ]

    def _find_conflicts(self, name: str) -> list[ColumnDefinition]:
        definition, delivered = self.schema[name], self._delivered[name]
        if definition.type.kind == "mixed":
            return [] if name in self._kept else list(delivered)
        is_inferred_number = definition.type.kind == "number" and not definition.type.is_declared
        if is_inferred_number and has_ambiguous_fractions(definition):
            return [item for item in delivered if item.fraction_lengths]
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
        [obstacle] = report_examples(
            "column_type",
            f"Column {name!r} has {expected}. These files have {abbreviate_names(found)}, which "
            "does not convert to it without loss or ambiguity",
            map(describe_path, paths or ["none"]),
            "Deliver them again with the dataset's type. To change the type of the whole column, "
            f"add --column-type {name}=TYPE, where TYPE is number, boolean, text, date, timestamp, "
            "timestamp:ZONE or an order such as 'low<high'.",
        )
        obstacle = replace(obstacle, columns=(name,))
        if definition.type.requires_file_zones:
            hint = "Beside Spark's INT96, which is UTC, text with a time of day needs an offset."
            return replace(obstacle, message=f"{obstacle.message} {hint}")
        return obstacle

    def _list_definitions(self, items: Iterable[tuple[str, HeldBlock]]) -> _FileDefinitions:
        columns: _FileDefinitions = defaultdict(lambda: defaultdict(list))
        for content in sorted({self._find_file_schema(*item) for item in items} - {b""}):
            for name, definition in decode_schema(content).items():
                columns[name][definition].append(content)
        return columns

    def _find_file_schema(self, key: str, block: HeldBlock) -> bytes:
        """Return the encoded schema of a block with rows."""
        replicas = self._difference.replicas
        if not block.row_count:
            return b""
        if schema := self._single_schemas[block.holders[0]]:
            return schema
        for worker, file in replicas.iterate_files(key) if self._has_schemas else ():
            if schemas := replicas.inventories[worker].schemas:
                return schemas[file.schema_index]
        return b""


def _describe_definition(definition: ColumnDefinition) -> str:
    is_short = len(definition.categories) <= 20
    return format_definition(definition) if is_short else f"ordered {format_type(definition.type)}"
