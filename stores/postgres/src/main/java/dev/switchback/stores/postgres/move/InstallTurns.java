package dev.switchback.stores.postgres.move;

import dev.switchback.stores.postgres.jdbc.WorkQueue;
import dev.switchback.stores.postgres.shard.MachineTurns;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * All links of a move begin at the same moment, and their installs would together leave no processor for the clients. Most of that
 * work is the server's, so those on different machines go side by side.
 */
final class InstallTurns {
    private static final int PROCESSORS = Runtime.getRuntime().availableProcessors();
    private static final Duration LONGEST_TURN = Duration.ofSeconds(5);

    /** The agent itself works for about a sixth of an install. */
    private static final int INSTALLS_FOR_A_PROCESSOR = 6;

    /** Each holds a few megabytes of functions. */
    private static final int MOST_INSTALLS = 32;

    private static final WorkQueue OF_THE_AGENT =
            new WorkQueue(Math.min(INSTALLS_FOR_A_PROCESSOR * PROCESSORS, MOST_INSTALLS), LONGEST_TURN);
    private static final Map<String, WorkQueue> BY_HOST = new ConcurrentHashMap<>();

    private InstallTurns() {}

    /** The server's machine is taken to be as large as the agent's. */
    static void inTurn(String url, Runnable install) {
        BY_HOST.computeIfAbsent(
                        MachineTurns.hostOf(url),
                        _ -> new WorkQueue(
                                Math.max(1, PROCESSORS / 4),
                                Integer.MAX_VALUE,
                                LONGEST_TURN,
                                MachineTurns::areClientsStrained))
                .inTurn(() -> OF_THE_AGENT.inTurn(install));
    }
}
