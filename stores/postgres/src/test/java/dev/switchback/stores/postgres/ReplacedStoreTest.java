package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A move's new store is replaced by an empty database that the plan has never seen. */
class ReplacedStoreTest {
    private static final String OTHER_COLLATION = "LOCALE_PROVIDER icu ICU_LOCALE 'sv' TEMPLATE template0";

    private static MoveRig moving() throws SQLException {
        return new MoveRig(
                        "CREATE TABLE words (id text PRIMARY KEY); INSERT INTO words VALUES ('a'), ('B')",
                        Json.MAPPER.readTree("{\"words\": [\"id\"]}"))
                .start()
                .fill();
    }

    @Test
    void oneThatIsUnlikeTheOldStoreIsNotAttachedAgain() throws SQLException {
        try (MoveRig rig = moving()) {
            Database next = rig.detach().next.getFirst();
            next.replace(OTHER_COLLATION);
            assertThatThrownBy(rig::inspectReattach).hasMessageContaining("would not have the same order");
            next.replace("ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0");
            assertThatThrownBy(rig::inspectReattach).hasMessageContaining("has the encoding LATIN1");

            next.replace("");
            rig.inspectReattach();
            assertThat(rig.attachAgain().fill().faults()).isEmpty();
        }
    }

    @Test
    void anotherOrderMustBeDeclaredAlsoIfNoKeyIsText() throws SQLException {
        try (MoveRig rig = new MoveRig(
                "CREATE TABLE words (id int PRIMARY KEY, word text)", Json.MAPPER.readTree("{\"words\": [\"id\"]}"))) {
            Database next = Database.newStore();
            rig.next.add(next);
            next.replace(OTHER_COLLATION);
            assertThatThrownBy(rig::start).hasMessageContainingAll("sorts text by ICU sv", "any order will do");

            next.alterAsSuperuser("COMMENT ON DATABASE %s IS 'switchback: any order will do'"
                    .formatted(next.texts("SELECT current_database()").getFirst()));
            assertThat(rig.start().fill().faults()).isEmpty();

            rig.detach();
            next.replace(OTHER_COLLATION);
            assertThatThrownBy(rig::inspectReattach).hasMessageContaining("any order will do");
        }
    }

    @Test
    void aDumpInADatabaseThatSortsOtherwiseServesAndIsNotVerified() throws Exception {
        try (MoveRig rig = moving()) {
            rig.restore(rig.next.getFirst().dumpFor(OTHER_COLLATION));

            Rig.served(rig.send(Kind.PUT, "c", "{}"));
            rig.beginAmending().awaitWaiting("would not have the same order");
        }
    }

    @Test
    void oneThatSortsOtherwiseIsGivenNoTables() throws SQLException {
        try (MoveRig rig = moving()) {
            rig.stopAgent();
            rig.next.getFirst().replace(OTHER_COLLATION);

            assertThatThrownBy(rig::installNewStore).hasMessageContaining("would not have the same order");
            assertThat(rig.next.getFirst().tables()).isEmpty();
        }
    }
}
