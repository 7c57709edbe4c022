package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.Migrating.Way;
import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Row security that comes to bind Switchback's role stops its reads and writes, and makes no record look absent. */
class ForcedRowSecurityTest {
    private static final String ITEMS =
            "CREATE TABLE items (id integer PRIMARY KEY, n integer); INSERT INTO items VALUES (1, 0), (2, 0);";
    private static final String FORCE = """
            CREATE POLICY own ON %s USING (current_user = 'application');
            ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY""";
    private static final String LET_THROUGH = "CREATE POLICY switchback ON %s TO CURRENT_USER USING (true)";
    private static final String PLAN = """
            dataset: {items: [id]}
            to:
              create: CREATE TABLE goods (id bigint PRIMARY KEY, n integer)
              tables: {goods: {record_key: [id]}}
              record: TABLE goods""";

    @Test
    void routedRequestsWaitForAPolicyThatLetsUsThrough() throws SQLException {
        try (Rig rig = new Rig(ITEMS, Json.MAPPER.readTree("{\"items\": [\"id\"]}")).adopt()) {
            List<ThrowingCallable> requests = List.of(
                    () -> rig.get("1"),
                    () -> assertThat(rig.records()).isNotEmpty(),
                    () -> rig.patch("1", "{}"),
                    () -> Rig.served(rig.batch(rig.operation(Kind.PATCH, List.of("1"), "{}"))));
            requests.forEach(request -> assertThatCode(request).doesNotThrowAnyException());
            rig.database.alter(FORCE.formatted("items"));
            requests.forEach(ForcedRowSecurityTest::assertStopped);
            rig.database.alter(LET_THROUGH.formatted("items"));
            requests.forEach(request -> assertThatCode(request).doesNotThrowAnyException());
        }
    }

    @Test
    void aMoveDoesNotSendAHiddenRecordAsADelete() throws SQLException {
        try (Migrating run = Way.MOVE.start(ITEMS, PLAN).fill().cutOver()) {
            String readOut = "SELECT _records FROM switchbackfn_things.read_out(switchbackfn_things.keys_of('{1}'))";
            run.next().alter(FORCE.formatted("goods"));
            assertThatThrownBy(() -> run.next().texts(readOut)).hasMessageContaining("row-level security");

            run.next().alter(LET_THROUGH.formatted("goods"));
            run.write("UPDATE goods SET n = 6 WHERE id = 1");
            assertThat(run.old().texts("SELECT n FROM items ORDER BY id")).containsExactly("6", "0");
        }
    }

    @Test
    void norDoesASplitMirrorItAsOne() throws SQLException {
        try (Migrating run = Way.SPLIT.start(ITEMS, PLAN).fill().cutOver()) {
            run.write("UPDATE goods SET n = 1");
            run.next().alter(FORCE.formatted("goods"));
            assertThatThrownBy(() -> run.write("UPDATE goods SET n = 5 WHERE id = 1"))
                    .hasMessageContaining("row-level security");
            assertThat(run.old().texts("SELECT n FROM items ORDER BY id")).containsExactly("1", "1");

            run.next().alter(LET_THROUGH.formatted("goods"));
            run.write("UPDATE goods SET n = 6 WHERE id = 1");
            assertThat(run.old().texts("SELECT n FROM items ORDER BY id")).containsExactly("6", "1");
        }
    }

    @ParameterizedTest
    @EnumSource
    void theCopyDoesNotTakeTheTableForEmpty(Way way) throws SQLException {
        try (Migrating run = way.start(ITEMS, PLAN)) {
            run.old().alter(FORCE.formatted("items"));
            assertStopped(() -> run.copyChunk(10));
            run.old()
                    .alter(
                            "DROP POLICY own ON items; ALTER TABLE items DISABLE ROW LEVEL SECURITY, NO FORCE ROW LEVEL SECURITY");
            assertThat(run.fill().newTexts("SELECT id FROM goods ORDER BY 1")).containsExactly("1", "2");
        }
    }

    private static void assertStopped(ThrowingCallable call) {
        assertThatThrownBy(call)
                .hasMessageContaining("row-level security")
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.NOT_READY));
    }
}
