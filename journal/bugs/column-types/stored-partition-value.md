# A stored date could contradict its directory

- **Found by:** an independent tester (a model), on commits: `commits/stored_date_contradicts_partition`.
- **Symptom:** January's rows were committed under February's directory.
- **Cause:** Only integers and text were compared.
- **Fix:** Floats, booleans, nulls and ISO 8601 times are compared too. A time without an offset may be in any zone.
- **Cost:** Not measured.
- **Test:** `tests/blocks/metadata/test_writer_metadata.py::test_stored_value_must_agree_with_its_directory`.
