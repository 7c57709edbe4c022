# Serving through an overload

**Problem.** 15,000 connections at nine times capacity got almost no success, and three slow uploads shut out every large write.

**Method.** `bin/bench overload` on four cores, so with C1 only, and one core for the router. The machine was shared, at a load of 20 to 75, and
capacity read from 3,500 to 9,700 for the same programs. Other work made requests cheaper meanwhile, so the later rows have three times the
flood. Each row is one run, and the first has two.

| | Capacity | Served a second | Worst second | 503: p50, p99, s | Success: p50; p99 in the last half, s |
|---|---|---|---|---|---|
| `bf7bdb2` | 1,559; 1,338 | 152; 363 | 0; 0 | 2.5, 9.7; 2.3, 8.7 | 6.5; 9.0 and 5.8; 10.6 |
| `Gate` alone, with flushes | 1,171 | 1,267 | 9 | 0.03, 0.7 | 0.28; 0.7 |
| The same, once capacity had grown | 4,384 | 882 | 35 | 0.8, 2.7 | 0.9; 8.3 |
| With `Turnstile`: 32 a turn, delay 100 ms | 4,363 | 2,743 | 72 | 1.6, 4.8 | 0.8; 4.8 |
| Delay 40 ms; refused before the body when full | 4,943 | 4,430 | 949 | 0.9, 5.5 | 0.2; 5.7 |
| 64 a turn; a request that waited 1 s is refused | 5,336 | 2,667 | 495 | 1.0, 5.0 | 0.16; 0.8 |
| 32 a turn, delay 100 ms | 5,279 | 4,138 | 180 | 0.9, 10.3 | 0.2; 0.9 |
| **Chosen:** a pause lasts 4 s at most | 5,451 | 4,572 | 835 | 1.0, 4.8 | 0.2; 4.5 |

## Three causes
1. **A count is not a time.** The 3,000 requests that fitted were seconds of work. `Gate` limits by delay. A stall or a cold start has the same long delay, so it
   waits until a queue both moves and fails to shrink. Its first form refused in `GateTest`'s cold start and slow drain.
2. **Refusals are work.** A router refused about 14,000 a second on its core. Offered 38,000, its loop came round to the agent's socket about once a
   second, and less admission only meant more refusals. `Turnstile` leaves the excess in the kernel. So "at once" holds only while a router has the time to say it.
3. **Connections were uncounted.** Each takes about 3.7 KB of heap, or 9.7 KB with TLS, so 15,000 took nearly half. They now have a bound.

**Uploads** were already charged as they arrived, but three times over, for text that did not exist yet. They now count once, and slow clients share half of the
budget. Large writes served beside 3 and 30 stalled uploads went from none to all.

## Left open
- With the bound on a pause, over 1% of successes again waited about 4 s, though such requests should be refused. Two guesses, too many resumed in one turn
  and a timer that ran early, did not cure it. We kept the bound, since a client that times out does not know its write's outcome.
- The worst second comes at the start, when every connection sends its first request. Full collections take 0.2 to 0.5 s.
- An agent is not told of a client that has gone. It drops a request only after 4 s.
- The agent's three budgets stay apart: none of them was a cause.
