# A restated directory brought a reverted file back

- **Found by:** an independent tester (a model): `restated_directory_undoes_revert`.
- **Showed:** The commit exited with 0, and had the bad file.
- **Cause:** Only full lists were compared with the dropped blocks.
- **Fix:** `check_dropped_blocks` checks every delivery and list, by id at any path.
- **Cost:** A good file of a reverted delivery needs `--reinstate` once.
- **Test:** `tests/datasets/scenarios/deliveries.txt`.
