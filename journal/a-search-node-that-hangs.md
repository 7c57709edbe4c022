# A search node that hangs

**Problem.** With one of three OpenSearch nodes paused, searches were refused for over 30 s, though every shard had two other copies.

## Why searches cannot go on
A primary answers no write until each in-sync copy has it, or the manager has struck that copy off. Writers go on without the index after 2 s, so it lacks
acknowledged writes until the node is dropped. Having writers wait instead would only move the outage to them.

## Measured
Three nodes, two replicas, four clients that write and then search for that write. The figure is the longest time with no search answered, one for each run, on
four cores of a shared machine. No answer lacked a write.

| Timeout of the checks; of a publication | Another node paused | The manager paused |
|---|---|---|
| 10 s; 30 s (the defaults) | 34.0 s | 66.7 s |
| 2 s; 30 s | 35.1 s | Not finished |
| 2 s; 6 s | 16.6 s | 25.8 s |
| 2 s; 8 s, with fleet tests on the same cores | 17.8, 14.1 s | 18.6, 19.4 s |
| **2 s; 8 s** | 11.8, 11.7 s | 20.2, 18.6 s |

Six writes failed in the runs beside the fleet tests, and their replies were not kept. None failed in the others.

**A wrong guess** was that the checks alone decide. The manager's log had the node as failed after 8 s, and removed it only after 32. The suspension had created the index
that shuts the aliases, and the manager makes no other change while that one waits for the silent node. With 6 s for a publication, the
first ended just before the third check, and a second began. With 8 s the removal is next.

## Options
| Option | Verdict |
|---|---|
| Leave the aliases open while a node is silent | Saves one setting, but clients of an alias would read stale documents with no error. |
| Have the agent cancel the silent node's copies | Not tried. It needs rights over the whole cluster, and is itself a change that waits for that node. |
| Have the agent set the timeouts | They belong to everyone on the cluster, and the right values depend on its pauses. |
| **Set them in the local fleet, and have `doctor` give them for any other** | Chosen. A cluster that keeps its defaults is no faster than before. |
