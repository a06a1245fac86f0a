# Each request takes effect once

A client repeats a request after 30 s without a byte, and the first copy may still arrive. In 0.6.0, commits, runs and jobs had a `request_id`,
three routes had a precondition, and the others had nothing.

| Option | Decision |
|---|---|
| A revision on each record, which the client reads first | No. It takes a read before each write, and each new route must remember it. A record that is absent, as before `model create`, needs a tombstone |
| Save each response under a request id | No. The response is known only after the write, so a crash between the two repeats the effect |
| Save the id in the effect's transaction, and refuse any later write with it | Yes |

The effect is the request's first write that has an audit line, so `FencedStore.write` needs no help from a route. A second copy runs the
handler again. That gives the ordinary answer if nothing is left to write, and `409 conflict` otherwise.

A request that changed nothing, or that the state refused, saves its receipt before the answer. Without that, an undo of a drain that did
not exist would end a later one. In a full store, 32 such receipts use the reserve, and further ones are only in the leader's memory.

Receipts stay for a week, in memory too, and each write deletes up to four expired ones. Jobs have none, since there are many. A job's deletion leaves one
for its first `request_id`, but not for further ids that its key has returned it to.

The same hook checks the token again under the write lock. The leader's own tasks start with an empty context, so an accepted job outlasts its token.
