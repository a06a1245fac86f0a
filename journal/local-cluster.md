# Running 800 workers on one machine

## Problem

A worker's imports cost 155 MB and 1.1 s, so 800 separate interpreters would need 120 GB. A second
`cluster up` must also know exactly which nodes still run, and tests start many clusters at once.

## Choices

- **One launcher process** imports the worker, loads the kernels, freezes the garbage collector and
  forks. It is not the caller, which may have threads.
- **A node runs while its pid file is locked.** A recorded pid fails after a reboot or a reuse, and a
  zombie still has one. A start time from `psutil` depends on the clock. The lock survives `exec`, so
  etcd holds one too.
- **Ports are reserved** by a bound socket that does not listen, until the node is ready. Binding
  port 0 and closing leaves a race, and gives an ephemeral port, which an outgoing connection can take
  while the node is stopped.

## Measurements

`benchmarks/many_workers.py`: 800 workers with 1,000 rows each, 60 parameters, 2 cores of a busy
machine, one run per row. Memory is the sum of proportional set sizes.

| Version | Start | Memory at start | First fit | Its summary exchange | Memory after 3 fits | Stop |
|---|---|---|---|---|---|---|
| First | 28.9 s | 9.3 GiB | 47.3 s | 36.7 s | 16.2 GiB | 19.0 s |
| With the three fixes below | 19.1 s | 8.9 GiB | 16.2 s | 4.7 s | 12.1 GiB | 8.9 s |

The fixes were timed together, on a machine whose other load varied, so the
attribution to columns comes from profiles and logs.

1. Start: every worker called `threadpool_limits`, which inspects 126 shared libraries. The launcher
   now calls it once.
2. First fit and memory: every worker imported `scipy.special` in its first summary. Comparing
   `sys.modules` before the fork and after a fit found it.
3. Stop: a worker ignored SIGTERM if the coordinator closed the connection at the same moment, because
   a `TaskGroup` raised the connection's error in place of the cancellation. SIGKILL followed after 10 s.

## Other users of the machine

A local etcd listened without authentication, so any user could read or delete the store, and the
manual only warned of it.

| Option | Outcome |
|---|---|
| TLS with `certificate_file`, as in a deployment | Not built: coordinators would serve TLS too, and each local command would import `ssl` |
| One private certificate for the members and their clients, in `etcd_certificate_file` | Chosen. The median small fit took 57 ms against 55 ms without TLS (100 of each, alternating, on a busy machine) |

Peer URLs are part of etcd's membership, so a state directory of release 0.1.0 keeps plain HTTP.

The measurement exposed a defect of deployments too. With client certificates, etcd 3.4 logs a warning
for each gateway request, and standbys poll: an idle cluster wrote 34,770 bytes in 10 s, or 300 MB a
day. The log level is now `error`, which wrote nothing in 5 s. The cost is that etcd's warnings of
a slow disk are lost.
