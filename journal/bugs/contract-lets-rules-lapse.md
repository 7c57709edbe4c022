# During a move's contract, neither store enforced foreign keys between records or NOT VALID checks
Status: fixed. Row: none; also the last sentence of admitted entry 31. Checks: `core-contract-lets-rules-lapse` `steps-contract-readmit-waits-for-reader`

## Who found it
An independent tester (a model), with a script and with the checker of its load.

## How it showed
In a plain contract with no fault, 22 PUTs in 2 s got 201 for a manager that did not exist, or a negative salary. The rows stayed, since the rules then came as `NOT VALID`.

## Cause
The old store enforces these rules by refusing a write, which the new store then undoes. That ended when the link served alone, and the new store got the rules only as
it left the move, a round of the controllers later. A write in flight at that moment was also dropped from the outbox unjudged.

## Fix
While contract holds the new store's fence, it drains the outbox, adds the foreign keys (`LateRules`), closes the old store, and commits the rules together with serving alone.
It gets the tables' locks before it closes anything, so a writer of the new store holds it up with the link served. The keys are noted as carried, as an amendment's are.
That makes the move's end leave them out, and stops the triggers that stood in for the keys' actions. A readmit during contract adds them before it opens the new store.
A trigger stands in for each `NOT VALID` check (`LateCheck`), from the moment a link serves alone until the move's end adds the check itself.

## Test
`LateRulesTest`. Its first two cases fail without the fix. The third has the rules in place while two links are still mirrored, and the fourth has a readmit beside a reader.

## Cost
Contract stops a link's writes for a drain and for the rules' locks, which may take a second if autovacuum must give way. A table with a `NOT VALID` check has one more row trigger in the new store. Such a check on one partition has none, and waits for readers. Not measured.

## What is left
If the link already reports a write that can be neither carried nor undone, contract does not drain, because nothing else leads on. That write stays.
A new store of several links that is restored to between their contracts has the keys while a readmit lands records, which can then be misfits for a while. That was not run.

## What failed on the way
The first fix added the checks as constraints too, which waits for every reader. An independent tester (a model) restarted the old server during that wait, and the readmit
then stayed closed behind the reader. Hence the triggers. The tester also found that the constraint kept a write to a row that had always broken it from being undone, while
another link was still mirrored (`steps-late-check-bars-undoing`). The triggers pass what an undoing stores. That is by reading: the script's reader no longer holds a link up, so it stops in its set-up.

The usual way to lock tables first takes the structure lock, which could not work here: routed writes wait at the held fence with their share of it.
