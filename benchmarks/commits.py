"""Times a first commit and the commits of the following nights, each of which changes 2%."""

import shutil

from support import (
    DATASET,
    create_parser,
    describe_seconds,
    prepare_machine,
    run_command,
    start_cluster,
)


def main():
    parser = create_parser(__doc__, 50_000_000)
    parser.set_defaults(workers=1, cores=1)
    arguments = parser.parse_args()
    with prepare_machine(arguments) as directory:
        data_root = directory / "commits"
        shutil.rmtree(data_root, ignore_errors=True)
        words = ["synth", data_root, "--rows", arguments.rows, "--workers", arguments.workers]
        run_command(*words)
        with start_cluster(data_root) as cluster:
            print(f"first commit {cluster.commit_seconds:.3f} s", flush=True)
            times = []
            for night in range(1, arguments.repeats + 1):
                run_command(*words, "--night", night)
                outcome, seconds = cluster.run_command("dataset", "commit", DATASET)
                row_count = sum(change["row_count"] for change in outcome["changes"])
                print(f"night {night}: {seconds:.3f} s for {row_count:,} rows", flush=True)
                times.append(seconds)
    print(f"nights {describe_seconds(times)}")


if __name__ == "__main__":
    main()
