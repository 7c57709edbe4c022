# The port's sessions missed a new synchronous standby

## How it showed
The outside check of a split's promises, with the seed 730114. It names a synchronous standby while the load runs, stalls it, cancels the commits that wait for it, and promotes it.
An update through the port rightly got `08007`. A lone read showed its value 82 ms later, and the promoted standby lacked it.

## The cause
A reader's commit waits for the standbys only if the port calls `before_commit`. For a lone statement it does that only if `enter` said that the server has standbys, and a session enters once.
The manual said so, as if it were a limit.

## The fix
The gate's name now says whether standbys were named when it was turned. A look compares that with the setting, and turns the gate if they differ, so every session enters again. A reload of the settings already brings a look.
`CancelledCommitTest.aSessionOfThePortEntersAgainWhenStandbysAreNamedOrNoLongerAre` fails without it.

- Calling `before_commit` in every lone read would close the last fifth of a second too. It would put a statement on the usual path of all who have no standby.
- Remembering the setting in the agent would miss a change while no agent runs, or need a turn at each agent's start.

The check was not run again with that seed.
