# Existing tests whose expectations changed in 0.7.0

A test may change only as far as a changed rule requires. Each entry names the test, the rule, and what the test still requires.

## Format 6

- `results/test_scoring.py` and `store/test_repository.py` use version 7, instead of 6, as a format that is later than this release's.

## Fits

## Commits

## Runs and holds

## Copies, erasure and outputs

## Stores, requests and access

## Tables

## Prices

## Wide factors

- `test_refit_in_which_every_graph_label_is_new_is_verified` lost its xfail mark.
- `support/portfolios.py` passes a start as a `SavedFit`, as the product does, and no longer as a whole result. No expectation changed.

## Memory
