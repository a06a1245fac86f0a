# One schema for each snapshot

## Problem

In 0.3.0 each consumer chose a column's type. The commit hashed the directory `day=2030-01-01` as text while
the fit read a date, so a half-finished compaction gave 30,000 rows for 15,000. To match keys across types, the
hash read `042` as 42, and refused distinct keys. A fit found types in its first pass, so `month=01` after
`month=12`, or `age` exported as text, changed the model of a refit. Ordered categoricals lost their order.

## Where the types come from

| Option | Outcome |
|---|---|
| One hash for all spellings of a value, and no schema | Not built. `042` must equal 42 beside `month=12` and differ from `42` in a text key |
| A pass over the new files before the hashes | Not built. It opens each file again, and adds an exchange to each commit |
| Each row sample reports its file's types | Not built. The first commit would hash rows before it knew their types, and send a schema for each file |
| **The scan reads the footer, and an inventory lists each distinct schema once** | Chosen. A file's entry grows by one byte, and the commit finds the entries of new files by binary search |

A footer cannot tell whether `"42"` or a timestamp converts, so the hash pass checks the values. With a key,
it reads another column only where the file's type is not the schema's.

An order is read from the dictionary page, through the first row of the column. pyarrow and Polars store unused
categories there. Without that page the row shows one label, which is no order; reading all rows would
have given the order of first appearance. Arrow reads an ordered dictionary of integers as plain integers.

## Where a column is converted

Converting in the reader would cache the result, but every cache key (columns, masks, samples, stored sums)
would need the schema, and a refit could not keep its own types. So a fit saves the types in `Roles`, which
those keys already contain, and a pass converts each batch's dictionary. The first version put all of a model's
types in each key, so that adding a term missed the shared samples. Keys now have only the types that they read.

| Conversion of a million rows, in each pass | Three runs |
|---|---|
| Text with 72 distinct integers | 0.1 to 0.2 ms |
| Timestamps to dates | 4 to 7 ms |
| Text with a million distinct floats | 2.8 to 3.1 s. It is right but slow; rewriting such files removes it |

A program asks for types with an ordinary request, which `resume_program` answers from the snapshot. A frame and
a snapshot of 0.3.0 have no schema, so there the request runs as a pass. It replaces three loops that repeated
an exchange when a partition turned out to be text.

## Rules that were first guessed wrong

- **"Any integer is losslessly text."** Spark compacts `month=01` into the integer 1, and `1` is not `01`: the
  repeat would be missed, and a level added. A stored number becomes text only if that type is declared.
- **"A column always keeps its type."** A user who rewrites all files to turn text into numbers would have them
  converted back. A commit that keeps no file infers the types again, apart from declared ones.
- **"Numbers win over text in a first commit."** pandas writes an empty text column as float. If the text does
  not convert, the commit hashes once more with the type text.
- **"Any change of the schema invalidates the samples."** A new column would then reread 40 billion rows. Samples
  stay valid while the columns that both schemas have agree.

## Categoricals and float32

Arrow's reader returns a categorical of numbers as plain numbers, but the footer's `pandas` and `ARROW:schema`
entries mark it. Its dictionary page is in order of first appearance, so the file holds the kind and not the
order. For text it holds both. Sorted unordered categories are ignored: they are what `astype("category")` finds in
each file, and merging `b, d` with `a, c` would make `b` the reference. Release 0.3.0 saved no type for a slope,
so its refit was refused once the column was a factor; the type now follows from the term.

A factor's label of the float32 nearest to 0.1 is 0.1, but the hashes differed. Hashing every float as float32
would merge distinct keys, so only a float64 with at most six significant digits is rounded. Float32 does not
tell all decimals of seven digits apart.

## Cost

Three alternating runs on a machine with a load average of 40 to 240, so only large differences would show.

| | 0.3.0 | Now |
|---|---|---|
| First scan, CPU time per file of 2,000 rows and 20 columns | 0.15 to 0.21 ms | 0.20 to 0.28 ms |
| Inventory of 2,000 files | 166,941 bytes | 169,483 bytes |
| First commit of 10 million rows on one core | 1.18 to 1.25 s | 1.02 to 1.35 s |
| A night's commit, median of three | 0.22 to 0.33 s | 0.21 to 0.38 s |
