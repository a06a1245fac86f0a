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

## First choice (0.2.0)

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

## Second choice (0.3.0): libraries, within a budget of 60 ms

The savings above cost an HTTP parser of our own, and results without types: every reader indexed
dictionaries, and a separate schema repeated their fields. Both are replaced.

- `http.client` cannot resume a read after a socket timeout, and the client must probe the other
  coordinators while a request is pending. Waiting with `select` was rejected untried: TLS 1.3 session
  tickets make the socket readable before the response. The request runs in a thread instead, and the
  caller aborts it by shutting the socket down.
- `http.client` accepts a response that ends within its headers as complete and empty, so a response
  with neither a length nor chunks is rejected.
- msgspec takes 27 ms to import. `fit` imports it after its submission, while the job runs, and
  `dataset commit` never does. `http.client` (32 ms with `email`, `socket` and `ssl`) must come first.
- Deleted, because `http.client` now loads most of what they avoided: `_socket`, the stand-in for
  `typing.TYPE_CHECKING`, the ban on `pathlib` (1.7 ms) and the choice between two JSON parsers.
- `gc.disable()` during the imports gained 2 ms of 88 (minimum of 25), and was left out.

`benchmarks/command_start_up.py --repeats 21`, the two releases alternately three times on 2 cores of
a busy machine. Each cell has the three runs' best times, then their medians, in ms.

| Version | Load | `fit --formula` | `fit --model` |
|---|---|---|---|
| 0.2.0 | 12 | 67, 67, 60; 75, 75, 72 | 75, 74, 67; 91, 89, 90 |
| Model file validated by msgspec, before the submission | 12 | 104, 96, 119; 128, 127, 147 | 118, 118, 142; 153, 154, 162 |
| 0.2.0 | 39 | 82, 74, 77; 106, 87, 93 | 94, 86, 83; 132, 103, 102 |
| Model file parsed by the options' argument types | 39 | 121, 111, 122; 155, 147, 161 | 128, 109, 132; 152, 144, 156 |

The job of this benchmark takes only 30 ms and shares its 2 cores with the command, so it hides
little of the import of msgspec. `Client.fit` is unchanged.

## Third step (0.4.0): the same libraries, without their optional parts

The target was 55 ms over `Client.fit`. It was missed: the result is 70 ms, from 94.

The machine was too busy for wall times, so the work was guided by Cachegrind's instruction counts.
All imports of `fit` took 295 million instructions, of which a bare interpreter is 29, `re`, `json`
and `argparse` 37, `http.client` with `socket` and `ssl` 95, and msgspec 86. `__main__.py` now has
four settings for `fit`, `refit` and `dataset`:

| Change, by itself | Gain |
|---|---|
| msgspec without `typing_extensions`, which imports `inspect`, `ast` and `dis` | 31 million |
| `http.client` without `ssl`; an https URL still imports it, and gains nothing | 25 million |
| A collection every 100,000 allocations. `gc.disable()` would leak during a long wait | 14 million |
| `os._exit` after a success | The exit takes 2.5 ms instead of 9.3 (best of 25) |

`difflib` (3 million) and `logging` (18 million, in a refit from a file) are imported on demand.

`benchmarks/command_start_up.py --repeats 21`, three alternating runs on 2 cores of an idle machine.
Each cell has the runs' medians in ms.

| Version | `Client.fit` | `fit --formula` | Difference | `fit --model` |
|---|---|---|---|---|
| 0.3.0 (82e27ff) | 24, 27, 31 | 118, 121, 149 | 94, 94, 118 | 115, 126, 140 |
| ba7deee | 25, 25, 27 | 96, 95, 97 | 71, 70, 70 | 100, 101, 105 |

Wrong guess: 55 ms seemed within reach from the sum of the gains. But msgspec is imported while the
job runs, so part of its gain was hidden already. What precedes the submission is not hidden: the
interpreter (15 ms), `re`, `json`, `argparse`, and `http.client` with `email`.

Not tried: deferring `typing` and `pathlib` (18 million together, about 5 ms, in a dozen modules),
and `httptools` on a socket (at most 51 million), which would need our own request writer again.
The target needs about both. `tests/end_to_end/jobs/test_command_imports.py` fails if a slow module returns.

## Fourth step (0.4.0): httptools for `http.client`

Import times after `json` and `argparse`, three runs each on a busy machine:

| Library | Import, ms | Decision |
|---|---|---|
| `http.client` | 30, 37, 39 | Replaced: `email` is most of it |
| pycurl 7.49 | 32, 44, 29 | No gain: its package imports `dataclasses` and `inspect`, and the extension takes 11 ms |
| httptools 0.9 with `socket` | 14, 12, 16 | Chosen. About 6 ms of that is `typing`, which the command loads anyway |

pycurl was the first preference, since it is a whole client with TLS. With httptools the library
parses the response, including chunks and truncation, but `Endpoint` formats the request line and
five headers, and has the loop that sends and receives. In return the parser resumes after a socket
timeout, so the thread of each request, its abort, and the entry point's hiding of `ssl` are deleted.
The hiding of `typing_extensions` from msgspec stays.

The other changes, by `-X importtime` on the busy machine; none was timed by itself from end to end:

| No longer imported by a short fit | ms |
|---|---|
| `urllib.parse` with `ipaddress`: a plain name needs no percent-encoding | 3.3 |
| `pathlib`, in five modules | 2.0 |
| `threading` and `queue`, unless the client searches for the leader | 2.4 |
| The IDNA codec, since the host is passed as bytes | Not measured |

`benchmarks/command_start_up.py --repeats 15`, three alternating runs on 2 cores of an idle machine.
Each cell has the runs' medians in ms. `--tls` uses a deployment with one coordinator.

| Version | `Client.fit` | `fit --formula` | Difference | `fit --model` | Difference |
|---|---|---|---|---|---|
| 0.3.0 (82e27ff) | 22, 24, 23 | 105, 102, 109 | 83, 78, 86 | 107, 103, 112 | 85, 79, 89 |
| e1a0527 | 19, 21, 24 | 63, 73, 77 | 44, 52, 53 | 69, 78, 79 | 50, 57, 55 |
| 0.3.0, TLS | 36, 39, 35 | 124, 137, 124 | 88, 98, 89 | 126, 128, 127 | 90, 89, 92 |
| e1a0527, TLS | 42, 39, 39 | 105, 102, 105 | 63, 63, 66 | 109, 107, 107 | 67, 68, 68 |

`fit --formula` meets the 55 ms with little margin. A model file (`tomllib`) is at the limit, and TLS
(`ssl` and its context) is above it. This machine ran 0.3.0 about 10 ms faster than the third step's.

Not tried: formatting a fit without the table of job kinds, whose imports take about 5 ms on the busy
machine, since it would be a second dispatch; and hiding `uuid` and `decimal` (9 ms) from msgspec.

## After the work on nights and rows

The margin did not hold. These are the differences of `fit --formula` at 9b9c22c, in ms, on idle machines:

| Machine | 0.3.0 | 9b9c22c |
|---|---|---|
| First, three alternating runs | 106, 127, 125 | 51, 71, 70 |
| Second, five | 113, 122, 124, 132, 136 | 70, 72, 72, 70, 73 |

The ratio is 0.56 to 0.58, as before, so the cause is the machines' speed and no new import. But the target is absolute,
and is missed. `Client.fit` of the tiny job also rose from 42 to 50 ms on the second machine, which is not profiled.
The largest remaining imports are msgspec with `uuid` and `decimal` (13 ms), `socket` (6) and the result types (7).

## A library for the request

`Endpoint` formats the request line and five headers itself. The two libraries that would do so exceed the limit
by their imports alone. After `json`, `argparse`, `socket` and `typing`, the best of 15 runs on a busy machine was
47 ms for `http.client`, 29 for h11 and 1.5 for httptools. All other imports of a fit, with the interpreter's, took 31.
