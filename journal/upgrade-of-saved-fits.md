# Saved fits are upgraded once, on loading

## Problem

The meanings of earlier releases were flags in `Roles`: the columns to read in the old way, and the nodes that a later job
had added and that must not be. Binding, evaluation, clusters, added terms and pure premiums each kept those lists
up to date. A refit parses its texts again, so another module mapped the new parse back to the saved comparisons of bands,
and refused a fit in which two spellings were now parsed alike (R1). The declarations of 0.6.0 would have added a layer.

## Options

| Option | Result |
|---|---|
| The old reading as part of a column's type | A new term, condition or cluster on that column would inherit it. Long decimal identifiers would merge clusters again |
| Operators after the read, such as `float64(x)` | Composing accents and applying the zone of INT96 lose what the old reading needs |
| Rewrite only the expressions | The next refit parses the texts, and needs the mapping again |
| Rewrite the expressions and the texts (chosen) | `legacy(x)` and `code_points(x)` are ordinary syntax. Nothing after loading knows the release |

## Decisions

- A rewritten operand becomes a named term whose name is its old text. Coefficients keep their names, and the summary
  prints the definition. It needed no new field in the model.
- One rule rewrites expressions and texts. It also gives an evaluation's `where` the operators of the fitted condition, and
  `--design-from` those of the texts that it repeats. A second rewriter for texts took 70 more lines.
- `fold_by` is not rewritten. Only `--design-from` could repeat it, and the folds of a new fit decide no saved price or holdout.
- `legacy` is put only under operators whose value it can change. Arithmetic converts to float64 anyway, and a wrapped slope
  would have lost its curve in tables.
- The document is never changed, so its checksum holds. `load_model` upgrades the design for every reader, and
  `upgrade_result` also the texts of a job's fit.

## What failed

- Listing a formula's operands with its parser made `refit` and `predict` import formulaic, which the commands block
  because it is slow. The operands now come from the names of the terms.
- The first check of periods under `code_points` compared only labels of one notation. `Jan 2024` from a spreadsheet then
  passed against `2024-07`, which 0.5.0 had refused.
