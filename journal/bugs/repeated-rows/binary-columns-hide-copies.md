# A binary column hid repeated rows

- **Found by:** an independent tester (a model), on the core and recorded histories.
- **Scripts:** `latin1_value_hides_repeated_file`, `fixed_size_binary_hides_repeated_file`.
- **Showed:** a keyless dataset took a whole file twice: 1.9 standard errors.
- **Cause:** a binary column entered the row hashes only if its type had no fixed size and its batch was valid UTF-8.
- **Fix:** the bytes of every binary type are hashed like text.
- **Cost:** a binary value that differs in each export now makes a row look new, as any other value does. Speed was
  not measured.
- **Test:** `tests/end_to_end/commits/test_repeated_rows.py`.
