"""`fewround export`: write fits as an SQL query or as a workbook."""

from argparse import ArgumentParser, Namespace

from fewround.cli.arguments import UsageError, add_client_arguments
from fewround.cli.output import check_output_path, print_csv, print_document, write_output
from fewround.cli.result_arguments import RESULT_HELP, load_verified_fit
from fewround.results.export.documents import EXPORT_FORMATS, ExportOptionError, create_export


def add_export_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("fits", nargs="+", metavar="fit", help=f"{RESULT_HELP}; several multiply")
    parser.add_argument("--format", required=True, choices=EXPORT_FORMATS)
    parser.add_argument("--output", metavar="FILE", help="the file (default for SQL: print it)")
    parser.add_argument(
        "--table", metavar="NAME", help="the table of the query (default: policies)"
    )
    parser.add_argument("--column", help="the column that the query adds (default: prediction)")
    parser.add_argument(
        "--round", type=int, metavar="DECIMALS", help="round the relativities to these places"
    )
    parser.add_argument(
        "--base",
        action="append",
        default=[],
        metavar="INPUT=VALUE",
        help="give this level or number the relativity 1 (repeatable)",
    )
    add_client_arguments(parser)


def run_export(arguments: Namespace) -> int:
    path = arguments.output
    if path is None and (arguments.format == "xlsx" or arguments.json):
        raise UsageError("a workbook, and --json, need --output FILE.")
    if path and (suffix := path.rpartition(".")[2].lower()) in {*EXPORT_FORMATS} - {
        arguments.format
    }:
        raise UsageError(f"--format {arguments.format} does not write a .{suffix} file.")
    check_output_path(path)
    fits = [load_verified_fit(reference, arguments) for reference in arguments.fits]
    try:
        export = create_export(
            fits,
            arguments.format,
            arguments.table,
            arguments.column,
            arguments.round,
            arguments.base,
        )
    except ExportOptionError as error:
        raise UsageError(str(error)) from None
    if path is None:
        print_csv(export.content)
        return 0
    write_output(path, export.content)
    document = {"path": path, "error_bound": export.error_bound}
    print_document(document, f"Wrote {path}. {export.accuracy}", arguments.json)
    return 0
