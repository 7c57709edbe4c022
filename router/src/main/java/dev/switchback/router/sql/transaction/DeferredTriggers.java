package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.router.sql.text.SqlFile;
import dev.switchback.router.sql.wire.Upstream;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Fires a transaction's deferred triggers ahead of its seal, as the client's role. Unlike a commit, SET CONSTRAINTS also checks what those
 * write after each of their statements. So if a rule fails there, they are taken back and fired in turns.
 */
final class DeferredTriggers {
    private static final String SAVEPOINT = "SAVEPOINT switchback_fires";
    private static final String RELEASE = "RELEASE " + SAVEPOINT;
    private static final String ALL = "SET CONSTRAINTS ALL IMMEDIATE";
    private static final String IN_TURNS = SqlFile.named("fire_in_turns.sql");

    /** A conflict, a lack of resources, a timeout or a cancel. */
    private static final Pattern NO_RULES = Pattern.compile("(?:40|5).*");

    private final Upstream server;
    private final boolean mayTakeTurns;
    private final Consumer<Diagnostic> tell;
    private boolean inTurns;

    /** The second try leaves out as many as the first has passed on. */
    private long noticesTold;

    private @Nullable Diagnostic failure;

    DeferredTriggers(Upstream server, boolean mayTakeTurns, Consumer<Diagnostic> tell) {
        this.mayTakeTurns = mayTakeTurns;
        this.server = server;
        this.tell = tell;
    }

    private void notice(Diagnostic notice) {
        noticesTold += inTurns ? -1 : 1;
        if (!inTurns || noticesTold < 0 || Notes.isOurs(notice)) {
            tell.accept(notice);
        }
    }

    /** A second time only if the first {@link #wasTooEarly}. */
    void fire() {
        inTurns = failure != null;
        failure = null;
        List<String> statements = inTurns
                ? List.of("ROLLBACK TO " + SAVEPOINT, IN_TURNS, ALL, RELEASE)
                : mayTakeTurns ? List.of(SAVEPOINT, ALL, RELEASE) : List.of(ALL);
        statements.forEach(sql -> server.run(sql).onNotice(this::notice).onFailure(error -> failure = error));
    }

    @Nullable
    Diagnostic failure() {
        return failure;
    }

    /** A context of one line is the trigger's own error. A further one is a statement of the trigger's, which may have written. */
    boolean wasTooEarly() {
        return mayTakeTurns
                && !inTurns
                && failure != null
                && !NO_RULES.matcher(failure.code()).matches()
                && failure.context().lines().count() > 1;
    }
}
