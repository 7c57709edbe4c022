# After a restore, an agent with old orders sent a shard back to a former primary
Status: fixed. Row: new. Checks: `operator-stale-agent-undoes-failback`

## Who found it
An independent tester (a model) of the operator's tools. It came with [the recall of a lost `readdress`](restore-forgets-readdress.md).

## How it showed
A shard failed over and back, so the backup named the right server. One agent was paused from before the failback until after `controllers restore`. When it woke,
the controllers moved the shard to the stand-in. An acknowledged 300 read 100, under a healthy `status`.

## Cause
The controllers took the first agent's word, and no later one. And an agent spoke only if its URL differed, so the one that knew best was silent.

## Fix
Orders say when each shard was last readdressed, and when the controllers were last recovered. Every agent speaks once after a recovery, also if it agrees. The audit
entry of a recall is dated as the lost command was, and only a later word is taken. So the order in which agents speak decides nothing.

Left: if the stale agent speaks first, the controllers name its server until a better one speaks. If every agent that knew better has restarted, nobody can tell.

## Test
`AddressesTest.afterARecoveryTheLatestAddressWinsWhicheverAgentSpeaksFirst`: three of its four cases failed before. The check passed afterwards.

## Cost
One call from each agent after a recovery, and none at a `readdress`. `history` can show an entry whose time is before that of the entry above it.

## What failed on the way
Keeping the word's time in the state would have raised the log's format. Recording only that somebody had agreed passes the check, and still loses when the stale agent is first.

The fix first changed the shape of a field that orders already had. A tester of fixes (a model) upgraded from ca330954, which is no release, and its agents then failed at
every watch (`operator-upgrade-deafens-agents`). The new shape has another name, which those agents ignore.
