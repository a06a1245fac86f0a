"""Times robust and clustered errors, the binomial links and the estimated shape, on loaded rows.

`verify --recompute` checks the last fit of each case.
"""

from support import (
    create_parser,
    describe_exchanges,
    describe_seconds,
    generate_data,
    prepare_machine,
    start_cluster,
)

COUNT, EVENT = "claim_count", "I(claim_count > 0)"
EXPOSURE, BINOMIAL = {"exposure": "exposure"}, {"family": "binomial"}
# Multiplying the counts makes them overdispersed, so that the shape has a finite estimate.
OVERDISPERSED = "I(2 * claim_count)"
CASES = {
    "poisson": (COUNT, EXPOSURE),
    "robust": (COUNT, EXPOSURE | {"covariance": "robust"}),
    "cluster": (COUNT, EXPOSURE | {"cluster": "policy_id"}),
    "logit": (EVENT, BINOMIAL),
    "probit": (EVENT, BINOMIAL | {"link": "probit"}),
    "cloglog": (EVENT, BINOMIAL | {"link": "cloglog"}),
    "shape": (OVERDISPERSED, EXPOSURE | {"family": "negative_binomial", "shape": "auto"}),
}


def main():
    arguments = create_parser(__doc__, 20_000_000).parse_args()
    with prepare_machine(arguments) as directory:
        options = {"rows": arguments.rows, "workers": arguments.workers, "seed": arguments.seed}
        claim_rate = max(0.005, 25_000 / arguments.rows)
        data_root, truth = generate_data(directory, claim_rate=claim_rate, **options)
        terms = truth["formula"].partition(" ~ ")[2]
        with start_cluster(data_root) as cluster:
            for name, (response, model) in CASES.items():
                count = 1 + arguments.repeats  # the first fit loads the columns
                runs = [cluster.fit(f"{response} ~ {terms}", **model) for _ in range(count)][1:]
                document = runs[-1][0]
                cluster.run_command("verify", document["job_id"], "--recompute")
                print(f"{name:<8} {describe_seconds([seconds for _, seconds in runs])}")
                size = document["manifest"]["diagnostics"]["network_bytes"]
                error = document.get("sketch_error")
                print(f"  {describe_exchanges(document)}; {size:,} bytes; sketch error {error}")


if __name__ == "__main__":
    main()
