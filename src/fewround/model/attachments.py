"""A model in its saved form, with digests for its graphs, tables and components."""

import functools
from collections.abc import Iterable
from typing import Any

import msgspec
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.lookup_tables import summarize_table
from fewround.limits import MAXIMUM_ATTACHMENT_BYTES, MAXIMUM_ATTACHMENT_COUNT
from fewround.model.design.graphs import load_graph
from fewround.model.design.predictions import (
    ComponentSource,
    create_component_content,
    read_component,
)
from fewround.protocol.attachments import (
    Attachment,
    abbreviate_digest,
    is_digest,
    pack_attachment,
)
from fewround.protocol.specification import ATTACHED_OPTIONS, ModelSpecification


def resolve_attachments(
    specification: ModelSpecification, others: Iterable[Attachment] = ()
) -> ModelSpecification:
    """Return `specification` with digests, and with the attachments that it needs.

    Those that it lacks may be among `others`.
    """
    attachments = [*others, *(specification.attachments or ())]
    known = {attachment.digest for attachment in attachments}

    def attach_content(option: str, name: str, content: Any) -> str:
        subject = f"The {option.removesuffix('s')} {name!r}"
        if isinstance(content, str):
            if content not in known:
                message = (
                    f"{subject} is {content[:100]!r}, which is not the digest of one of the model's"
                    " `attachments`. Send its content instead."
                )
                raise RefusalError("invalid_model", message, [option])
            return content
        if option == "models":
            source = _read_source(subject, content)
            attachments.extend(source.model.attachments or ())
            content = create_component_content(source)
        attachments.append(pack_attachment(content, subject))
        return attachments[-1].digest

    options = {option: getattr(specification, option) or {} for option in ATTACHED_OPTIONS}
    _check_limits(sum(map(len, options.values())), 0)
    digests = {
        option: {name: attach_content(option, name, item) for name, item in items.items()} or None
        for option, items in options.items()
    }
    resolved = select_attachments(replace(specification, **digests), attachments)
    describe_attachments(resolved)  # it reads each one
    return resolved


def select_attachments(
    specification: ModelSpecification, attachments: Iterable[Attachment]
) -> ModelSpecification:
    """Return `specification` with those of `attachments` that it or its components refer to."""
    options = (getattr(specification, option) or {} for option in ATTACHED_OPTIONS)
    digests = {value for items in options for value in items.values() if is_digest(value)}
    digests.update(*(read_component(str(x)).digests for x in (specification.models or {}).values()))
    selected = {item.digest: item for item in attachments if item.digest in digests}
    _check_limits(len(digests), sum(len(item.content) for item in selected.values()))
    if missing := sorted(digests - selected.keys()):
        message = f"The model's `attachments` lack {missing[0]}. Send the fit as it was saved."
        raise RefusalError("invalid_model", message, ["attachments"])
    return replace(specification, attachments=tuple(map(selected.pop, sorted(digests))) or None)


def describe_attachments(specification: ModelSpecification) -> dict[str, str]:
    """Return, by texts such as "table zones", ones such as "35,000 keys (3f2a9c01)"."""
    descriptions = {}
    for name, graph in (specification.graphs or {}).items():
        descriptions[f"graph {name}"] = (
            _describe_graph(name, graph) if isinstance(graph, str) else f"{len(graph):,} pairs"
        )
    for name, table in (specification.tables or {}).items():
        count = summarize_table(str(table), name).key_count
        descriptions[f"table {name}"] = f"{count:,} keys ({abbreviate_digest(str(table))})"
    for name, model in (specification.models or {}).items():
        descriptions[f"model {name}"] = f"job {read_component(str(model)).job_id}"
    return descriptions


def list_model_settings(specification: ModelSpecification) -> dict[str, Any]:
    """Return the options for display, with a description instead of each attachment."""
    omitted: dict[str, Any] = dict.fromkeys((*ATTACHED_OPTIONS, "attachments"))
    settings: dict[str, Any] = msgspec.to_builtins(replace(specification, **omitted))
    return settings | describe_attachments(specification)


@functools.lru_cache(maxsize=256)
def _describe_graph(name: str, digest: str) -> str:
    return f"{len(load_graph({name: digest}, name)):,} pairs ({abbreviate_digest(digest)})"


def _read_source(subject: str, document: dict[str, Any]) -> ComponentSource:
    try:
        return msgspec.convert(document, ComponentSource)
    except msgspec.ValidationError as error:
        message = f"{subject} is not the result of a fit: {error}."
        raise RefusalError("invalid_model", message, ["models"]) from None


def _check_limits(count: int, byte_count: int) -> None:
    if count > MAXIMUM_ATTACHMENT_COUNT or byte_count > MAXIMUM_ATTACHMENT_BYTES:
        message = (
            f"A model has at most {MAXIMUM_ATTACHMENT_COUNT} graphs, tables and models, with"
            f" {MAXIMUM_ATTACHMENT_BYTES >> 20} MiB when compressed. Remove what it does not use."
        )
        raise RefusalError("limit_exceeded", message, ["attachments"])
