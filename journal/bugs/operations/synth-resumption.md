# A resumed `synth` was incomplete

- **Found by** an independent tester (a model), on clients: `resumed_synth_leaves_temporary_file`,
  `resumed_synth_omits_model_file`.
- **Symptom:** The dataset did not commit, or had no model file.
- **Cause:** A matching truth file was taken for a clean directory.
- **Fix:** A run removes its workers' temporary files and writes a missing model file.
- **Cost:** not measured.
- **Test:** `tests/cli/test_interruptions.py`.
