package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.router.sql.text.SqlFile;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Upstream;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A server parses all of a simple query before it runs any. The port sends pieces, so it first has the whole text parsed. */
public final class SyntaxCheck {
    private static final String PASS_TEXT = "SELECT FROM pg_catalog.set_config('switchback.script', $1, true)";
    private static final String PARSE_TEXT = SqlFile.named("parse_script.sql");
    private static final String SAVEPOINT = "SAVEPOINT switchback_parses";

    /** Where a server refuses to prepare several statements, which it does only once it has parsed them. */
    private static final String FOUND_SEVERAL = "exec_parse_message";

    private SyntaxCheck() {}

    /**
     * Preparing the text gives the very error that the client is due, but for a sound text it logs one too. So that comes second,
     * unless the quiet way would take the transaction's snapshot too early.
     */
    public static void run(
            CharSequence script, Upstream server, @Nullable Transaction open, Consumer<Optional<Diagnostic>> then) {
        Runnable prepare = () -> attempt(
                server,
                () -> server.parseOnly(script),
                prepared -> then.accept(Optional.ofNullable(prepared.failure())
                        .filter(error -> !error.routine().equals(FOUND_SEVERAL))));
        if (open == null ? server.hasEmptyBlock() : !open.work.hasSnapshot()) {
            prepare.run();
            return;
        }
        Supplier<Answer> parseQuietly = () -> {
            server.run(PASS_TEXT, script.toString());
            return server.run(PARSE_TEXT);
        };
        attempt(server, parseQuietly, parsed -> {
            if (parsed.succeeded()) {
                then.accept(Optional.empty());
            } else {
                prepare.run();
            }
        });
    }

    /** It leaves the client's block as it was. */
    private static void attempt(Upstream server, Supplier<Answer> statements, Consumer<Answer> then) {
        server.whenQuiet(() -> {
            boolean inBlock = server.status() == Backend.IN_BLOCK;
            if (inBlock) {
                server.run(SAVEPOINT);
            }
            Answer answer = statements.get();
            if (inBlock) {
                server.whenQuiet(() -> {});
                server.run("ROLLBACK TO " + SAVEPOINT);
                server.run("RELEASE " + SAVEPOINT);
            }
            server.whenQuiet(() -> then.accept(answer));
        });
    }
}
