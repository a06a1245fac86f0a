# Probit, cloglog and the estimated shape

## The curvature rate

Neither link has a global M with |f‴| ≤ M f″.

| Option | Cost |
|---|---|
| The rate at which the information underflows (30.35, 300) | Estimated at one or two more rounds |
| The rows' range of predictors in every round | Estimated at 40% of each round |
| **Bounds from the design, capped by the first option** | One `ranges` exchange if there is an offset or exposure |

The chosen bound is loose for polynomials, where the cap keeps it finite. At 20 million rows both links
take two rounds, as logit does: 0.44 s and 0.43 s against 0.26 s. A quarter of that is the pass for the
fitted total, which a canonical link does not need. glum 3.4.1 took 18.5 s for cloglog (dense float64,
8 cores, one run).

Traced kernels have no `erfc`. The Mills ratio times (x + 4) is one polynomial in (x − 4) / (x + 4): its
relative error is 3·10⁻¹³ at degree 17, 2·10⁻¹⁴ at 19 and 8·10⁻¹⁵ at 21, with no gain at 23. The first
start compiles 0.38 CPU-seconds more for the two links, and 0.45 for the sandwich's kernels.

## The shape

The likelihood is not concave in the shape, so only the coefficients are certified, at the reported
shape. Their expected cross information is zero, so alternation converges quickly.

At 20 million very overdispersed rows, Newton steps in 1 / shape from 1 took 15 passes. A moment
estimate from the first pass, with steps in log(shape) where the likelihood is concave in it, takes 7
(1.19 s with three rounds). Both changes were made together. A histogram of the means would let the
coordinator iterate without passes; it was not built.

On freMTPL2 the shape is 1.013948 against 1.013943 from `glm.nb`, with a standard error of 0.0456.
