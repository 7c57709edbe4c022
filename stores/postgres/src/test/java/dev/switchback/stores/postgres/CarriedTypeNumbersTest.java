package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.routing.DatabaseName;
import dev.switchback.protocol.routing.TypeNumbering;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A store that takes over shows each type by the number that it had in the first. */
class CarriedTypeNumbersTest {
    private static final String SCHEMA =
            "CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE notes (id int PRIMARY KEY, mood mood)";
    private static final JsonNode NOTES = Json.MAPPER.readTree("{\"notes\": [\"id\"]}");
    private static final Names NAMES = Names.of(Fixtures.DATASET);

    private static int ownNumber(Database store, String type) throws SQLException {
        return Integer.parseInt(
                store.texts("SELECT '" + type + "'::regtype::oid").getFirst());
    }

    private static int shownNumber(Database store, String part, String type) throws SQLException {
        DatabaseName name = DatabaseName.parse(Fixtures.DATASET + part);
        String stored = store.texts("SELECT " + NAMES.sql() + ".type_numbers()").getFirst();
        return Stream.of(Json.read(stored, TypeNumbering.Stored[].class))
                .filter(each -> each.isFor(name))
                .findFirst()
                .map(each -> new TypeNumbering(each.numbers()))
                .orElse(TypeNumbering.OWN)
                .shown(ownNumber(store, type));
    }

    @Test
    void theFirstNumbersOutlastEachHandoffAndTheContract() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, NOTES).start().fill()) {
            List<String> types = List.of("mood", "mood[]", "notes", "notes[]");
            Database next = rig.next.getFirst();
            int[] first = new int[types.size()];
            for (int at = 0; at < first.length; at++) {
                first[at] = ownNumber(rig.old, types.get(at));
            }

            rig.cutOver().rollBack();
            assertThat(shownNumber(rig.old, "", "mood")).isEqualTo(first[0]);
            rig.verify().cutOver().contract();

            for (int at = 0; at < first.length; at++) {
                assertThat(shownNumber(next, "", types.get(at))).isEqualTo(first[at]);
            }
        }
    }

    @Test
    void anOldStoreThatIsRestoredFromADumpHasThemAgainBeforeAnyDetach() throws Exception {
        try (MoveRig rig = new MoveRig(SCHEMA, NOTES).start().fill().cutOver()) {
            int first = ownNumber(rig.old, "mood");
            rig.restore(rig.old.dumpFor("")).stopAgent();

            rig.beginDetach(false).startAgent().awaitRoutes();

            assertThat(shownNumber(rig.old, "", "mood")).isEqualTo(first).isNotEqualTo(ownNumber(rig.old, "mood"));
        }
    }

    @Test
    void aNewStoreHasThemBeforeCutoverSinceThatDiskMayServeAfterContract() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, NOTES).start().fill()) {
            Database next = rig.next.getFirst();

            SetSequencesTest.awaitTrue(rig, next, NAMES.template().fill("SELECT true FROM ${state}.type_numbers"));

            assertThat(shownNumber(next, "", "mood")).isEqualTo(ownNumber(rig.old, "mood"));
        }
    }

    @Test
    void afterAMergeEachOldShardsClientsKeepTheirOwn() throws SQLException {
        Placement byRemainder = new Placement("id", Placement.Rule.MODULO, List.of());
        try (MoveRig rig = new MoveRig(List.of(SCHEMA, SCHEMA), NOTES, byRemainder)) {
            rig.start().fill().cutOver();
            Database next = rig.next.getFirst();

            assertThat(shownNumber(next, ".0of2", "mood"))
                    .isEqualTo(ownNumber(rig.old, "mood"))
                    .isEqualTo(shownNumber(next, ".10", "mood"));
            assertThat(shownNumber(next, ".1of2", "mood")).isNotIn(ownNumber(rig.old, "mood"), ownNumber(next, "mood"));
        }
    }

    @Test
    void anUpgradeKeepsWhatTheReleaseBeforeHadToldPrograms() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, NOTES).adopt()) {
            rig.database.alter(NAMES.template()
                    .fill("INSERT INTO ${state}.told_types VALUES ('app', 'a1', encode('public.mood', 'hex'), 16385)"));

            rig.database.alter(NAMES.template().render("schema/shard_4_type_numbers"));

            assertThat(shownNumber(rig.database, "", "mood")).isEqualTo(16385);
        }
    }

    @Test
    void aLaterTypeWhoseNumberIsTakenIsShownByAFreeOne() {
        TypeNumbering numbering = new TypeNumbering(Map.of(30000L, 20000L, 30001L, 30000L));

        assertThat(Stream.of(30000, 30001, 20000, 40000).map(numbering::shown)).doesNotHaveDuplicates();
        assertThat(List.of(30000, 30001, 20000, 40000))
                .allSatisfy(
                        own -> assertThat(numbering.own(numbering.shown(own))).isEqualTo(own));
    }
}
