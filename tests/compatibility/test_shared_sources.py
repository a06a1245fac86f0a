"""The sources and table versions that 0.6.0 has saved keep their meaning."""

import msgspec

from fewround.protocol.sources import Source, TableVersion, decode_source, encode_source

# As release 0.6.0 encodes them.
PLAIN_SOURCE = bytes.fromhex("98ab73333a2f2f6c616b652f610a05a465746167a09090c0")
TABLE_SOURCE = bytes.fromhex("98ab73333a2f2f6c616b652f610a05a0a36b6579909002")
TABLE_VERSION = bytes.fromhex("94a26964070209")


def test_a_source_without_a_sequence_keeps_its_key():
    assert encode_source(Source("s3://lake/a", 10, 5, "etag")) == PLAIN_SOURCE
    source = Source("s3://lake/a", 10, 5, schema_key="key", stored_row_count=2)
    assert (decode_source(TABLE_SOURCE), encode_source(source)) == (source, TABLE_SOURCE)


def test_a_table_version_has_no_schema_id():
    assert msgspec.msgpack.decode(TABLE_VERSION, type=TableVersion) == TableVersion("id", 7, 2, 9)
