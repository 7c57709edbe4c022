# The port refused `AND CHAIN`
Status: fixed

## Who found it
The project's own documents.

## How it showed
`COMMIT AND CHAIN` and `ROLLBACK AND CHAIN` got `0A000` on the port, with no migration too.

## Cause
A server would begin the next transaction at once, past the gate, and would commit the first with no seal.

## Fix
The port asks the server for the block's modes, ends it as it ends any, and notes that the client is in a new block with those. That one takes the gate with its first statement, so a handoff can come between the two.

A failed block answers no question, and PostgreSQL undoes its modes unless a savepoint caught the error or a chain gave them. The port imitates none of that: the server itself rolls such a block back and chains it,
and the empty successor is asked. A chained block is begun on its server by a chain too.

## Test
`LikeAServerTest.randomChains`, against a plain server in each mode, `aChainGoesOnAcrossAHandoff`, and `TransactionFormsIT`, which demanded the refusal before.

## Cost
One more round trip for each chain.
