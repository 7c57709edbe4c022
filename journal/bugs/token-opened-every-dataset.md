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
Commands and applications get no list. Ratis's open connections are not closed.

## Test
`RollMembershipTest.aTokenThatListsDatasetsOpensOnlyTheirRecordsIndexesAndServices`, `TokensTest`, and two steps of `SecurityIT`, one of which holds a channel open across the revocation.
