# A client could get another's reply

## How it showed
Once, in a whole run of the tests: `SearchSwitchIT` had a `PUT` answered 200 with the version 79.0, while an agent was frozen or had just been. The write was stored as 83.4.
No function can give a write the counter 0. It is what a read shows of a record that nobody has written, so the write had got some read's reply. That read showed nothing wrong.

## Wrong guesses
- **A JDBC connection one reply behind.** Both calls have the same columns, so it would fit. But the next call on it would be wrong too, and there was one violation.
- **The load generator's pool.** A swap there gives two violations.
- **A stress run** of that scenario, at 400 writes a second with an agent frozen every 6 s, showed nothing in eight runs and 660,000 requests.

## The cause
A call to an agent that has gone quiet waits for a ping. The ping was a plain `Promise` with `timeout`, and Vert.x runs the timeout of a future that has no context on Netty's `GlobalEventExecutor`.
So when a ping timed out, every waiting call went on from that thread, while the event loop sent others to the same spare agent. `AgentChannel` numbers its calls with no lock.
Two calls could get one number: the later took the earlier's place in the map, and the first reply. The other timed out, and if it was a read it was sent again, which is why only one client saw anything.

It needs a hung agent, and a thread that loses its processor between two lines. Releases 0.3 to 0.6 have the same code. A read could get another record in the same way, and a write another's acknowledgement.

With 200 µs of sleep between those lines, a flood of writes across a hung agent got crossed replies in 3 runs of 5. After the fix it got none in 5. With no sleep it got none before the fix either, so that test is not kept.

## The fix
- The router's four time limits on futures go through `OnTheLoop.within`, which uses the loop's own timer. No other module has one.
- A call that is made off an event loop fails, with 504, where it might have crossed. `ChannelTest.aWriteThatWaitedForAPingGoesOnFromItsOwnEventLoop` fails on that check without the first change.

A lock in `AgentChannel` would have mended this race alone. The budget, the gates and the deadlines belong to the loop too, and were being changed from the same thread.
