package dev.switchback.lab.twin;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.BiPredicate;

/** One session of the port and one of a plain database, which are sent the same statements and must give the same replies. */
public final class Twins {
    private static final String ERROR = "error ";
    private static final int LINES_SHOWN = 40;

    private final Connection port;
    private final Connection plain;
    private final String schema;
    private final List<String> story = new ArrayList<>();
    private int successes;
    private String lastRows = "";

    private record Reply(String compared, String message) {}

    public Twins(Connection port, Connection plain, String schema) {
        this.port = port;
        this.plain = plain;
        this.schema = schema;
    }

    public void note(String step) {
        story.add("-- " + step);
    }

    /**
     * Sends a transaction, or a part of one, to both.
     *
     * @param mayRefuse is asked of a statement that has failed on the port, and of its SQLSTATE followed by its message
     */
    public void run(List<String> statements, BiPredicate<String, String> mayRefuse) {
        for (String statement : statements) {
            Reply got = reply(port, statement);
            story.add(statement + "; -- " + got.compared() + " " + got.message());
            if (got.compared().startsWith(ERROR)
                    && mayRefuse.test(statement, got.compared().substring(ERROR.length()) + got.message())) {
                reply(plain, statement.equals("COMMIT") ? "ROLLBACK" : "SELECT 1 / 0");
                continue;
            }
            Reply wanted = reply(plain, statement);
            assertThat(got.compared())
                    .as(() -> told("the reply, for " + wanted.message()))
                    .isEqualTo(wanted.compared());
            successes += got.message().isEmpty() ? 1 : 0;
        }
    }

    /** A query of some tables' rows, in a session that has none of the application's settings. */
    public record Rows(Connection session, String query) {}

    public void expectSameRows(String layout, Rows held, Rows ofPlain) {
        Reply wanted = reply(ofPlain.session(), ofPlain.query());
        assertThat(wanted.message()).isEmpty();
        lastRows = wanted.compared();
        assertThat(reply(held.session(), held.query()))
                .as(() -> told("the rows of " + layout))
                .isEqualTo(wanted);
    }

    /** Sessions in which everything fails would agree too. */
    public void expectMostSucceeded() {
        assertThat(successes).as(() -> told("the statements that succeeded")).isGreaterThan(story.size() / 3);
    }

    public String told(String subject) {
        List<String> last = story.subList(Math.max(0, story.size() - LINES_SHOWN), story.size());
        List<String> steps =
                story.stream().filter(line -> line.startsWith("--")).toList();
        return String.join(
                "\n",
                schema,
                "steps: " + steps,
                "the plain rows: " + lastRows,
                "...",
                String.join("\n", last),
                subject);
    }

    private static Reply reply(Connection session, String sql) {
        try (PreparedStatement statement = session.prepareStatement(sql)) {
            return new Reply(
                    statement.execute() ? rows(statement.getResultSet()) : "count " + statement.getUpdateCount(), "");
        } catch (SQLException e) {
            return new Reply(ERROR + e.getSQLState(), e.getMessage());
        }
    }

    private static String rows(ResultSet result) throws SQLException {
        List<String> rows = new ArrayList<>();
        while (result.next()) {
            StringJoiner row = new StringJoiner(" | ");
            for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                row.add(result.getString(column));
            }
            rows.add(row.toString());
        }
        return rows.stream().sorted().toList().toString();
    }
}
