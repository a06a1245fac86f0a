# `delivery create` listed unfinished output

- **Found by:** an independent tester (a model): `selected_path_ignores_temporary_directory`,
  `delivery_create_lists_temporary_files`, `delivery_create_ignores_crashed_writer`.
- **Showed:** It exited with 0, and stated half of a month, a temporary directory, or no month at all.
- **Cause:** It looked only below each `PATH`, lacked the scan's pattern for visible temporary names, and ignored the writers'
  plans.
- **Fix:** It applies both of the scan's patterns, also in each directory above a `PATH`, and refuses a pending plan or a delivery
  with an unfinished part. A writer refuses to remove a file with such a name, unless its glob spells that name or a delivery
  added it.
- **Cost:** A directory such as `kind=body.part` must be passed as a `PATH`.
- **Test:** `tests/cli/test_delivery_create.py`.
