"""Large, immutable parts of a model, which are referred to by digest: graphs, tables and fits.

A model carries each one once. Designs and requests have only its digest, by which a process finds
it for as long as any `Attachment` of that content exists there. See journal/attachments.md.
"""

import re
from _thread import allocate_lock  # every command imports this module, and few need `threading`
from weakref import WeakValueDictionary

import msgspec

from fewround.errors import RefusalError
from fewround.limits import MAXIMUM_ATTACHMENT_BYTES, MAXIMUM_UNPACKED_ATTACHMENT_BYTES

_PREFIX = "attachment:"
_DIGEST = re.compile(f"{_PREFIX}[0-9a-f]{{64}}".encode())


class _SharedContent(msgspec.Struct, weakref=True):
    content: bytes


_contents = WeakValueDictionary[str, _SharedContent]()  # by digest
_lock = allocate_lock()


class Attachment(msgspec.Struct, frozen=True, dict=True, forbid_unknown_fields=True):
    digest: str
    content: bytes  # JSON or an encoded table, compressed with Zstandard
    description: str = ""  # such as "35,000 keys (3f2a9c01)"; `resolve_attachments` sets it

    def __post_init__(self) -> None:
        with _lock:
            shared = _contents.get(self.digest)
            if shared is None or shared.content != self.content:
                if self.digest != _compute_digest(self.content):
                    raise ValueError("the content of an attachment does not match its `digest`")
                shared = _contents[self.digest] = _SharedContent(self.content)
        self.__dict__["shared"] = shared
        msgspec.structs.force_setattr(self, "content", shared.content)

    def __repr__(self) -> str:
        return f"<Attachment of {len(self.content):,} bytes>"


def _compute_digest(content: bytes) -> str:
    import hashlib

    return _PREFIX + hashlib.sha256(content).hexdigest()


def is_digest(value: object) -> bool:
    return isinstance(value, str) and value.isascii() and bool(_DIGEST.fullmatch(value.encode()))


def abbreviate_digest(digest: str) -> str:
    return digest.removeprefix(_PREFIX)[:8]


def list_digests(encoded: bytes | msgspec.Raw) -> list[str]:
    """Return the digests in the JSON or MessagePack `encoded`. A label may look like one."""
    return [digest.decode() for digest in dict.fromkeys(_DIGEST.findall(encoded))]


def find_attachment(digest: str) -> Attachment | None:
    with _lock:
        shared = _contents.get(digest)
    return Attachment(digest, shared.content) if shared else None


def pack_attachment(text: bytes, subject: str) -> Attachment:
    """Return `text` as an attachment. `subject`, such as "The table 'zones'", begins a refusal."""
    import zstandard

    if len(text) <= MAXIMUM_UNPACKED_ATTACHMENT_BYTES:
        content = bytes(memoryview(zstandard.compress(text)))  # the copy has no spare capacity
        if len(content) <= MAXIMUM_ATTACHMENT_BYTES:
            return Attachment(_compute_digest(content), content)
    message = (
        f"{subject} exceeds {MAXIMUM_UNPACKED_ATTACHMENT_BYTES >> 20} MiB, or"
        f" {MAXIMUM_ATTACHMENT_BYTES >> 20} MiB when compressed. Remove what is unused."
    )
    raise RefusalError("limit_exceeded", message)


def unpack_attachment(digest: str) -> bytes:
    """Return the content, or raise `ValueError` if it is missing or damaged."""
    import zstandard

    if (attachment := find_attachment(digest)) is None:
        raise ValueError(f"`attachments` lacks {digest[:100]}")
    try:
        size = zstandard.frame_content_size(attachment.content)
        if not 0 <= size <= MAXIMUM_UNPACKED_ATTACHMENT_BYTES:
            raise ValueError(f"its content states the size {size:,}")
        return zstandard.decompress(attachment.content)
    except zstandard.ZstdError as error:
        raise ValueError(str(error)) from None
