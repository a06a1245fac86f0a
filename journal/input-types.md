# The meaning of a column, in Parquet and in CSV

## Problem

Seven ordinary inputs gave a wrong fit or a false refusal. `year()` ignored a column's time zone, a
pandas period was a month count, a UUID could not be hashed, a float partition became a factor, and
`start >= '2024-01-01'` ordered `31/12/2023` by code point. In CSV, one column's version numbers
decided another's decimal mark, which scaled it by 1,000, and only English rows of totals were found.

## Logical types

[A stored schema](dataset-schema.md) has since replaced the discovery of types in the first pass.

- **Convert to local time when decoding.** Not built. `hash()` would change between releases, two
  zones could not be compared, and fits of 0.2.0 need the instants from the same cache.
- **Read each block in its own zone.** Not built. DuckDB or Spark may export the same rows in UTC,
  and `predict` would then disagree with the fit without a sign.
- **Chosen: columns keep their stored values and a tag, and the fit saves the interpretation**
  (`model/column_types.py`). The first pass reads each column in its own zone, so saving the zone
  costs no exchange. A saved design without `ignores_logical_types` is from 0.2.0 and gets it set.

Partition values stay text in storage and are typed in the same place, so one that turns out to be
text keeps its spelling. Typing every float would merge the versions `1.1` and `1.10`, and accepting
only the shortest spelling would leave the decimals `1.50` and `2.25` as text. Workers therefore
report each fraction's length: padding is numeric only if all lengths are equal.

Extension types are refused, because a worker lacks the library that defines them. A period could be
its start or its end, so no conversion is an obvious default.

| Per million rows, one run on a busy machine | No zone | `Europe/Paris` |
|---|---|---|
| `year(x)` | 33 ms | 72 ms |
| `x >= '2021-01-01'` | 1 ms | 1 ms, because only the constant is converted |

A million distinct UUIDs take 1.1 s to become labels, once per cache fill, and 0.12 s to hash.
Hashing their bytes would be faster, but a CSV export would then get another holdout.

## CSV

pyarrow reads every column as dictionary-encoded text in one call, and each rule runs once per
distinct cell. Neither pyarrow's nor DuckDB's inference was adopted: inference picks one reading of
`01/02/2024` or falls back to text, and these are the cases that must be refused. The header is still
read first, because pyarrow needs the delimiter and 0.2.0 documents its detection.

The file is 142 MB: freMTPL2 four times, with a unique id and a float column. Memory is the rise of
the peak resident size. There were three runs each, side by side, at a load average above 30.

| Reader | Bytes of memory per byte of CSV | Seconds |
|---|---|---|
| 0.2.0 | 13.4 | 14.7 to 21.4 |
| Now | 4.3 to 4.5 | 4.9 to 5.8 |
| `pyarrow.csv.read_csv`, one thread | 4.6 to 4.8 | 0.7 to 1.2 |
| `pyarrow.csv.read_csv`, 32 threads | 6.3 to 6.6 | 0.14 to 0.26 |

The first version took 11 s: one date pattern with `\pL` ran on every distinct number. Trying only
the layouts that the first 1,000 distinct cells show removed 5 s.

| Rule | Rejected alternative |
|---|---|
| Other columns settle `1.250` only if the delimiter's convention agrees | Any other fraction: `1.2`, `10.2024` and `1,2` are not numbers |
| Placeholders are few distinct words among more distinct numbers | A list of words, which knows only some languages; the share of rows, which missed a mostly empty column |
| A last row is a total if it sums 10 nonzero values, or sums half of the numeric columns and has a label | Any matching sum: sparse claim counts such as 1, 1, 2 match by chance |
| The order of day and month is found per column | Per file: one option settles it with no guess |
| `--date-format` applies where it matches exactly, or to a named column | Using its field order for other layouts: `%Y%m%d` for one column made another's `25/12/23` the year 2025. Plain `strptime`: it read `202411` as 1 January. A full round trip through `strftime`: it rejects `1/2/2024` |

The four English labels of a total remain, for a row that holds averages.
