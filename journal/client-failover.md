# How a client finds and follows the leader

## Problem

A paused coordinator accepts connections and never answers. A commit may rightly take minutes, so no
fixed timeout tells the two apart. Each command is a new process, with no memory of the last leader.

## Options

| Option | Outcome |
|---|---|
| Try the coordinators in order, with a timeout | Not built. While the first is paused, every command pays the timeout, and a slow commit is aborted |
| Remember the leader in a file | Not built. It needs a writable location, and the first command after a pause still pays |
| Probe `/readyz` on all at once; during a request, probe again after each second of silence | Chosen |

A request continues while its coordinator answers the probe, and moves when another one does. With
one coordinator no probe precedes a request, so the usual path starts no thread.

## Measurements

Three coordinators on etcd, 400,000 rows, one machine under other load. Each case ran 3 times.

| Case | Seconds per fit |
|---|---|
| No fault, command | 0.10 to 0.13 |
| Command started as the leader is killed | 2.22 to 2.53 |
| Command started as the leader is paused | 2.27 to 2.51 |
| Existing `Client` whose leader is killed | 2.28 to 2.54 |
| Existing `Client` whose leader is paused | 2.48 to 2.72 |
| Later commands, the former leader still dead or paused | 0.09 to 0.13 |

## A probe does not prove that the request's connection is alive

The first history check on separate machines failed `check_termination`. All three coordinators
lost power while a client waited for a result, and they were back a second later. The request had
been acknowledged, so the client sent nothing more and got no reset. Its coordinator won the next
election and answered every probe, so the client waited until the run ended. A killed process
cannot show this, because its kernel closes the connection.

An instance id in `/readyz` would need a probe before every request, and would miss a connection
that a firewall dropped. TCP keepalive covers both: one probe a second, and the request is repeated
after a reset or five unanswered probes. The regression test drops the connection's packets with a
socket filter.
