package dev.switchback.stores.postgres.jdbc;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;

/** The notice by which our triggers say that a routed write has changed more than the records that it names. */
public final class FurtherRecords {
    public static final String CODE = "01SB1";

    private FurtherRecords() {}

    public static boolean wereWritten(ResultSet answer) throws SQLException {
        for (SQLWarning notice = answer.getStatement().getWarnings();
                notice != null;
                notice = notice.getNextWarning()) {
            if (CODE.equals(notice.getSQLState())) {
                return true;
            }
        }
        return false;
    }
}
