package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a plain database takes, and a move still refuses. */
class MoveRefusalsTest {
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void rowsMayOutliveTheirRoot() throws SQLException {
        try (MoveRig rig = new MoveRig("""
                CREATE TABLE owner (id int PRIMARY KEY); CREATE TABLE item (owner int, n int, PRIMARY KEY (owner, n));
                INSERT INTO owner VALUES (1); INSERT INTO item VALUES (1, 1)""", Json.MAPPER.readTree("{\"owner\": [\"id\"], \"item\": [\"owner\"]}"))) {
            rig.start().fill().cutOver();

            assertThat(rig.wrapped("DELETE FROM owner")).isInstanceOf(DataReply.Served.class);
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void equalRowsDoNotConflict() throws SQLException {
        String insert = "INSERT INTO log VALUES ('seen')";
        try (MoveRig rig =
                        MoveRig.ofGroup("CREATE TABLE log (line text)").start().fill();
                Connection writer = rig.old.connectApplication()) {
            Database.execute(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ;" + insert);
            rig.old.write(insert);

            assertThatCode(() -> Database.execute(writer, "COMMIT")).doesNotThrowAnyException();
        }
    }
}
