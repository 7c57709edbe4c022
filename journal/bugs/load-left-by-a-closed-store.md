# A move's rollback left a load behind if the new store was not serving
Status: fixed, but for a load into a store that has been closed. The README admitted it.

## How it showed
After cutover, rows were written with our triggers off. They were missing after a rollback if the new store had restarted, or if the load began after the rollback's last look. With that store down, `rollback --all` dropped them once it was back.

## Cause
Only a store that serves could send its records again, and nothing tied the last look to the close.

## Fix
Before it closes a link that serves, an agent notes in the new store which loads it has seen (`loads_seen`).

- The close fails under its lock if it meets a later one, or an open one. The agent comes again.
- A readmit that opens the old store compares the link whole if those loads are still uncarried, and the new store prevails, as a later disk does.
- A removal copies the tables of a load that nobody carried to the kept rows.

## Test
Three cases of `MoveWayBackTest`.

## Cost
Such a readmit keeps the link closed for the comparison, and for as long as the old store refuses a loaded record. A close of the new store makes two more queries under its lock. A removal may copy whole tables, as text.
A store that 0.5 cut over counts as loaded throughout, until it is next verified. None of this was timed.

## What cannot be fixed
A load that begins after the close passes no fence, since only a trigger could ask one. And a detach must not wait for the new store. Both keep their rows there, until a repair saves them or a removal keeps them.

## What failed
A store that serves still cannot carry a load that trades unique values across chunks. No refusal showed because the search for the refused records halves each chunk down to single ones: 10,000 transactions a chunk, in each of two passes.
Giving a chunk up after 500 refusals in a row was built. With 5,100 rows on a busy machine it still showed no refusal in two minutes, so it was taken out.
A readmit did not carry those 5,100 in two minutes either: its call to a store broke off, probably at the limit for a reply. There the link stays closed until `rollback --detach`, where it used to open without the load.
