"""A model in its saved form, with digests for its graphs, tables and components."""

import functools
from collections.abc import Iterable
from typing import Any

import msgspec
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.lookup_tables import summarize_table
from fewround.expressions.table_encoding import encode_table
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
        encode = encode_table if option == "tables" else msgspec.json.encode
        attachments.append(pack_attachment(encode(content), subject))
        return attachments[-1].digest

    options = {option: getattr(specification, option) or {} for option in ATTACHED_OPTIONS}
    _check_limits(sum(map(len, options.values())), 0)
    digests = {
        option: {name: attach_content(option, name, item) for name, item in items.items()} or None
        for option, items in options.items()
    }
    descriptions = {
        digest: _describe_attachment(option, name, digest)
        for option, items in digests.items()
        for name, digest in (items or {}).items()
    }
    described = (replace(x, description=descriptions.get(x.digest, "")) for x in attachments)
    return select_attachments(replace(specification, **digests), described)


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


@functools.lru_cache(maxsize=256)
def _describe_attachment(option: str, name: str, digest: str) -> str:
    """It refuses one that is not valid."""
    if option == "models":
        return f"job {read_component(digest).job_id}"
    if option == "graphs":
        return f"{len(load_graph({name: digest}, name)):,} pairs ({abbreviate_digest(digest)})"
    return f"{summarize_table(digest, name).key_count:,} keys ({abbreviate_digest(digest)})"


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
