/**
 * Decides how fast the copy and verification may go. A caller records the time of each write, and runs its chunks under
 * {@link Permits}.
 *
 * <h2>What it measures</h2>
 *
 * An agent goes by the writes that it serves: routed ones, and a move's SQL commits, with the {@link Hops} that routers
 * report. Where it serves under 50 a second, a small probe write stands in for plain SQL, and reads the age of the
 * writing statements under way. It needs {@code pg_read_all_stats} for those of other roles, and for a standby's lag.
 *
 * <h2>What it steers</h2>
 *
 * The {@link Governor} gives an agent's shards turns at one number of streams, and each shard has a limit of its own,
 * from a tenth of a stream to eight. Both are adjusted ten times a second. A lone stall hardly lowers them, and near
 * where they last fell they rise slowly. A shard's own limit falls only if the work slows it more than the rest.
 * {@code status} gives one of three reasons:
 *
 * <ul>
 *   <li>{@code writes are queueing}: about one write in twenty takes over 65% of the target, or some miss it
 *       ({@link Aim}). The processors or the disk are running out.
 *   <li>{@code too many writes have lately taken over 20 ms}: more writes miss the target the faster it works, as when
 *       a server stalls for each new WAL file ({@link SlowWriteBudget}).
 *   <li>{@code replica lag}: a standby is more than 2 s behind.
 * </ul>
 *
 * <p>A chunk is sized to take half of the target, apart from its round trips ({@link Pace}).
 *
 * <h2>Writes that are slow anyway</h2>
 *
 * Every 3 s all agents pause for about a tenth of a second, which shows how slow writes are without the work. These
 * {@link Rests} begin by the wall clock, so agents whose shards share a machine need clocks within about 20 ms of each
 * other. If writes miss the target even at rest, the work may slow them by a further quarter. Their times then drift by
 * more than the work adds, so the agent keeps a {@link Floor}. Writes that have become twice as slow at rest are
 * believed only after a rest of over a second, in which a queue can drain. In the first minute, a rest beside one of
 * the agent's own steps counts for nothing.
 *
 * <h2>Limits</h2>
 *
 * It never stops, so the copy ends. While writes take ten times the target, and four times what they did before, an
 * agent runs one stream. On a disk that stalls as it is written to, holding the target can make the copy ten times as
 * long. Validating a foreign key is one statement, and is not paced. Nothing here lowers the cost of mirroring.
 */
@NullMarked
package dev.switchback.agent.throttle;

import org.jspecify.annotations.NullMarked;
