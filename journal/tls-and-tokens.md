# Who may call whom

**The problem.** The first release had one token for applications, operators and nodes, over plain HTTP, and Raft's port had nothing.
Any application could approve a contract or report a false verdict in an agent's name, and the audit log believed whatever name it was sent.

## TLS

| Option | Outcome |
|---|---|
| A second port on every node, for other nodes only, that demands a certificate | Not built: one more address in every flag, roll entry and firewall. |
| Demand a certificate on an agent's one port | Not built: Prometheus and probes would each need one, and any certificate of that authority opens Raft's port. |
| One port that asks for a certificate, and routes for nodes that refuse a caller without one | Built. Raft's port serves only nodes, so it demands one. |

A wrong certificate shows on the *other* node, as a failed handshake, and callers took every failure to connect for silence. So a node shakes hands with itself
in memory before it listens. That one check covers the name, the key, the chain, the dates and both uses, by the code that peers will run.

What we got wrong: we assumed that Java's certificate reader skips other PEM blocks, as OpenSSL does. `NodeTlsTest` showed that it fails on a file
that also holds the key. And we expected stores to need nothing, since a URL's parameters reach the driver. But the driver ignores
`PGSSLMODE`, and with `sslmode=require` it ignores `sslrootcert`, which libpq checks.

The Java client counts only a refused certificate as "not sent". We could not show that every other TLS failure comes before the request
has left, and a wrong "not applied" costs more than a needless "unknown".

The cost of TLS in throughput and latency has not been measured.

## Tokens

Routers must check tokens with every controller down.

| Option | Outcome |
|---|---|
| Ask a controller, and cache | Not built: a client that is new to a router would fail during an outage. |
| Signed tokens | Not built: revoking needs a list at every router anyway, and there would be a signing key to guard. |
| Hashes in the control state, sent with the routing table | Built. |

The command makes the secret and sends its hash. Had the controller made it, the reply would lie in the Raft log, since replies are kept for retries.

We had planned a cache, to keep SHA-256 off the data path. A loop of 2,000,000 checks against 1,000 tokens, on one core of a busy machine, took 393 to 611 ns a check
over five rounds after the first, against 42 to 68 ns for the cluster's own token. That is half a percent of a core at 10,000 requests a second, so there is no cache,
and none to invalidate.

Only the log may say that a token is unknown. A controller that has just restarted, or a router that has no table yet, answers 503 instead of 401: a client
tries the next node after a 503, and gives up after a 401.

Controllers check roles before routing, by method alone, so a route that someone adds later is closed to viewers unless it only reads.
The actor is replaced where bodies are read, for the same reason. Operators cannot add tokens, or one could make an approver for their own migration.
