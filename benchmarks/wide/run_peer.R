# Usage: Rscript run_peer.R bam|glmmTMB FILE.csv CORES. Prints the seconds and the four slopes.
arguments <- commandArgs(TRUE)
rows <- read.csv(arguments[2])
core_count <- as.integer(arguments[3])
numbers <- c("value", "tenure", "power", "mileage")
factors <- setdiff(names(rows), c(numbers, "district", "exposure", "claims"))
rows[factors] <- lapply(rows[factors], factor)
dense <- c(numbers, setdiff(factors, c("postcode", "vehicle")), "offset(log(exposure))")
if (arguments[1] == "bam") {
  suppressMessages(library(mgcv))
  formula <- reformulate(c(dense, "s(postcode, bs = 're')", "s(vehicle, bs = 're')"), "claims")
  timing <- system.time(fit <- bam(formula, poisson, rows, discrete = TRUE, nthreads = core_count))
  slopes <- coef(fit)[numbers]
} else {
  suppressMessages(library(glmmTMB))
  formula <- reformulate(c(dense, "(1 | postcode)", "(1 | vehicle)"), "claims")
  timing <- system.time(fit <- glmmTMB(formula, rows, poisson, REML = TRUE, sparseX = c(cond = TRUE),
                                       control = glmmTMBControl(parallel = core_count)))
  slopes <- fixef(fit)$cond[numbers]
}
cat(timing[[3]], sprintf("%.12g", slopes))
