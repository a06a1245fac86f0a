"""The steps of docs/monitoring.md that repair a worker, with a stub for rsync's remote shell."""

import re
import shlex
import subprocess
from pathlib import Path

from tests.end_to_end.portfolio import create_table, write_table
from tests.support.cluster import COMMAND, create_environment, run_cluster
from tests.support.etcd import find_program

PAGE = Path(__file__).parents[3] / "docs" / "monitoring.md"


def test_steps_copy_a_file_with_brackets_in_its_name(tmp_path):
    data_root = tmp_path / "data"
    for worker in ("w0", "w7"):
        for seed, name in enumerate(["part1", "part[1]"]):
            write_table(create_table(500, seed), data_root / worker / f"claims/{name}.parquet")
    script = f'fewround() {{ {shlex.join(COMMAND)} "$@"; }}\n'
    script += f'rsync() {{ {find_program("rsync")} "$@"; }}\n'
    script += re.search(r"   ```sh\n(.*?)```", PAGE.read_text(), re.S)[1]
    script = script.replace(":/srv/fewround", f":{data_root}/w0")
    script = script.replace("/srv/fewround", f"{data_root}/w7")
    (tmp_path / "shell").write_text('shift\nexec sh -c "$*"\n')
    path = data_root / "w7/claims/part[1].parquet"
    expected = path.read_bytes()
    with run_cluster(data_root, tmp_path / "state", replica_count=2) as cluster:
        path.unlink()
        environment = create_environment(cluster.configuration_path)
        environment["RSYNC_RSH"] = f"sh {tmp_path / 'shell'}"
        subprocess.run(["bash", "-e", "-c", script], env=environment, check=True)
    assert path.read_bytes() == expected
