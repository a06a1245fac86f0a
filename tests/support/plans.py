"""The script of docs/zones.md that makes a plan's copies, with rsync between local directories."""

import re
import shutil
import subprocess
from pathlib import Path

from tests.support.etcd import find_program

PAGE = Path(__file__).parents[2] / "docs" / "zones.md"


def make_copies(cluster, command, exit_code=0):
    """Plan with `dataset COMMAND`, run the script for each target, and return the plan."""
    directory = cluster.state_directory.parent
    shutil.rmtree(directory / "plan", ignore_errors=True)
    words = "dataset", command, "claims", "--plan", "--output-dir", directory / "plan"
    plan = cluster.run_json(*words, exit_code=exit_code)
    script = re.search(r"```bash\n(set -eu.*?)```", PAGE.read_text(), re.S)[1]
    script = script.replace("$source:/srv/fewround", f"{cluster.data_root}/$source")
    for target in {copy["target"] for copy in plan["copies"]}:
        functions = (
            f'hostname() {{ echo {target}; }}\nrsync() {{ {find_program("rsync")} "$@"; }}\n'
        )
        local_script = script.replace("/srv/fewround", f"{cluster.data_root}/{target}")
        for _ in range(2):  # a repetition changes nothing
            subprocess.run(["bash", "-c", functions + local_script], cwd=directory, check=True)
    return plan
