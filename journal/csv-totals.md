# Totals in CSV files

## Problem

A row of subtotals counts its claims twice. Release 0.5.0 searched every file for rows that sum other rows, with 280
lines and six tuned constants. Six entries (`bugs/csv/csv-*.md`, `bugs/csv/discount-hides-subtotals.md`) each moved one of its
thresholds, and it still had one wrong answer and one false refusal.

## Two files with the same cells

| policy | year | exposure | claims | premium |
|---|---|---|---|---|
| 1000 | 2023 | 1.0 | 0 | |
| 1000 | 2024 | 0.5 | 0 | 300 |
| 1000 | 2024 | 0.5 | 0 | 300 |

In one book, the first row is a policy's first year, which has no previous premium. In another, it is the subtotal of
the two rows below it, and 2023 is the code of such rows. No reader can tell them apart, so only the source can.

## Options

| Option | Result |
|---|---|
| Keep the search | Each threshold trades the wrong answer for the false refusal |
| Refuse a label such as `Total` only if its row is a sum | Needs the same search for the groups, and misses totals of means or of rounded cells |
| **Refuse such a label always, and verify a stated total** | Chosen. The rule has one sentence, and reads each distinct cell once |

`--keep-label` states that a label belongs to observations. `--text COLUMN` was rejected for that purpose, because a
user who passes it to keep leading zeros would lose the check without knowing. The test of the last row stays, since
that is where a spreadsheet puts an unlabelled sum, and `--keep-last-row` overrides it.

## What users lose

Subtotals with an empty label are no longer found without `--expect-total`, and a real label `Total` or `All` needs
`--keep-label` once. `predict` needs neither for the labels of its fit.
