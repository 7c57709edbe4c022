# A slow controller's canary stopped all SQL
Status: fixed for moves of several links

## Who found it
Torture, at seed 3. The leader's messages were delayed by 640 ms just as it got `cutover --percent 50`. Both applications failed for all keys from then on.

## Cause
By reading, and by the record: no router's list of sessions came within the 500 ms, which counted as having none. So the canary took half of each link, and the port serves no link that is split. It was first blamed on a change to how names are read.

## Fix
A router that does not answer may have sessions, so the canary takes whole links. A move of one link is still split in that case, since it would otherwise have no canary while any router is down.

## Test
`PortGateTest.soItIsIfARouterHasNotSaidWhetherItHasSessions`.
