"""The replaced files that a plain location keeps as `_retained/DELIVERY/ORIGINAL_PATH`."""

from collections.abc import Iterator

from fewround.locations.storage import Storage
from fewround.protocol.deliveries import RETAINED_DIRECTORY
from fewround.protocol.shares import Listing, ListingQuery, pack_sources
from fewround.protocol.sources import Source


def iterate_retained_sources(storage: Storage, location: str) -> Iterator[tuple[str, Source]]:
    """Yield each file's DELIVERY, and a source whose `path` is its ORIGINAL_PATH."""
    directory = f"{location}/{RETAINED_DIRECTORY}"
    for info in storage.list_objects(directory):
        name, _, path = info.uri[len(directory) + 1 :].partition("/")
        yield name, Source(info.uri, len(info.uri) - len(path), info.size, info.etag)


def list_retained_files(storage: Storage, query: ListingQuery) -> Listing:
    retained = iterate_retained_sources(storage, storage.check_uri(query.uri))
    found = [(name, source) for name, source in retained if source.path in query.retained_paths]
    sources = [source for name, source in found if name in query.delivery_names]
    found_paths = {source.path for source in sources}
    sources += (source for _, source in found if source.path not in found_paths)
    digest, content = pack_sources(sources)
    return Listing(format="plain", digest=digest, sources=content)
