/**
 * Admits routed requests, commits them in groups, and holds their answers until they may be given. Nothing here waits
 * for a controller. docs/internals/budgets.md has the bounds on memory.
 *
 * <h2>Sharing a call</h2>
 *
 * A call costs a shard far more than a record in it. So {@link Traffic} sends a lone request at once, and has others
 * wait for each other in {@link Lanes}:
 *
 * <ul>
 *   <li>While several are under way, they wait up to about 2 ms ({@link Gathering}). That adds about 1 ms to a busy
 *       shard's requests, and halves what they cost the server.
 *   <li>Once three of an agent's shards are busy, each starts its calls a {@link Tick} apart, which is 8 ms at most. A
 *       request to a shard that has been idle for that long starts at once.
 *   <li>Under {@link Strain} the tick stretches, by 120 ms at most. Installs that share a host then go one at a time,
 *       and looks that nothing calls for become rare.
 * </ul>
 *
 * <p>Outside a move, reads with no condition go in the writes' call. One whose call is late or fails is sent again by
 * itself ({@link LateReads}), so it does not wait for a lock or a standby that holds up writes. In a move, a server's
 * links share 12 groups of writes at a time, and as many of reads. Each has at least one, and a batch or a full group
 * goes beside those.
 *
 * <p>The store decides whether separate clients' writes may share a transaction; see the PostgreSQL store's
 * {@code codegen.serve}. After a no, they go singly for a minute.
 *
 * <h2>Large bodies</h2>
 *
 * A write whose reply finds no room has been applied, and so gets 504. {@link Payloads} keeps that rare by giving such
 * replies the highest ceiling, and a small patch of a record of over 1 MiB is shed before it is applied. It takes over
 * 20 MiB of such replies in one router at once, or in an agent a flood of patches to records just under 1 MiB. An agent
 * closes the connection of a router that takes over 10 s for one large body or reply, and reads no more from a channel
 * that has 1 MiB of replies unsent.
 *
 * <h2>Slow or down</h2>
 *
 * A suspension leaves writes with one copy, so {@link Vitals} leaves a store attached while it is only slow. One that
 * answers nothing, or refuses call after call, is lost after about 2 s. One that answers pings and holds a write, as
 * behind a lock, is lost after its {@link SlowStoreLimit} of 5 to 20 s. One that answers and holds no write is never
 * lost.
 */
@NullMarked
package dev.switchback.agent.traffic;

import org.jspecify.annotations.NullMarked;
