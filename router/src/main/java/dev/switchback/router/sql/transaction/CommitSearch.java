package dev.switchback.router.sql.transaction;

import dev.switchback.protocol.sql.SqlLexer;
import dev.switchback.router.sql.text.ClueScan;
import dev.switchback.router.sql.text.SqlFile;
import dev.switchback.router.sql.text.StatementCutter;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Upstream;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells whether a CALL or a DO can end its transaction, from its text and from that of the procedures which it calls. */
public final class CommitSearch {
    private static final String READ_BODIES = SqlFile.named("procedure_bodies.sql");
    private static final int DEEPEST_BLOCK = 8;

    private final boolean standardStrings;
    private final Set<String> called = new HashSet<>();
    private final Set<String> unread = new HashSet<>();
    private boolean mayCommit;

    private CommitSearch(boolean standardStrings) {
        this.standardStrings = standardStrings;
    }

    /** Empty unless the text is one CALL or DO, since a server lets no other commit. */
    public static Optional<CommitSearch> of(CharSequence sql, boolean standardStrings) {
        SqlLexer token = new SqlLexer(sql, standardStrings);
        boolean hasToken = nextStatement(token);
        if (!hasToken || !(token.is("call") || token.is("do"))) {
            return Optional.empty();
        }
        CommitSearch search = new CommitSearch(standardStrings);
        search.readStatement(token, 0);
        return nextStatement(token) ? Optional.empty() : Optional.of(search);
    }

    private static boolean nextStatement(SqlLexer token) {
        while (token.next()) {
            if (!token.is(';')) {
                return true;
            }
        }
        return false;
    }

    /** Whether its own text shows that it cannot. */
    boolean isRuledOut() {
        return !mayCommit && unread.isEmpty();
    }

    /** Answers once the server is quiet. If the transaction has failed, the answer means nothing. */
    void ask(Upstream server, Consumer<Boolean> then) {
        if (mayCommit || unread.isEmpty()) {
            server.whenQuiet(() -> then.accept(mayCommit));
            return;
        }
        Answer bodies = server.run(READ_BODIES, String.join("\n", unread)).onFailure(server::failClient);
        unread.clear();
        server.whenQuiet(() -> {
            for (List<@Nullable String> row : bodies.textRows()) {
                String body = row.getFirst();
                if (body == null) {
                    mayCommit = true;
                } else {
                    readBody(body, 0);
                }
            }
            ask(server, then);
        });
    }

    private void readBody(String body, int depth) {
        SqlLexer token = new SqlLexer(body, standardStrings);
        boolean beginsStatement = true;
        while (!mayCommit && token.next()) {
            if (beginsStatement && (token.is("commit") || token.is("rollback"))) {
                mayCommit = true;
            } else if (beginsStatement && (token.is("call") || token.is("do"))) {
                readStatement(token, depth);
            } else {
                beginsStatement =
                        token.is(';') || token.is("begin") || token.is("then") || token.is("else") || token.is("loop");
            }
        }
    }

    /** From its first word to its end. */
    private void readStatement(SqlLexer token, int depth) {
        if (token.is("call")) {
            readCall(token);
            return;
        }
        boolean namesLanguage = false;
        while (token.next() && !token.is(';')) {
            if (namesLanguage) {
                mayCommit |= !token.lowerCase().contains("plpgsql");
            } else if (token.kind() == SqlLexer.Kind.STRING || token.kind() == SqlLexer.Kind.DOLLAR_STRING) {
                mayCommit |= depth == DEEPEST_BLOCK;
                readBody(ClueScan.content(token.text()), depth + 1);
            }
            namesLanguage = token.is("language");
        }
    }

    private void readCall(SqlLexer token) {
        String name = "";
        boolean inArguments = false;
        while (token.next() && !token.is(';')) {
            inArguments |= token.is('(');
            if (!inArguments) {
                // A name with escapes, or one that would not survive the list, cannot be looked up.
                mayCommit |= token.is('&') || token.text().contains("\n");
                name = StatementCutter.nameAt(token);
            }
        }
        if (called.add(name)) {
            unread.add(name);
        }
    }
}
