# Torture took PostgreSQL's own rule for a loss
Status: the test was wrong, and is mended. Found by seed 63966.

Four reads, all REPEATABLE READ or SERIALIZABLE, saw wallets without their pockets. Each had begun within 160 ms of a rewrite of `pockets`, and ended within 40 ms of its commit.
PostgreSQL's manual says, under the caveats of concurrency control, that a rewritten table looks empty to an earlier snapshot. Later reads and both stores were sound.

Excusing such reads in the checker would not do, since a writer with that snapshot would leave its wallet unsound for good. Having the clients lock their tables first would have
ended the snapshots that are older than our own steps, which are worth testing. So the fault and those two forms of transaction now take turns, and the checker is unchanged.
The other forms still wait behind the rewrite.
