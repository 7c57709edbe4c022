package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
