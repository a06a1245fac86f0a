# The manual's form, and its tested examples

## The problem

The manual had 40 pages and about 64,000 words, in one flat index. Only 10 pages had output that a test compared, and three
runners existed: one for those pages, one for the tutorial, and one for the README and two reference pages. The comparison
masked every fraction, so it checked no estimate.

## Choices

| Question | Options | Choice |
|---|---|---|
| Arrangement | Directories for the tutorial, guides and reference; or the index alone | The index. The changelog and the journal link to the pages, and their anchors |
| Which pages need an example | A list in the tests; or the README's table of guides | The README's table, so a new guide fails until a test runs it |
| Clusters | One for each guide; or one for all | A trial cluster that 17 pages share. A guide that adds data uses its own dataset, or runs last, and each guide that uses the cluster was also run alone after it. Guides that need another topology, or whose results are compared with a reference, start their own |
| Fractions | Masked; exact; or within a tolerance | Within 2%, 0.01 or the last digit. The pilot depends on timing, so a fit's last digits and its round count vary |
| Long output | All of it; filtered by `grep`; or `...` lines | `...`, because the reader then types the real command. `grep` remains where the lines are the point |

The 17 pages of the trial cluster ran in 60 s on three shared cores. A cluster's start takes about 5 s there, so separate clusters would add over a minute.

## What the examples found

- A model with `mean_bounds` never used stored sums, because an option outside a fixed list selects the general path. The guide
  recommends those bounds, and its example printed "Read 100% of the rows".
- With fractions compared, the error bound on the export page was out of date: 0.21% for 0.23%.
- The summary printed mean bounds as a Python dictionary.

## What failed

The first example of mean bounds passed its test and was wrong. It stated bounds of 11,000 to 14,000 for a column that the generator writes in
thousands, so any file would have broken them. A test shows that a page prints what it says, and not that the example means what it says.
The page now shows the file's mean, and the test compares it.

The first example of clustered errors had 8 clusters, against the page's own advice of at least 50.
