# An overload that outlasted a delay of etcd

## Problem

With 60 Python clients and a round trip of 33 ms to etcd, one delay of 500 ms for 5 s stopped all jobs for good. The
leader finished 5.2 jobs a second before it, and 0.05, 0 and 0 in the three intervals of 20 s after it. It still finished
none 10 s after every client had been killed, and it kept its lease, so no standby took over.

Every response confirmed the leadership with its own read of etcd. Those reads shared four slots with the writes. A client
whose request was pending for 1 s probed `/readyz` four times a second without awaiting the earlier probes, and a probe
stayed queued after its connection had closed. The capacity was 4 / round trip and the load 4 for each client, so the queue
grew whenever clients × round trip exceeded 1 s.

## Changes

| Change | What it bounds |
|---|---|
| Waiting responses share the next read of the leader's key (`SharedRead`) | One read at a time, for any number of clients |
| Only reads of data wait for a slot | A write, a confirmation or a lease call waits behind no result that is being read |
| A closed connection cancels `/readyz` and the requests for a job's status and result | No result is read or rendered for a client that has left |
| A client has one pending probe for each coordinator, and waits a tenth of the time that it has already waited, up to 2 s | The probes and the repeated requests of an outage |

A response may not join a read that is running, because that read may have seen the key before the handler read its state.
It joins the next one, which adds at most one round trip. The changes were measured only together.

## Results

200 clients in three processes, three workers with 500,000 rows, three coordinators and three etcd members ran on three
cores of a machine that other work also used. A proxy added 30 ms to each round trip to etcd, and 500 ms for 5 s. The
figures are finished jobs per second, in alternating runs.

| Build | Before, 30 s | During | 0 to 5 s after | 5 to 10 s | 10 to 15 s | 15 to 35 s |
|---|---|---|---|---|---|---|
| 0.5.0 | 0.03 | 0 | 0 | 0 | 0 | 0 |
| Changed | 5.9 | 0.8 | 4.8 | 6.2 | 4.8 | 7.2 |
| 0.5.0 | 0.17 | 0 | 0 | 0 | 0 | 0 |
| Changed | 7.7 | 1.0 | 7.8 | 7.6 | 7.4 | 7.8 |
| 0.5.0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Changed | 7.1 | 0.8 | 6.4 | 7.4 | 6.8 | 7.0 |

From 5 s after the delay's end, the throughput was 99% to 105% of that before it. Within those 5 s it was 81%, 102% and 91%.
With 200 clients, 0.5.0 had already stopped before the delay. With 60 clients, the changed build went from 5.7 to 7.1.

## Rejected

- **Cancelling every abandoned handler.** A submission that stops between its write and the start of its job would leave
  the job saved and never run, and a long commit would restart whenever its client gave up. Writes run to their end. An
  abandoned submission has the key of its retransmission, so it costs no second write.
- **Answering `/readyz` from the lease.** It needs no read, but it trusts the leader's clock across a pause.

## Other retries

| Retry | Why it cannot sustain an overload |
|---|---|
| A request that a single coordinator answers with 503 | It was repeated ten times a second; it now has the same backoff |
| A request without a byte for 30 s | Its timeout doubles each time, and the abandoned copy is cancelled if it only waits |
| An attempt at etcd that times out | One write is in flight, and each attempt's timeout grows |
| A standby's poll of the leader's key | Sequential, and independent of the clients |
| A worker's reconnection | One at a time for each coordinator, and it does not reach etcd |

A leader that stays slow to reach etcd now serves slowly, but still does not hand over.
