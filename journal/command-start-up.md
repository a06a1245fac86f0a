# The start-up of a command

## Problem

A loaded fit takes about 100 ms, and the benchmark times it through `fewround fit`. The natural
client (`http.client`, the protocol's msgspec Structs, `pathlib`) would have cost as much as the fit.

## Options

Wall time of `python -c "import ..."` with cached bytecode, 31 alternating runs on a busy 32-core
EPYC, Python 3.11. The minimum is the steadier figure.

| Imports | Minimum, ms | Median, ms |
|---|---|---|
| Nothing | 13.2 | 20.9 |
| `json` (with `re`, `enum`, `collections`) | 22.3 | 36.4 |
| `json`, `_socket` | 24.9 | 33.9 |
| `json`, `socket` | 28.8 | 45.0 |
| `json`, `socket`, `argparse` | 30.6 | 46.4 |
| Our `fit` modules on those three | 33.8 | 51.1 |
| ... with `gc.freeze()` before exit | 29.2 | 45.0 |
| ... with `os._exit` instead | 26.7 | 42.8 |
| Our modules and `typing` | 36.4 | 60.6 |
| Our modules and `pathlib` | 39.8 | 56.1 |
| Our modules and `tomllib` | 41.4 | 72.5 |
| Our modules and `ssl` | 44.6 | 65.6 |
| Our modules and `http.client` | 61.2 | 97.5 |
| Our modules and `protocol.api` (msgspec) | 62.6 | 107.0 |
| Our modules and `aiohttp` | 214.6 | 405.8 |

## Choice

- The client handles plain dictionaries, and the coordinator validates them: 29 ms less than msgspec.
- HTTP/1.0 written on a socket, about 50 lines: 27 ms less than `http.client`. HTTP/1.0 has neither
  chunks nor keep-alive, so the parser only compares the body with `Content-Length`.
- `_socket` for `socket` (4 ms), no `pathlib` (6 ms), no `typing` (3 ms); `ssl` and `tomllib` on demand.
- `gc.freeze()` before exit (4.6 ms). `os._exit` gains 2.5 ms more, but skips the exit handlers that
  other commands need, and `main` could no longer be called from tests.
- `argparse` stays: a parser of our own would gain 2 ms.

`benchmarks/command_start_up.py`, 41 runs on 2 cores at a load average of 32, best and median: a bare
interpreter 14 and 19 ms, `Client.fit` 22 and 37 ms, `fit --formula` 49 and 79 ms, `fit --model` 72
and 89 ms. So the command adds 13 to 23 ms to the interpreter and the fit, and `json` alone is 9 to
15 ms of that. A test fails if a slow module returns to this path.

A first profile misled: with `PYTHONDONTWRITEBYTECODE` set, an editable installation compiles our
modules on every run, about 12 ms. `make install` now compiles them.
