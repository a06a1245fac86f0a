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

### A shape that "is 0"

A penalized pilot can leave one row of a skewed column with an enormous mean. That row dominates both
sums of the moment estimate, which is then exactly 1, the initial shape. The step was 0, and the
safeguard bisected a bracket whose lower end was still 0. A moment step is now taken only if it moves.
Skipping the shape until a first round would also avoid this, at the cost of a round; it was not built.

Refusals of 120 fits of 1,000 rows, with true shapes of 0.3, 1.5 and 6 and a lognormal `x`:

| Terms | 0.3.0 | Now |
|---|---|---|
| `bs(x, df=4) + C(level, credibility=10)` | 22 | 0 |
| `x + I(x**2) + C(level, credibility=auto)` | 11 | 0 |
| `increasing(bs(x, df=4)) + age` | 0 | 0 |

The table omits the refusals of counts that are not overdispersed. The first model has six, and in
each the Poisson fit's Σ((y − μ)² − y) is negative. Every shape is within 0.0101 standard errors of the
maximum at its means. On 12 seeds, the first model's is within 0.004 of `MASS::theta.ml` at mgcv's
means, and 0.40 to 0.46 standard errors above that of mgcv's `nb()`, which is a REML estimate.

### Folds and holdouts

A noise model gets a small shape, and a small shape makes every deviance small, so held-out deviances
ranked it first. The options:

1. A deviance against the saturated Poisson model, which is comparable. But `deviance` would no longer
   be R's, nor that of the fit. Not built.
2. Refuse `auto` with folds or a holdout. That removes a sound use.
3. Report the held-out log-likelihood, and print it instead of the deviance. **Chosen.** It needs no
   further exchange: the folds partition the fitted rows, whose saturated log-likelihood is known.

Against `glm.nb` and `dnbinom` on 12 seeds of 1,000 rows, the holdout's is within 0.005. That of four
folds is 0.1 to 1.7 higher, of about −1,000, because R estimates the shape in each fold and fewround
keeps that of all rows. One parameter's optimism is about 1, for any formula.

## Derivation of the curvature rates

The rates were first only checked on a grid. Each bounds the derivative of the logarithm of a row's
information, observed or expected. A fractional response mixes a success and a failure, so it keeps their bound.

**Cloglog.** Let t = exp(η), s = t / (eᵗ − 1) and e = s + t − 1. From 1 − t/2 ≤ s ≤ 1, t/2 ≤ e ≤ t.
A failure has the information t, whose rate is 1. A success has s e, with the rate t/e − (2s + t − 1).
The first part is in [1, 2] and the second in [1, 1 + t], so the rate is in [−t, 1]. The expected
information t s has the rate 1 − e. All are at most max(1, t) in magnitude.

**Probit.** Let λ = φ(η) / Φ(η), and let d = λ + η and v be the mean and the variance of N(η, 1) truncated to
positive values. Both rise with η, v < d², d(0) = 0.798 and v(0) = 0.363. A success has the information
w = λ d = 1 − v, which falls at the rate r = d − v/d > 0. A failure is its mirror image.

- For η ≥ 0, r = η + (2w − 1) / d. The last term is at most its value at 0, which is 0.343.
- For η < 0, v' = w r ≤ d(0), so v ≥ v(0) − d(0) abs(η), and r ≤ d(0) − v / d(0) ≤ 0.343 + abs(η).
- The expected information λ(η) λ(−η) is even, and for η > 0 falls at the rate
  d(η) − d(−η) = η + λ(η) − d(−η). From 0.85 on, λ(η) < 0.35. Below it, d' = v gives
  λ(η) − d(−η) ≤ v(0) η < 0.31.

## The rates of the other families

| Family | f″ is proportional to | f‴ / f″ |
|---|---|---|
| Poisson | μ | 1 |
| Binomial, logit | μ(1 − μ) | 1 − 2μ |
| Gamma | y / μ | −1 |
| Tweedie, power p | (p − 1) y μ^(1−p) + (2 − p) μ^(2−p) | between 1 − p and 2 − p |
| Negative binomial, shape k | μ / (μ + k)² | (k − μ) / (k + μ) |
| Gaussian | 1 | 0: the step is exact |

For probit and cloglog, a certificate counts only if a + s < 0.25 M. M stops at 30.35 and 300, beyond which a correctly
classified row adds less than 10⁻¹²⁰ to any sum.
