package dev.switchback.router.sql.handoff;

import dev.switchback.router.sql.text.ClueScan;
import dev.switchback.router.sql.text.ClueScan.Effect;
import dev.switchback.router.sql.text.SessionClues;
import dev.switchback.router.sql.text.SqlFile;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Upstream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Asks a server for the functions, views and triggers that a session may have run, and reads what they can do to it. */
final class SessionRoutines {
    private static final String READ = SqlFile.named("session_routines.sql");

    /** The planner expects far more rows than come, and would take long to compile the query. */
    private static final String WITHOUT_JIT = SqlFile.named("without_jit.sql");

    private static final String BUILDS = "builds ";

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
        Set<String> builders = builders();
        for (List<@Nullable String> row : bodies.textRows()) {
            most = most.or(judge(String.valueOf(row.get(0)), String.valueOf(row.get(1)), builders));
        }
        return most;
    }

    /** A name counts only if every function that has it does. */
    private Set<String> builders() {
        Map<String, Boolean> verdicts = new HashMap<>();
        for (List<@Nullable String> row : bodies.textRows()) {
            String how = String.valueOf(row.get(0));
            if (how.startsWith(BUILDS)) {
                verdicts.merge(
                        how.substring(BUILDS.length()),
                        ClueScan.isBuilder(clues, String.valueOf(row.get(1))),
                        Boolean::logicalAnd);
            }
        }
        verdicts.values().removeIf(isBuilder -> !isBuilder);
        return verdicts.keySet();
    }

    private Effect judge(String how, String text, Set<String> builders) {
        if (how.startsWith(BUILDS)) {
            return Effect.NONE;
        }
        if (how.equals("reads")) {
            clues.noteMention(text);
            return Effect.NONE;
        }
        Effect shown = ClueScan.ofRoutine(clues, text, true, how.equals("called"), builders);
        return how.equals("foreign") ? shown.or(Effect.MAY_CHANGE_IT) : shown;
    }
}
