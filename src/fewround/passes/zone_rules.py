"""The time zone rules with which a worker reads rows. All replies of a job must have the same."""

from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

from msgspec import Struct, structs

from fewround.errors import RefusalError, abbreviate_names
from fewround.expressions.time_zones import identify_zone_rules
from fewround.model.design.design import Roles
from fewround.protocol.aggregate import Aggregate, Label
from fewround.protocol.exchange import Program, Request
from fewround.protocol.results import Result
from fewround.protocol.rows import UTC_ZONE

_LABELS_KEY = "zone_rules"  # in `Aggregate.labels`; the keys of a result begin with a digit


def list_zone_rules(roles: Roles) -> list[str]:
    """Identify the time zone rules on which the columns of a request depend."""
    names = {item.time_zone for _, item in roles.column_types if item.time_zone}
    return [identify_zone_rules(name) for name in sorted(names - {UTC_ZONE})]


def add_zone_rules(aggregate: Aggregate, request: Request[Any]) -> Aggregate:
    """Return the reply `aggregate` with this process's rules for the zones of `request`."""
    rules: set[Label] = {x for roles in _iterate_roles(request) for x in list_zone_rules(roles)}
    if not rules:
        return aggregate
    return structs.replace(aggregate, labels=aggregate.labels | {_LABELS_KEY: rules})


def require_equal_zone_rules(program: Program) -> Program:
    """Run `program`, and refuse it if a worker replies with other rules, as after a restart."""
    rules: set[Label] = set()

    def check_reply(aggregate: Aggregate) -> Aggregate:
        rules.update(aggregate.labels.get(_LABELS_KEY, ()))
        check_zone_rules(rules)
        return aggregate

    try:
        exchange = next(program)
        while True:
            exchange = program.send(check_reply((yield exchange)))
    except StopIteration as stop:
        result: Result = stop.value
        return result


def check_zone_rules(rules: Iterable[Label]) -> None:
    counts = Counter(str(item).rpartition(" ")[0] for item in rules)
    if names := sorted(name for name, count in counts.items() if count > 1):
        message = (
            f"The workers have different rules for the time zone {abbreviate_names(names)}."
            " Install one version of tzdata on all of them, restart them, and repeat the job."
        )
        raise RefusalError("invalid_configuration", message, names)


def _iterate_roles(value: object) -> Iterator[Roles]:
    if isinstance(value, Roles):
        yield value
    elif isinstance(value, Struct):
        for item in structs.astuple(value):
            yield from _iterate_roles(item)
