package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two old shards are cut over to one server, and contract gets further with one. Even ids are of link 0, and odd ones of link 1. */
class PartlyContractedTest {
    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();
    private static final String DEBIT = "UPDATE people SET n = n - 1 WHERE id = 2";
    private static final String CREDIT = "UPDATE people SET n = n + 1 WHERE id = 1";

    private MoveRig rig;
    private Database next;

    @BeforeEach
    void cutOver() throws SQLException {
        String schema = "CREATE TABLE people (id integer PRIMARY KEY, mail text UNIQUE, n integer);"
                + " INSERT INTO people VALUES (%d, 'm%<d', 0)";
        rig = new MoveRig(
                Stream.of(2, 1).map(schema::formatted).toList(),
                Json.MAPPER.readTree("{\"people\": [\"id\"]}"),
                new Placement("id", Placement.Rule.MODULO, List.of()));
        rig.start().fill().cutOver();
        next = rig.next.getFirst();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void aReaderOfOneOldShardKeepsEveryLinkMirrored() throws SQLException {
        try (Connection report = rig.old.connectOwner()) {
            Database.execute(report, "BEGIN; SELECT FROM people");
            rig.beginContract().awaitWaitingOf(1, "together with the link from");

            assertThat(linksAlone()).isEmpty();
        }
        rig.awaitFacts(facts -> facts.move() != null && facts.move().alone());
    }

    @Test
    void aLinkThatIsAloneDoesNotPassAnothersLostCommit() throws SQLException {
        rig.stopAgent();
        goOnAlone(1);
        Rig.served(rig.wrapped(CREDIT));
        rig.lose("UPDATE people SET mail = 'ann' WHERE id = 2");

        assertRefused("UPDATE people SET mail = 'ann' WHERE id = 1", "40001");
        assertThatThrownBy(() -> next.write("UPDATE people SET mail = 'ann' WHERE id = 1"))
                .hasFieldOrPropertyWithValue("SQLState", "SB421");
        assertThat(rig.oldShards.getLast().texts("SELECT n FROM people")).containsExactly("0");
    }

    @Test
    void aTransactionWritesTwoLinksOnlyOnceAllAreAlone() throws SQLException {
        rig.stopAgent();
        goOnAlone(1);

        assertRefused(DEBIT + "; " + CREDIT, "0A000");
        assertRefused(CREDIT + "; " + DEBIT, "0A000");

        goOnAlone(0);
        next.write(DEBIT + "; " + CREDIT);
        assertThat(next.texts("SELECT n FROM people ORDER BY id")).containsExactly("1", "-1");
    }

    @Test
    void aRestartedServerOpensNoLinkWhileAnotherMayLackRecords() throws SQLException {
        rig.stopAgent();
        Fences second = rig.side(1, false).fences();
        List<Epoch> epochs = Collections.nCopies(16, nextEpoch(second));
        second.close(epochs, Rig.PATIENT);
        next.alter(NAMES.fill("UPDATE ${move}.links SET doubt = link = 0"));

        assertThatThrownBy(() -> second.open(epochs, Fences.Occasion.CONTRACT, Rig.PATIENT))
                .hasMessageContaining("every shard that it is linked with");

        next.alter(NAMES.fill("UPDATE ${move}.links SET doubt = false"));
        assertThat(second.open(epochs, Fences.Occasion.CONTRACT, Rig.PATIENT).alone())
                .isTrue();
    }

    private void goOnAlone(int link) {
        Fences fences = rig.side(link, false).fences();
        fences.contract(nextEpoch(fences), Rig.PATIENT);
    }

    private static Epoch nextEpoch(Fences fences) {
        return fences.read().orElseThrow().highestEpoch().next();
    }

    private List<String> linksAlone() throws SQLException {
        return next.texts(NAMES.fill("SELECT DISTINCT link FROM ${move}.fences WHERE alone"));
    }

    private void assertRefused(String sql, String state) {
        assertThatThrownBy(() -> rig.wrapped(sql), sql).hasFieldOrPropertyWithValue("SQLState", state);
    }
}
