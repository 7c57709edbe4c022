# An application's token opened every dataset, and no certificate could be revoked
Status: fixed. Row: R5. Checks: none

## Fix: datasets
`tokens add --dataset` lists them. The router finds a request's dataset as it does to serve it: by the path, the index or the service.

The first design kept the role `application` and added a list that narrows it. A router or controller of 0.6 ignores fields that it does not know, so in a rolling upgrade that token
would have opened everything, in silence. So the list grants, and such a token is stored without the role. An earlier node then refuses it.

## Fix: certificates
`tokens revoke --certificate` puts the hash of its key in the log, and orders and routes carry it. A check in the handshake is not enough, for two reasons:
a resumed TLS session has no such check, and a router's channel makes one request and then lasts. So `PeerTrust` also keeps the incoming connections that showed a certificate, and closes them.
With nothing revoked a request pays no hash.

A revocation list from the authority was the other choice. It needs `ca.key` for each revocation, and a file copied to every node.

## What is left
Commands and applications get no list. A client that could fetch one would have to fetch it from the very node that it doubts.

Ratis's open connections were not closed at first. It shows us no connection, but each handshake gives `PeerTrust` its engine, and closing that ends them. `SecurityIT` holds one open across the revocation.
That test then showed that a thief could still resume an earlier TLS session with Raft, which has no handshake. Netty has a kind of trust manager that is asked about those, and it changed nothing here. So `MemberCheck` asks at each call and message.

## Test
`RollMembershipTest.aTokenThatListsDatasetsOpensOnlyTheirRecordsIndexesAndServices`, `TokensTest`, and two steps of `SecurityIT`, one of which holds a channel open across the revocation.
