# An upgrade kept the seal's secret, which any role could have learned
Status: fixed. Row: L8

## Who found it
The author of the fix that stopped the leak (a model).

## How it showed
By reading: a role that had taken the pass under 0.5 could go on sealing transactions of its own until the move ended.

## Cause
The pass was made once, with the move's schema.

## Fix
The step to format 3 makes a new one. The same transaction turns the gate, so each session of the port fetches it. The former one holds for transactions that began within a minute of the step, so that no commit under way fails.

## Test
`SealTest.anUpgradeEndsThePassButForTransactionsUnderWay`.

## Cost
One small table. A stolen pass works for that minute.
