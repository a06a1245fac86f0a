# A damaged backup was restored in part, or gave a traceback

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `damaged_backup_restores_in_part`, `damaged_backup_gives_traceback`.
- **Symptom.** One flipped bit in the ZIP directory hid the later entries.
- **Cause.** `testzip` checks only the entries that it finds, and only some exceptions were caught.
- **Fix.** The listed entries must fill the file up to its directory, and pass the verification of a whole store. Both
  checks apply to earlier backups too. Any parsing error means damage.
- **Cost.** A restore holds the backup in memory.
- **Test.** `store/test_damage.py` flips every bit of a directory.
