"""The steps of docs/monitoring.md that restore a worker, with rsync between local directories."""

import re
import shlex
import subprocess
from pathlib import Path

from tests.support.cluster import COMMAND, create_environment
from tests.support.etcd import find_program

PAGE = Path(__file__).parents[2] / "docs" / "monitoring.md"


def run_documented_steps(cluster, worker, destination):
    script = re.search(r"   ```sh\n(.*?)```", PAGE.read_text(), re.S)[1].replace("w7", worker)
    script = script.replace("$holder:/srv/fewround", f"{cluster.data_root}/$holder")
    script = script.replace("/srv/fewround/claims", str(destination))
    functions = f'fewround() {{ {shlex.join(COMMAND)} "$@"; }}\n'
    functions += f'rsync() {{ {find_program("rsync")} "$@"; }}\n'
    subprocess.run(
        ["bash", "-e", "-o", "pipefail", "-c", functions + script],
        env=create_environment(cluster.configuration_path),
        check=True,
    )
