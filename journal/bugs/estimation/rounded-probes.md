# Rounded probes made standard errors wrong beside very heavy rows

- **Found by:** A developer, who compared fits of very unequal exposures with the dense inverse.
- **Showed:** With two wide factors, five rows for each level and log exposures with a deviation of 4, a standard error was 3.1% off, where the limit is 1%. At a deviation of 5, and with the kept directions, it was up to 21%.
- **Cause:** The first products of the first probes have 7 bits, and a heavy row amplifies that rounding until it is the samples' whole spread. The estimate of the sampling error falls to 0 as all probes are drawn, but rounding does not cancel.
- **Fix:** Probes are rounded only while they are at most 32 pairs and a fifth of all. A fit that needs more discards them.
- **What failed:** Adding 2⁻⁷ of the spread to the estimated error left 15%. More bits in the later products left 15% too.
- **Result:** Sixteen fits with deviations from 0.5 to 5 are within 0.08%.
- **Cost:** Such a fit multiplies up to 64 probes again. Those with 16 probes and over 80 levels in each factor are unchanged.
- **Test:** `test_very_unequal_exposures_have_exact_errors`.

An independent tester (a model) then found an error of 3%, where a fifth of 120 rows had an exposure of 10⁶. The later products have 19 bits, and they cancel in a slow direction.
Once a fit keeps such directions, all its products have 40 bits, and that error is 0.002%. The test for it also showed degrees of freedom over 1% off with stated strengths, since they came from the first 16 probes.
A fit now draws probes until their standard deviation is 0.3%. The test is `test_many_rows_with_a_million_times_the_exposure_have_exact_errors`.
