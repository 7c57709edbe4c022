# Raft's port took calls from anyone who could reach it
Status: fixed. Row: S6. Checks: none

## Who found it
The project's own documents.

## How it showed
A stock Ratis client, with no token, listed the groups of a running member.

## Cause
Ratis serves its client and administration services on the same port as the members', and checks no caller. Its error for a wrong group names part of the right one.

## Fix
`MemberCheck` closes every service but the members' own, and lets a message through only if it names the group's id. That id is a random UUID, which controllers tell only to a caller with the cluster's token, and the folder that holds it is now private. Members of earlier releases send it anyway, so a rolling upgrade needs nothing.

## Test
`RaftMemberTest.aRaftClientCanNeitherLearnTheGroupNorWriteToIt` and `aRequestOfAnotherGroupIsNotToldWhichThisOneIs`; both failed without it.

## Cost
One comparison for each message. The id is 122 random bits, of which Ratis logs 48. It lasts as long as the group, so one that was learned before the upgrade, or with a token that has since been changed, works until all controllers have been stopped together.

## What failed on the way
The plan was a token in a gRPC header. The earlier releases' members would not have sent it, and the leader of a mixed group must reach them and be reached.
