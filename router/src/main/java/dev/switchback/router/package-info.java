/**
 * The record API and the services' routes. A router keeps no state that matters: the stores' fences stop whatever it
 * routes wrongly.
 *
 * <p>A request stays on one event loop, and each loop has its own connections to the agents. The loops share only the
 * routes and the memory budget, whose bounds are in docs/internals/budgets.md.
 *
 * <h2>To an agent</h2>
 *
 * {@link RecordApi} admits a request, the {@link Forwarder} chooses its agent and repeats it for as long as that is
 * safe, and an {@link AgentLink} carries it. A write that was sent and not answered is never sent again.
 *
 * <p>A router upgrades one connection to each agent to a <b>channel</b>, showing its token and certificate once. Reads
 * and writes of up to 8 KiB go on it as binary frames, and the SQL port's calls have a channel of their own. Larger
 * ones, lists and searches go by HTTP/2, as does everything while no channel is open.
 *
 * <ul>
 *   <li>If an agent has said nothing for 20 ms after a call, further calls wait until it answers a ping.
 *   <li>If a reply is 300 ms late, the router tries both connections, and leaves the agent only if nothing at all is
 *       heard.
 *   <li>A call by HTTP costs the agent several times as much, so a late channel is left only if HTTP answers, or after
 *       8 s.
 *   <li>A request that has waited 4 s in an agent whose shard is answering goes to that agent again. The next would
 *       wait for the same records' locks.
 *   <li>After 200 ms of refusals from an agent that cannot reach its shard, the next is tried.
 * </ul>
 *
 * <p>A store may show a router newer {@link Routes} than the controllers have. It keeps those until theirs have caught
 * up.
 *
 * <h2>For the Java client</h2>
 *
 * Two calls under {@code /v1/datasets/NAME} are not part of the record API. {@code GET /routes} gives this router's
 * view of the slicing, the layouts, and each slice's epoch and authority. That may be behind the stores, so it only
 * says where to try first.
 *
 * <p>{@code POST /settle} takes one part of the ticket that a shard gave an SQL transaction, and is safe to repeat. It
 * answers 200 once all that the transaction read and wrote there is in both stores. 409 {@code stale_read} means that
 * it wrote nothing and must run again, 503 that it has not settled yet, and 504 that this will never be known.
 */
@NullMarked
package dev.switchback.router;

import org.jspecify.annotations.NullMarked;
