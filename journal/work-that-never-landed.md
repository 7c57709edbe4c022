# What was kept of the work after 0.7

## The problem
Two stretches of work after 0.7 never passed a whole CI run, so none of it was released. They held fixes, one of them for [a lost write](bugs/a-block-failed-unseen.md), speed work, a shorter manual, and new capabilities.
This release was to fix bugs and add nothing. The work came back as one tree with no history, so it is one commit here, and the commits that its entries name no longer exist.

## What went out
Each is a patch that puts it back, against the commit that took it out.

| | Why | Patch |
|---|---|---|
| [Deploys after cutover](deploys.md) | A new capability. Every run under faults had ended with a restored store that stayed closed. | [deploys.patch](deploys.patch) |
| [A group's transaction in parts](large-transactions.md) | A new capability | [large-transactions.patch](large-transactions.patch) |
| [`approve --end-window` and `--without-old-store`](the-way-forward.md) | New capabilities, which needed a new assumption | [the-way-forward.patch](the-way-forward.patch) |
| `serve`'s listener and TLS | A new capability | [serve-listener.patch](serve-listener.patch) |
| [The preload](a-preload.md) | It had rewritten P1, so that a write had one copy until the first copy ended. A restore of the old store meanwhile lost what 0.7 gives back. It gained a quarter of a move's time in one run, and that is the cost of taking it out. | [a-preload.patch](a-preload.patch) |

`tokens confirm` stays. A fix stops restarted routers from confirming tokens, and with `serve` that is every router, so without the command each restore would mean rotating every token.

## The options
| Option | Verdict |
|---|---|
| Go on from 0.7, and redo the fixes | No. The port had been split into packages, and the fixes rest on that. |
| Keep the code behind switches that users cannot reach | No. It would leave states that no test reaches in the seal, the fences and the gates, where the next fixes had to go. |
| **Take each out by hand** | Chosen. Most of the touched files differed from 0.7 only by that capability, and were simply put back. |

## What the tree had wrong
It took itself for 0.7, and 0.6 for the last release. So it had changed the functions and a move's tables under the numbers that 0.7 has stored, and no shard of 0.7 would have been upgraded. They are now 8 and 5.
Nothing had run it against 0.7's functions or designs, and a tester at once found [two faults there](bugs/the-upgrade-from-0.7-barred-rollbacks.md).
Comparing every function's signature with 0.7's found no third among those that Java calls.
