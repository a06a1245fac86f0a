# Commands lost their output

- **Found by** an independent tester (a model), on clients: `unbuffered_output_is_truncated`,
  `interrupt_prints_no_json_object`.
- **Symptom:** `tables` exited with 0 after a partial write, and Ctrl-C printed no JSON.
- **Cause:** A raw write may be partial, and an interrupt bypassed `report_error`.
- **Fix:** Standard output always has a buffered writer, and an interrupt is an error like others.
- **Cost:** not measured.
- **Test:** `tests/cli/test_interruptions.py`.
