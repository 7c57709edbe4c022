package dev.switchback.router.sql;

import dev.switchback.router.sql.ClueScan.Effect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks a server for the functions, views and triggers that a session may have run, and reads what they can do to it. */
final class SessionRoutines {
    private static final String READ = SqlFile.named("session_routines.sql");

    /** The planner expects far more rows than come, and would take long to compile the query. */
    private static final String WITHOUT_JIT = SqlFile.named("without_jit.sql");

    private final SessionClues clues;
    private final Answer bodies;

    /** Between transactions. */
    SessionRoutines(SessionClues clues, Upstream server) {
        this.clues = clues;
        server.run(WITHOUT_JIT);
        this.bodies = server.run(
                READ,
                String.join("\n", clues.calls()),
                String.valueOf(clues.mayHaveCalledAny()),
                String.valueOf(clues.hasDynamicSql()));
    }

    boolean wereRead() {
        return bodies.succeeded();
    }

    /** Once the server has answered. It also takes their clues. */
    Effect judge() {
        Effect most = wereRead() ? Effect.NONE : Effect.MAKES_SETTINGS;
        for (List<@Nullable String> row : bodies.textRows()) {
            most = most.or(judge(String.valueOf(row.get(0)), String.valueOf(row.get(1))));
        }
        return most;
    }

    private Effect judge(String how, String text) {
        if (how.equals("reads")) {
            clues.noteMention(text);
            return Effect.NONE;
        }
        Effect shown = ClueScan.ofRoutine(clues, text, true, how.equals("called"));
        return how.equals("foreign") ? shown.or(Effect.MAY_CHANGE_IT) : shown;
    }
}
