/**
 * A link of a move: carries writes between its two stores, copies, verifies and hands over. docs/internals/moves.md has
 * the rules, and spec/move.pml their model. {@link LinkWork} is the way in.
 *
 * <h2>Many links on one server</h2>
 *
 * Each link has loops of its own, so one that waits for its old shard holds up no other. What concerns a server is done
 * once for all of its links: one agent owns them, and they share its connections, its looks, its question for sealed
 * transactions, and a fixed rate of chores. Nobody is answered by a shared call that began before they asked, and a
 * call that has lasted a second no longer keeps the others waiting.
 *
 * <h2>A handoff</h2>
 *
 * Each link prepares by itself, while its slices are still served. A server's links then close in one transaction, open
 * in one, and contract under one hold on the new store's writers. That ends as the same steps would in turn, so it
 * changes no rule. They wait for each other up to a second after the last has come, which is all that a link whose old
 * shard is down costs the others. If a shared step is refused, each link tries alone.
 *
 * <p>A cold session would take longer than the handoff itself. So before a cutover the agent warms its own sessions,
 * and each session of the SQL port opens a spare connection to the new store and plans its seal there. The command
 * waits up to 12 s for that. {@link StageTimes} logs how long each stage took.
 *
 * <p>A start waits for the transactions that have drawn from the move's sequences, and the last step for readers too.
 * In between, a store waits for the application only to change a slice that is open there. A step that changes both
 * stores takes that lock before it changes either, so the slices are served while it waits.
 *
 * <h2>Contract</h2>
 *
 * {@link Contraction} renames the old tables and puts views in their place, while it holds the writers of all of that
 * shard's links. Only then does it move the old store's fence on and let the new store serve alone. The old tables are
 * dropped once every link has done so.
 *
 * <p>No link takes that step until the old shards of its new server's other links have shut their readers out too, or are
 * down. A fault can still come between two links, so the new store keeps its rules until the last is alone.
 */
@NullMarked
package dev.switchback.agent.move;

import org.jspecify.annotations.NullMarked;
