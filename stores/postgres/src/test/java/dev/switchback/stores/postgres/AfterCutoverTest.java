package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.switchback.protocol.data.Verdict;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** Transactions that a plain server commits, in a move's new store. */
class AfterCutoverTest {

    private static final String SCHEMA = """
            CREATE TABLE items (id int PRIMARY KEY, code text DEFAULT 'a');
            CREATE INDEX by_code ON items (code)""";

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aDefaultCanBeSetToWhatItIs() throws SQLException {
        assertCommits("ALTER TABLE items ALTER code SET DEFAULT 'a'");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aTableCanBeClusteredByAnotherIndex() throws SQLException {
        assertCommits("CLUSTER items USING by_code");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aWriterCanDropItsTemporaryTable() throws SQLException {
        assertCommits("DROP TABLE scratch");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aColumnCanBeAdded() throws SQLException {
        assertCommits("ALTER TABLE items ADD note text");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aTableCanBeLoadedFrozen() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SCHEMA + "; INSERT INTO items VALUES (9)")
                        .start()
                        .fill()
                        .cutOver();
                Connection connection = rig.next.getFirst().connectOwner();
                HeldSession session = rig.begin(connection, "TRUNCATE items")) {
            assertThatCode(() -> {
                        connection
                                .unwrap(PGConnection.class)
                                .getCopyAPI()
                                .copyIn("COPY items (id) FROM STDIN (FREEZE)", new StringReader("1"));
                        session.commit();
                    })
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void aReadOnlyBlockCanAskForItsIdAndFillATemporaryTableAndAWriterCanUseATemporaryFunction() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SCHEMA).start().fill().cutOver()) {
            for (String sql : List.of(
                    "SET TRANSACTION READ ONLY; SELECT pg_current_xact_id()",
                    "SET TRANSACTION READ ONLY; INSERT INTO picked VALUES (1)",
                    """
                    CREATE FUNCTION pg_temp.add() RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO items VALUES (1); END';
                    SELECT pg_temp.add(); DROP FUNCTION pg_temp.add()""")) {
                Connection connection = rig.next.getFirst().connectOwner();
                Database.execute(connection, "CREATE TEMP TABLE picked (id int)");
                try (HeldSession session = rig.begin(connection, sql)) {
                    assertThat(session.commit()).as(sql).isInstanceOf(Verdict.Yes.class);
                }
            }
            assertThat(rig.old.texts("SELECT id FROM items")).containsExactly("1");
        }
    }

    private static void assertCommits(String sql) throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SCHEMA, "items").start().fill().cutOver();
                Connection connection = rig.next.getFirst().connectOwner()) {
            Database.execute(connection, "CREATE TEMP TABLE scratch ()");
            try (HeldSession session = rig.begin(connection, sql + "; INSERT INTO items VALUES (1)")) {
                assertThatCode(session::commit).doesNotThrowAnyException();
            }
        }
    }
}
