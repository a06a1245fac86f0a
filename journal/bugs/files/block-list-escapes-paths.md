# `block list` escaped characters that `--files` needs

An independent tester (a model) of the clients and connectors found it (`block_list_escapes_no_break_space`).
A partition such as `10 000` with a no-break space was listed as `\xa0`, so every commit with that list was refused.

The list went through the escaping for terminals. A file or a pipe now gets its UTF-8 bytes, and a terminal still no control
character. The cost was not measured. `test_block_list_writes_paths_as_files_reads_them` in `tests/cli/test_main.py` shows it.
