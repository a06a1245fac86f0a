# Existing tests whose expectations changed in 0.7.0

A test may change only as far as a changed rule requires. Each entry names the test, the rule, and what the test still requires.

## Format 6

- `results/test_scoring.py` and `store/test_repository.py` use version 7, instead of 6, as a format that is later than this release's.

## Fits

## Commits

## Runs and holds

## Copies, erasure and outputs

- `placement/test_missing_files.py`, the missed correction of a worker that shares no other file: the list no longer overwrites an unexpired snapshot's last copy. The test expects
  the file as `blocked`, and then the same list as before once another worker has retained that copy.
- `end_to_end/scoring/test_scoring_faults.py`, `test_overwrite_needs_no_retired_worker`: a scored output now refuses a drain and a retirement. The test expects both refusals, retires with
  `allow_loss`, and requires the same output as before.
- `coordinator/jobs/test_repeated_requests.py`, the scan that saves a member: it retires the worker in the store, since the set in memory is gone. Its assertion is unchanged.
- `worker/test_output_directory.py`: the injection of crashes has moved into a helper. Its assertions are unchanged.

## Stores, requests and access

## Tables

## Prices

## Wide factors

- `test_refit_in_which_every_graph_label_is_new_is_verified` lost its xfail mark.
- `support/portfolios.py` passes a start as a `SavedFit`, as the product does, and no longer as a whole result. No expectation changed.

## Memory
