# A server's links change their mode together

Five bugs had one shape: a server's links were in different modes, and a rule or a transaction spanned them. No model had two links with a rule between them, so spec/links.pml came first. Each of the options below was weighed by reasoning, and none was timed.

## Contract

| Option | Verdict |
|---|---|
| One step for all links | Each old shard must lose its tables' names first, and takes no landing after that. A crash between two shards' commits would close the first one's links until the second was back. |
| Keep the server's rules until its last link is alone | Safe against a lost commit. But a mirrored write may rest on a lone one, which a restore takes away, and a report could keep that state for hours. |
| Have the links wait for each other | Makes that state short. A fault between two links, or an old shard that is gone, still leaves it. |

We do the last two. A link does not wait for an old shard that is down: that shard's link takes no writes, and `--leave-old-store` needs the others to have finished.
Readiness is a row in the new store. To ask every other old shard would be 4,096 questions for a merge of 64.

What is left is a restore of the new server to before a lone write on which a mirrored one rests. That takes a fault inside contract first.

## A suspension

| Option | Verdict |
|---|---|
| Post a suspended link's keys as riders | A rider is a record as it is now. It may hold an earlier transaction of the suspended link alone, which has no entry, and so tear that one. |
| Suspend all of an old shard's links | Chosen. It gives up the second copy of more writes, which the plan has allowed. |

The catch-ups begin together and end apart. Until the last has ended, one new shard can hold halves that no rider completes. So can the first copy, though an old shard's links are now attached by one decision.
