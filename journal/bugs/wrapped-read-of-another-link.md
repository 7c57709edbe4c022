# A wrapped connection for one placement value can read another link's unsettled write
Status: fixed. Row: none. Checks: `wrapper-reads-other-link-unsettled`

## Who found it
The tester of the clients (a model), at 8ff4ad2c.

## How it showed
After the cutover of a move from two shards to one, a settled `SELECT` on `getConnection(2)` returned a write of the other link, which was then undone.

## Cause
The ticket names only the link of the placement value. Writes to other links are refused by our triggers, but a read fires none.

## Fix
None was built, for lack of time. The server does not tell which rows a transaction has read, so each would have to settle every link of its server, and would fail while any one's old shard is down. `getConnection()` does that.

## Test
The check, which is expected to fail.

## Since [the wrapper became thin](../thin-wrapper.md)
Nothing is undone any more, so there is no such write to read. The check passes with its pools on the port.
