# A conditional write that met a lock in the old store got 412
Status: open. Row: new. Checks: `write-undone-fails-own-condition` `core-lock-gives-false-412`

## Who found it
A developer (a model), while tracing [a violation in torture](refused-write-was-stored.md).

## How it showed
After a move's cutover, a session holds a lock in the old store for over 0.5 s. A `PUT` with the record's current `If-Match` gets 412, though nobody else has written the record.
Nothing is lost: the record has its earlier content in both stores, under a new ETag.

## Cause
The write commits in the new store, and is [undone for the lock](locked-row-stopped-link.md). An undoing is a write, with the next version. The router then sends the request again, and its condition names the version from before.

## Fix
None. Passing the 503 on would only leave the 412 to the client's own second try. The undoing cannot take the earlier version back, because the old store's refusal and every late courier rely on versions that only grow.
A fix needs an ETag that is kept apart from the version, which changes a stored format.

## Test
The check, which is expected to fail.
