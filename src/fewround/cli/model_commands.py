"""`fewround model create`, `update`, `list`, `show`, `history`, `accept`, `import` and `delete`."""

from __future__ import annotations

from argparse import SUPPRESS, ArgumentParser, Namespace
from collections.abc import Callable

from fewround import TYPE_CHECKING
from fewround.cli.arguments import (
    UsageError,
    add_client_arguments,
    add_output_argument,
    create_client,
    parse_count,
)
from fewround.cli.fit_command import (
    JOB_OPTIONS,
    MODEL_OPTIONS,
    add_options,
    collect_model,
    parse_job_reference,
    parse_ratio,
    parse_share,
)
from fewround.cli.output import check_output_path, print_document, write_output
from fewround.client import model_text

if TYPE_CHECKING:
    from fewround.client.connection import Document


def _allow_none(parse: Callable[[str], object]) -> Callable[[str], object]:
    return lambda text: None if text == "none" else parse(text)


# Each is absent from the arguments unless it is given, because None is one of its values.
_SETTINGS = {
    "max_rate_change": (
        "--max-rate-change",
        _allow_none(parse_share),
        "SHARE|none",
        "hold a result whose rates change by more (default: 5%%)",
    ),
    "max_delivery_ratio": (
        "--max-delivery-ratio",
        _allow_none(parse_ratio),
        "FACTOR|none",
        "hold a result if actual/expected in the new files is further from its usual value"
        " (none, the default: 1.5 with a limit on the rate change)",
    ),
    "design_from": (
        "--design-from",
        _allow_none(parse_job_reference),
        "JOB|FILE|none",
        "a new fit keeps this fit's levels and references",
    ),
    "keep_count": (
        "--keep",
        _allow_none(parse_count),
        "N|none",
        "the results that the store keeps (none, the default: all)",
    ),
}
_FIT_OPTIONS = {key: JOB_OPTIONS[key] for key in ("tolerance", "order")}


def add_model_show_arguments(parser: ArgumentParser) -> None:
    _add_name_argument(parser)
    parser.add_argument(
        "--delivery", metavar="NAME", help="the result for --output (default: the latest published)"
    )
    add_output_argument(parser)


def add_model_update_arguments(parser: ArgumentParser) -> None:
    _add_name_argument(parser)
    parser.add_argument("--model", metavar="FILE.toml", help="a model file; options override it")
    for key, (option, parse, placeholder, description) in _SETTINGS.items():
        parser.add_argument(
            option, dest=key, type=parse, default=SUPPRESS, metavar=placeholder, help=description
        )
    add_options(parser, MODEL_OPTIONS | _FIT_OPTIONS)


def add_model_create_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--dataset", required=True, metavar="DATASET")
    parser.add_argument(
        "--replace", action="store_true", help="update the model if it exists with other settings"
    )
    add_model_update_arguments(parser)


def add_model_list_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--dataset", metavar="DATASET", help="list only this dataset's models")
    add_client_arguments(parser)


def add_model_accept_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("job", metavar="JOB", help="the job of a held result")
    add_client_arguments(parser)


def add_model_import_arguments(parser: ArgumentParser) -> None:
    _add_name_argument(parser)
    parser.add_argument("directory", metavar="DIRECTORY", help="it has a NIGHT.json for each night")
    parser.add_argument(
        "--allow-other-model",
        action="store_true",
        help="accept results of another dataset or response",
    )


def _add_name_argument(parser: ArgumentParser) -> None:
    parser.add_argument("name", metavar="NAME")
    add_client_arguments(parser)


add_model_history_arguments = add_model_delete_arguments = _add_name_argument


def run_model_create(arguments: Namespace) -> int:
    settings = collect_model(arguments) | _collect_settings(arguments)
    model = create_client(arguments).create_model(
        arguments.name, arguments.dataset, replace=arguments.replace, **settings
    )
    print_document(model, model_text.format_model(model), arguments.json)
    return 0


def run_model_update(arguments: Namespace) -> int:
    settings = _collect_settings(arguments)
    if arguments.model is not None:  # a model file states the whole model
        settings |= collect_model(arguments) | {"replace": True}
    else:
        options = {key: getattr(arguments, key) for key in MODEL_OPTIONS}
        settings |= {key: value for key, value in options.items() if value is not None}
    if not settings:
        raise UsageError("nothing would change: pass --model FILE.toml, a limit or --keep")
    model = create_client(arguments).update_model(arguments.name, **settings)
    print_document(model, model_text.format_model(model), arguments.json)
    return 0


def run_model_list(arguments: Namespace) -> int:
    models = create_client(arguments).list_models()
    models = [model for model in models if arguments.dataset in (None, model["dataset"])]
    print_document({"models": models}, model_text.format_models(models), arguments.json)
    return 0


def run_model_show(arguments: Namespace) -> int:
    if arguments.delivery is not None and arguments.output is None:
        raise UsageError("--delivery selects the result that --output FILE writes")
    check_output_path(arguments.output)
    client = create_client(arguments)
    model = client.get_model(arguments.name)
    if arguments.output is not None:
        content = client.download_model_result(arguments.name, arguments.delivery)
        write_output(arguments.output, content)
    print_document(model, model_text.format_model(model), arguments.json)
    return 0


def run_model_history(arguments: Namespace) -> int:
    results = create_client(arguments).list_model_results(arguments.name)
    print_document({"results": results}, model_text.format_history(results), arguments.json)
    return 0


def run_model_accept(arguments: Namespace) -> int:
    results = create_client(arguments).accept_job(arguments.job)
    text = "\n".join(map(model_text.format_result_status, results))
    print_document({"results": results}, text, arguments.json)
    return 0


def run_model_import(arguments: Namespace) -> int:
    results = create_client(arguments).import_nights(
        arguments.name, arguments.directory, allow_other_model=arguments.allow_other_model
    )
    text = "\n".join(map(model_text.format_result_status, results)) or "No night is new."
    print_document({"results": results}, text, arguments.json)
    return 0


def run_model_delete(arguments: Namespace) -> int:
    create_client(arguments).delete_model(arguments.name)
    print_document({}, f"Deleted model {arguments.name}. Its jobs remain.", arguments.json)
    return 0


def _collect_settings(arguments: Namespace) -> Document:
    settings = {key: getattr(arguments, key) for key in _SETTINGS if key in arguments}
    options = {key: getattr(arguments, key) for key in _FIT_OPTIONS}
    return settings | {key: value for key, value in options.items() if value is not None}
