package dev.switchback.examples.quillmark;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one statement as a transaction, and tells the caller what became of it. */
final class Sql {
    private static final Logger LOG = LoggerFactory.getLogger(Sql.class);

    private Sql() {}

    /** The statement gives the reply's body, or no row for a 404. */
    static Web.Reply reply(DataSource database, int status, String sql, Object... parameters) {
        try (Connection connection = database.getConnection();
                PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int i = 0; i < parameters.length; i++) {
                statement.setObject(i + 1, parameters[i]);
            }
            try (ResultSet row = statement.executeQuery()) {
                return row.next() ? new Web.Reply(status, row.getString(1)) : Web.Reply.failure(404, "not_found");
            }
        } catch (SQLException failure) {
            return replyTo(failure);
        }
    }

    static Web.Reply replyTo(SQLException failure) {
        String state = String.valueOf(failure.getSQLState());
        if (state.equals("SB421")) {
            // NotAuthorityException, or the store's own refusal. The router then tries the other program.
            return Web.Reply.failure(421, "not_authority");
        } else if (state.startsWith("22") || state.startsWith("23")) {
            return Web.Reply.failure(422, "invalid");
        } else if (state.startsWith("40") || state.equals("08001") || failure instanceof SQLTransientException) {
            return Web.Reply.failure(503, "safe_to_retry");
        }
        // The message may quote a row, so it stays out of the log.
        LOG.warn("a statement failed with SQLSTATE {}", state);
        return Web.Reply.failure(504, "outcome_unknown");
    }
}
