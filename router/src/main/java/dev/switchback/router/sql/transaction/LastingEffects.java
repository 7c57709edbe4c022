package dev.switchback.router.sql.transaction;

import dev.switchback.router.sql.text.SqlFile;
import dev.switchback.router.sql.text.Statement;
import dev.switchback.router.sql.text.Statement.Kind;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Upstream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a request's statements may have done that a rollback leaves in place: moved a cursor, taken or given up a session's lock, or
 * acted outside the database. Such a request never runs again, and if its results must be withheld, its session ends.
 */
public final class LastingEffects {
    private static final String OUTLASTS_ROLLBACK = SqlFile.named("outlasts_rollback.sql");
    private static final String WITHOUT_JIT = SqlFile.named("without_jit.sql");
    private static final Pattern SIGN =
            Pattern.compile("advisory_(?:un)?lock|setseed|\\b(?:fetch|move|close)\\b", Pattern.CASE_INSENSITIVE);

    /** Beyond a request that can still be run again, and so is held anyway. */
    private static final int MOST_CHARS = 16 << 10;

    /** Null if any was not kept. */
    private @Nullable List<CharSequence> texts = new ArrayList<>(1);

    private long chars;
    private boolean hasRun;
    private boolean mayWrite;
    private boolean areAllQueries = true;
    private boolean areLikely;

    /**
     * A statement has been bound, or sent to run.
     *
     * @param isHeld its request can still be run again
     */
    public void note(Statement statement, @Nullable CharSequence text, boolean changesSession, boolean isHeld) {
        hasRun = true;
        mayWrite |= statement.callsFunction()
                || (statement.kind() != Kind.READ && statement.kind().mayTouchRows());
        areAllQueries &= statement.kind().takesSnapshot();
        areLikely |= changesSession
                && (text == null
                        || !statement.executes().isEmpty()
                        || SIGN.matcher(text).find());
        chars += text == null ? 0 : text.length();
        if (text == null || (!isHeld && chars > MOST_CHARS)) {
            texts = null;
        } else if (texts != null) {
            texts.add(text);
        }
    }

    boolean hasRun() {
        return hasRun;
    }

    /** Whether its text shows one, or the server has found one. */
    boolean areLikely() {
        return areLikely;
    }

    /** Empty unless all are known, and each is a query or a write of rows. */
    Optional<String> queries() {
        return areAllQueries ? allSql() : Optional.empty();
    }

    private Optional<String> allSql() {
        return Optional.ofNullable(texts)
                .map(all -> all.stream().map(CharSequence::toString).distinct().collect(Collectors.joining("\n")));
    }

    /** False on proof that it has none. It leaves a setting in the transaction that it runs in. */
    Answer ask(Upstream server) {
        server.run(WITHOUT_JIT);
        return server.run(OUTLASTS_ROLLBACK, allSql().orElse(""), String.valueOf(mayWrite));
    }

    /** In the open transaction. A question that is not answered proves nothing, and may have failed it. */
    Answer askInside(Upstream server) {
        server.run("SAVEPOINT switchback");
        Answer any = ask(server);
        server.run("ROLLBACK TO switchback");
        server.run("RELEASE switchback");
        server.ifAllAccepted(() -> areLikely |= !any.isFalse());
        return any;
    }
}
