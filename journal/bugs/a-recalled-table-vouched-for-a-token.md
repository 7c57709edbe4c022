# A router's own old table vouched for a revoked token

**Found by** a tester, a model. A router was down while a token was revoked. The controllers then lost their disks, the router came back first, and after their restore it confirmed the token.

**Cause.** A restarted router confirms no token until the controllers have told it of that one. But with no controller it serves by the table of its last run, and took that for their word.

**Fix.** Every token stays recalled after that table. `RoutesTest.theTableOfItsLastRunVouchesForNoToken` shows it.
