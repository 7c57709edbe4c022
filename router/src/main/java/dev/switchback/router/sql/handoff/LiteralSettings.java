package dev.switchback.router.sql.handoff;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.router.sql.text.SqlFile;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Upstream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** The settings under which a server reads a statement's literals, once, when it prepares that. */
final class LiteralSettings {
    private static final List<String> NAMES = List.of(
            "client_encoding",
            "standard_conforming_strings",
            "TimeZone",
            "timezone_abbreviations",
            "DateStyle",
            "IntervalStyle",
            "array_nulls",
            "transform_null_equals");
    private static final String READ = SqlFile.named("read_settings.sql");
    private static final String SAVEPOINT = "SAVEPOINT switchback_prepares";
    private static final Pattern DEPENDS_ON_THEM = Pattern.compile("'|\\$\\D|\\P{ASCII}|(?i:null)");

    /** Most of a session's statements share one. */
    private Map<String, String> latest = Map.of();

    static boolean matterTo(CharSequence sql) {
        return DEPENDS_ON_THEM.matcher(sql).find();
    }

    /** A server reports only some, and those only when a request ends. It takes a snapshot. */
    void ask(Upstream server, Consumer<Map<String, String>> then) {
        Answer answer = server.run(READ, String.join(" ", NAMES)).onFailure(server::failClient);
        server.ifAllAccepted(() -> {
            Map<String, String> values = new HashMap<>();
            answer.textRows().forEach(row -> values.put(String.valueOf(row.get(0)), String.valueOf(row.get(1))));
            latest = values.equals(latest) ? latest : Map.copyOf(values);
            then.accept(latest);
        });
    }

    /** In a transaction block. It takes no snapshot, and a prepared statement outlasts the rollback. */
    static void sendUnder(Map<String, String> values, Upstream server, Consumer<Diagnostic> failed, Runnable send) {
        server.run(SAVEPOINT).onFailure(failed);
        for (String name : NAMES) {
            String value = values.get(name);
            if (value != null) {
                String escaped = value.replace("\\", "\\\\").replace("'", "''");
                server.run("SET LOCAL " + name + " = E'" + escaped + "'").onFailure(failed);
            }
        }
        send.run();
        server.run("ROLLBACK TO " + SAVEPOINT).onFailure(failed);
        server.run("RELEASE " + SAVEPOINT).onFailure(failed);
    }
}
