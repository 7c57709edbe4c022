# The port's sessions missed a new synchronous standby

## How it showed
The outside check of a split's promises, with the seed 730114. It names a synchronous standby while the load runs, stalls it, cancels the commits that wait for it, and promotes it.
An update through the port rightly got `08007`. A read on the port showed its value 82 ms later, and the promoted standby lacked it.

## The cause that we fixed
A reader's commit waits for the standbys only if the port calls `before_commit`. For a lone statement it does that only if `enter` said that the server has standbys, and a session enters once.
The manual said so, as if it were a limit.

## The fix
The gate's name now says whether standbys were named when it was turned. A look compares that with the setting, and changes that digit if they differ, so every session enters again. A reload of the settings already brings a look.
`CancelledCommitTest.aSessionOfThePortEntersAgainWhenStandbysAreNamedOrNoLongerAre` fails without it.

- Calling `before_commit` in every lone read would close the last half second too. It would put a statement on the usual path of all who have no standby.
- Remembering the setting in the agent would miss a change while no agent runs, or need a turn at each agent's start.

## The check still fails
With that seed on `293fa6ec`, the gate turned half a second after the standby was named, and **three reads on the port still showed two such commits,** up to 5 s later.
The record does not say which reads were in blocks. Each of those two on the same client was followed by a pause of 0.3 or 0.4 s, as from a commit that waits until it is cancelled, so we take them for blocks.
The check counts what a block reads at once, while the port makes only its commit wait. That may have been the first run's cause too. [That is fixed now](block-showed-unconfirmed-commit.md).

That run also failed on our first fix. It gave the gate a new random name, so the schemas after `rollback --all` were not those from before `start`. Now only the one digit changes, and changes back. The check has not run since.
