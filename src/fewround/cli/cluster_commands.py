"""`fewround cluster up` and `cluster down`."""

import shlex
from argparse import ArgumentParser, Namespace

from fewround.cli.arguments import parse_count
from fewround.cli.dataset_commands import add_dataset_options
from fewround.cli.dataset_text import format_commit
from fewround.cli.output import EXIT_REFUSED, print_document, print_notice
from fewround.client.text import format_count
from fewround.cluster.local import start_cluster, stop_cluster
from fewround.errors import abbreviate_names


def add_cluster_down_arguments(parser: ArgumentParser) -> None:
    parser.add_argument(
        "--state-dir", required=True, metavar="DIR", help="holds the store, logs and cluster.json"
    )


def run_cluster_down(arguments: Namespace) -> int:
    stopped = stop_cluster(arguments.state_dir)
    text = (
        f"Stopped {format_count(len(stopped), 'node')}. The state stays in {arguments.state_dir}."
    )
    print_document({"stopped": stopped}, text, arguments.json)
    return 0


def add_cluster_up_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("data_root", metavar="DATA_ROOT", help="has files at WORKER/DATASET/")
    add_cluster_down_arguments(parser)
    parser.add_argument(
        "--coordinators",
        type=parse_count,
        choices=(1, 3),
        help="3 adds failover, on 3 etcd members (default: 1, or as before)",
    )
    parser.add_argument(
        "--zones",
        type=parse_count,
        metavar="N",
        help="put the workers in N zones, in turn (default: none, or as before)",
    )
    parser.add_argument(
        "--allow-location",
        action="append",
        metavar="URI",
        help="let the workers read shared storage below this URI (default: none, or as before)",
    )
    add_dataset_options(parser)


def run_cluster_up(arguments: Namespace) -> int:
    report = start_cluster(
        arguments.data_root,
        arguments.state_dir,
        arguments.replicas,
        arguments.coordinators,
        arguments.worker_local_paths,
        on_notice=print_notice,
        zone_count=arguments.zones,
        allowed_locations=arguments.allow_location,
    )
    refused = [name for name, outcome in report.commits.items() if outcome["status"] == "refused"]
    lines = [format_commit(outcome) for outcome in report.commits.values()]
    if report.paused:
        lines.append(f"These nodes are paused: {abbreviate_names(report.paused)}")
    lines += [
        f"Started {format_count(len(report.started), 'node')}; the cluster is running. To use it:",
        f"  export FEWROUND_CONFIG={shlex.quote(str(report.configuration_path))}",
    ]
    document = {
        "config": str(report.configuration_path),
        "started": report.started,
        "paused": report.paused,
        "commits": report.commits,
    }
    print_document(document, "\n".join(lines), arguments.json)
    if refused:
        print_notice(
            f"Not committed: {', '.join(refused)}. Resolve the causes and run this command again, "
            "or use `fewround dataset commit`."
        )
    return EXIT_REFUSED if refused else 0
