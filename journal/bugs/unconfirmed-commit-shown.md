# A commit that no synchronous standby had was read or searched, and then lost
Status: fixed. Row: R7. Checks: `admitted-cancelled-commit-read` `admitted-cancelled-commit-searched`

## Who found it
The manual admitted it. An independent reviewer (a model) wrote the checks.

## How it showed
The standby fell silent, and a plain commit's wait for it was cancelled. A routed read and a search showed the new value. After the failover both showed the old one.

## Cause
PostgreSQL shows such a commit at once, and warns only its own session. We held reads back by a note from that session, which plain SQL and a dead agent never leave.

## Fix
Nothing tells that commit from another, but a later commit that did wait confirms every earlier one. Where `synchronous_standby_names` is set:

- A read, a list or a failed condition tells its agent, in a notice, the newest transaction among the version rows that it saw. A page counts the tombstones in its range. No signature changes.
- The agent keeps the oldest transaction that was running at its last confirming commit. An answer from before that goes out at once. Any other is held, with its connection given back, until a commit that began after it has waited, on the same run of the server. Readers share that commit.
- Each batch of documents waits for one before it goes to an index, the copy's and a repair's too.
- A wrapped transaction that has written nothing is [followed by one that logs a message](wrapper-needed-the-right-to-log.md), whose commit waits.
- The agent's pulse moves the horizon every 10 s where nobody reads, and at no cost while no standby is named.

A move's courier needs nothing: what it has carried, the readmit brings back. A shadow read shows nothing to a client.

## Test
`CancelledCommitTest` in stores/postgres (a lone read, a group, two pages, a savepoint's write, a delete, the outbox) and in client. Both failed without the fix.
One older test there now lets the pulse beat before it names its absent standby, since an earlier commit is otherwise in doubt too.

## Cost
Not measured. With no standby: one more test of a setting in a list, a batch of documents and a wrapped commit. With one: a commit's round trip for the first read of a fresh record,
for each batch of documents and for every wrapped read, each of which also sends a logical message to change-capture tools. While the standby is away these stop, and reads of older records go on.

## What failed on the way
Rejected on paper: failing the read and repeating it after the confirmation. One long transaction holds the horizon back, so the record would never be read. A test now covers that.

Left: plain SQL's own reads, wrapped reads of earlier clients, and a constraint's error that such a commit caused.
