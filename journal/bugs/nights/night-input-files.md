# The nightly script identified files by name, and read them twice

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `replaced_design_file_is_ignored`, `night_with_piped_list_cannot_be_repeated`,
  `edit_during_night_pins_other_model`.
- **Symptom.** A new design was ignored, a piped list was empty at a retry, and an edit changed later nights' model.
- **Cause.** It hashed paths, and passed them to several commands.
- **Fix.** It copies each input once, and hashes and uses the copy.
- **Cost.** With a `DESIGN_FROM` file, the first night after the upgrade runs `fit`.
- **Test.** `end_to_end/nights/test_nightly_script.py`
