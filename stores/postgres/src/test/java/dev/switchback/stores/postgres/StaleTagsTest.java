package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.Operation.Kind;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A record that reads differently never matches its earlier tag: neither before its fresh epoch, nor in a migration. */
class StaleTagsTest {
    private static final String SCHEMA = """
            CREATE TYPE state AS ENUM ('open', 'shut');
            CREATE TABLE accounts (id integer PRIMARY KEY, state state); INSERT INTO accounts VALUES (1, 'open')""";
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"accounts\": [\"id\"]}");
    private static final String RENAME = "ALTER TYPE state RENAME VALUE 'open' TO 'live'";
    private static final String ADD = "ALTER TABLE accounts ADD iban text";
    private static final List<String> KEY = List.of("1");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void untilTheEpochHasComeNoTagMatches(boolean splitting) throws SQLException {
        try (Rig rig = new Rig(SCHEMA, TABLES).adopt()) {
            if (splitting) {
                rig.expand(rig.draft("ALTER TABLE accounts ALTER id TYPE bigint"))
                        .copy();
            }
            Version before = rig.get("1").version();
            rig.database.alter(RENAME);

            Operation get = ifMatch(rig.operation(Kind.GET, KEY, null), before);
            Operation patch = ifMatch(rig.operation(Kind.PATCH, KEY, "{}"), before);
            assertThat(versionIn(rig.read(get))).isEqualTo(Version.UNTOLD);
            Operation outdated = new Operation(patch.kind(), KEY, patch.epoch(), patch.body(), List.of("999.1"), null);
            assertThat(rig.group(patch)).map(StaleTagsTest::refusal).containsExactly(503);
            assertThat(rig.group(outdated)).map(StaleTagsTest::refusal).containsExactly(412);
            assertThat(rig.group(patch, outdated)).map(StaleTagsTest::refusal).containsExactly(503, 412);
            assertThat(refusal(rig.batch(patch, patch))).isEqualTo(503);
            assertThat(rig.get("1").record()).contains("live");

            rig.followToOtherFields();
            Version after = versionIn(rig.read(ifMatch(rig.operation(Kind.GET, KEY, null), before)));
            assertThat(after).isGreaterThan(before).isEqualTo(rig.get("1").version());
            assertThat(refusal(rig.batch(ifMatch(rig.operation(Kind.PATCH, KEY, "{}"), before))))
                    .isEqualTo(412);
            Rig.served(rig.batch(ifMatch(rig.operation(Kind.PATCH, KEY, "{}"), after)));
        }
    }

    @Test
    void aColumnThatAmendAddsToASplitBringsAnEpoch() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, TABLES).adopt()) {
            rig.expand(rig.draft("ALTER TABLE accounts ALTER id TYPE bigint")).copy();
            Version before = rig.get("1").version();
            rig.database.alter(ADD);
            rig.amend();

            assertThat(rig.get("1").version()).isGreaterThan(before);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {RENAME, ADD})
    void amendGivesBothStoresOfAMoveTheSameFreshEpoch(String statement) throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, TABLES).start().fill()) {
            Version before = versionIn(rig.send(Kind.GET, "1", null));
            rig.old.alter(statement);
            Version after = versionIn(rig.amend().send(Kind.GET, "1", null));

            assertThat(after).isGreaterThan(before);
            Version written = versionIn(rig.batch(List.of(ifMatch(rig.operation(Kind.PATCH, KEY, "{}"), after))));
            Operation patch = rig.operation(Kind.PATCH, KEY, "{}");
            Version last = Rig.served(rig.batch(List.of(ifMatch(patch, written), patch)))
                    .getLast()
                    .version();
            assertThat(List.of(after, written, last)).isSorted().doesNotHaveDuplicates();
            assertThat(versionIn(rig.cutOver().send(Kind.GET, "1", null))).isEqualTo(last);
        }
    }

    private static Operation ifMatch(Operation plain, Version version) {
        return new Operation(plain.kind(), plain.key(), plain.epoch(), plain.body(), List.of(version.toString()), null);
    }

    private static int refusal(DataReply reply) {
        return ((DataReply.Failed) reply).problem().status();
    }

    private static Version versionIn(DataReply reply) {
        return Rig.served(reply).getFirst().version();
    }
}
