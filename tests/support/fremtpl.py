"""Prepares freMTPL2freq for the tests and benchmarks, from the download in docs/sample-data.md.

    python -m tests.support.fremtpl DOWNLOAD.parquet

The data is from CASdatasets by Christophe Dutang and Arthur Charpentier (DOI 10.57745/P0KHAG). Its
licence is the GPL, version 2 or later, so it is kept outside the repository.
"""

import argparse
import json
from pathlib import Path

import numpy as np
import pandas as pd

DATA_PATH = Path(__file__).parents[3] / "shared" / "data" / "freMTPL2freq.parquet"
REFERENCE_PATH = DATA_PATH.with_name("freMTPL2freq_poisson_reference.json")
MISSING_MESSAGE = f"{DATA_PATH} is absent; docs/sample-data.md says how to get freMTPL2freq"
FORMULA = (
    "ClaimNb ~ C(Area) + C(VehPower) + VehAge + DrivAge + BonusMalus + C(VehBrand) + C(VehGas)"
    " + log(Density) + C(Region)"
)

_ROW_COUNT = 678_013
_CLAIM_COUNT = 36_102
_INTEGER_COLUMNS = ("ClaimNb", "VehPower", "VehAge", "DrivAge", "BonusMalus", "Density")
_TEXT_COLUMNS = ("Area", "VehBrand", "VehGas", "Region")


def convert_columns(frame):
    """ARFF readers can return integers as floats, and labels as categories or in quotes."""
    frame = frame.astype({"IDpol": "int64"} | dict.fromkeys(_INTEGER_COLUMNS, "int32"))
    return frame.assign(**{name: frame[name].astype(str).str.strip("'") for name in _TEXT_COLUMNS})


def compute_reference(frame):
    import statsmodels.api as sm
    from formulaic import model_matrix

    response, matrix = model_matrix(FORMULA, frame)
    offset = np.log(frame.Exposure)
    fit = sm.GLM(response.ClaimNb, matrix, sm.families.Poisson(), offset=offset).fit(tol=1e-10)
    return {
        "formula": FORMULA,
        "row_count": len(frame),
        "deviance": fit.deviance,
        "null_deviance": fit.null_deviance,
        "coefficients": [
            {"name": name, "estimate": estimate, "standard_error": fit.bse[name]}
            for name, estimate in fit.params.items()
        ],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("download", type=Path)
    parser.add_argument("--output-dir", type=Path, default=DATA_PATH.parent)
    arguments = parser.parse_args()
    data_path = arguments.output_dir / DATA_PATH.name
    if data_path.exists():
        parser.error(f"{data_path} already exists")
    frame = convert_columns(pd.read_parquet(arguments.download))
    if (len(frame), frame.ClaimNb.sum()) != (_ROW_COUNT, _CLAIM_COUNT):
        parser.error(
            f"{arguments.download} has {len(frame):,} rows and {frame.ClaimNb.sum():,} claims; "
            f"the original edition has {_ROW_COUNT:,} and {_CLAIM_COUNT:,}"
        )
    reference = json.dumps(compute_reference(frame), indent=1)
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    (arguments.output_dir / REFERENCE_PATH.name).write_text(reference)
    frame.to_parquet(data_path, index=False)
    print(f"Wrote {data_path} and its reference fit.")


if __name__ == "__main__":
    main()
