# The agents of 0.5 counted as upgraded

**Found by** `RollingUpgradeIT.OfAMove.inTheWindow`, which failed once on a busy machine.

**How it showed.** With one of two agents upgraded, `verify` ended at `mirror_unavailable`: "the schema has format 3, and this release knows only 1 to 2". The earlier agent had one of the links, and could not read the new store that the other had upgraded.

**Cause.** The stored formats were raised for 0.6, and `AgentCall.RELEASE` was not. So the controllers did not put the upgraded agent first, and `detach_after` could have acted on an earlier agent's word. The unit test took the last release's number from the present one, so it could not notice.

**Fix.** The number is 6.

**Test.** `AgentUpgradeTest` now names the number that 0.5 sends, and failed without the fix.

**Again in 0.7.** The formats were raised and the number stayed 6, so the fix above had mended one case and not the kind. It was found by reading, while the ranks were changed. The number is 7, and `AgentReleaseTest` now ties it to the format of the functions.
