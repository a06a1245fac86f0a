"""Times the main model with two of its numbers as splines, and glum on the same columns.

Times are seconds from submission to result on loaded columns, as median (worst).
"""

import json
import statistics
import subprocess
import time
from pathlib import Path

import numpy as np
from support import DATASET, create_parser, describe_exchanges, prepare_machine, start_cluster

from fewround import Client
from fewround.synthetic.generator import generate_table
from fewround.synthetic.partition import partition_table
from fewround.synthetic.portfolio import MAIN_FORMULA
from fewround.synthetic.settings import Settings

# What replaces `vehicle_age` and `annual_mileage`.
CASES = {
    "linear": ("vehicle_age", "annual_mileage"),
    "integers, df=6": ("bs(whole_age, df=6)", "bs(whole_mileage, df=6)"),
    "integers, df=8 and 16": ("bs(whole_age, df=8)", "bs(whole_mileage, df=16)"),
    "integers, cr": ("cr(whole_age, df=6)", "cr(whole_mileage, df=6)"),
    "floats, df=6": ("bs(vehicle_age, df=6)", "bs(annual_mileage, df=6)"),
    "floats, df=15": ("bs(vehicle_age, df=15)", "bs(annual_mileage, df=15)"),
}
PEER_CASES = ("integers, df=6", "floats, df=6")


def write_data(directory, arguments):
    data_root = directory / f"splines_rows={arguments.rows}_workers={arguments.workers}"
    if not data_root.exists():
        claim_rate = max(0.005, 25_000 / arguments.rows)
        table = generate_table(arguments.rows, claim_rate=claim_rate, seed=arguments.seed)
        for name, source in (("whole_age", "vehicle_age"), ("whole_mileage", "annual_mileage")):
            table = table.append_column(name, [table[source].to_numpy().astype(np.int32)])
        settings = Settings(row_count=arguments.rows, worker_count=arguments.workers)
        partition_table(table, data_root, settings)
    return data_root


def create_formula(case):
    age, mileage = CASES[case]
    return MAIN_FORMULA.replace("vehicle_age", age).replace("annual_mileage", mileage)


def time_cases(client, repeat_count):
    fits, seconds = {}, {case: [] for case in CASES}
    for _ in range(repeat_count + 1):
        for case, times in seconds.items():
            started_at = time.perf_counter()
            fits[case] = client.fit(DATASET, create_formula(case), exposure="exposure")
            times.append(time.perf_counter() - started_at)
    for case, (_, *times) in seconds.items():
        print(f"{case}: {statistics.median(times):.3f} ({max(times):.3f})")
        print(f"    {describe_exchanges(fits[case].document)}")
        print(f"    drift bounds {fits[case].result.manifest.diagnostics.round_drift_bounds}")
    return fits


def time_glum(python, data_root, fit):
    script = Path(__file__).parent / "peers" / "run_glum_splines.py"
    command = [python, script, data_root, fit.result.model.formula]
    report = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    estimates = report.pop("estimates")
    drift = max(abs(estimates[name] - fit.params[name]) / fit.bse[name] for name in estimates)
    return f"{report}, {drift:.4f} standard errors from this fit"


def main():
    parser = create_parser(__doc__, 20_000_000)
    parser.add_argument("--peer-python", help="an interpreter that has glum")
    arguments = parser.parse_args()
    with prepare_machine(arguments) as directory:
        data_root = write_data(directory, arguments)
        with start_cluster(data_root) as cluster:
            fits = time_cases(Client(cluster.config), arguments.repeats)
        for case in PEER_CASES if arguments.peer_python else ():
            print(f"glum, {case}: {time_glum(arguments.peer_python, data_root, fits[case])}")


if __name__ == "__main__":
    main()
