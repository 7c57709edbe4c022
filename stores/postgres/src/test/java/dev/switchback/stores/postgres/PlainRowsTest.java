package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.api.Contents.Digest;
import dev.switchback.stores.api.PlainRows;
import dev.switchback.stores.api.PlainRows.Outcome;
import dev.switchback.stores.api.PlainRows.Share;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Ranges.Range;
import dev.switchback.stores.postgres.jdbc.Parcels;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The short way of a move's copy and verification. An agent would hide its faults, by going the long way. */
class PlainRowsTest {
    private static final List<Integer> ONE_LINK = List.of(0);
    private static final List<String> TABLES = List.of("things", "parts");
    private static final String SCHEMA = """
            CREATE TYPE pair AS (a integer, b text); CREATE DOMAIN flag AS boolean;
            CREATE TABLE things (
              id integer PRIMARY KEY, big bigint, n numeric, f float8, r real, day date, at timestamptz, local timestamp(3),
              u uuid, b bytea, t text UNIQUE, c char(4), j json, x xml, p pair, list integer[], ok flag, net inet,
              span interval, twice integer GENERATED ALWAYS AS (2 * id) STORED);
            CREATE TABLE parts (thing bigint, n smallint GENERATED ALWAYS AS IDENTITY, PRIMARY KEY (thing, n));
            INSERT INTO things VALUES (
              1, 0, 1.10, '-0', 0.1, '2020-01-01', '2020-01-01 00:00:00.000001+00', '-infinity', gen_random_uuid(), '\\x00ff',
              'é"', 'a ', '{"a":  1}', '<?xml version="1.0"?><a/>', '(,)', '[2:3]={1,NULL}', true, '10.0.0.1', '-1 day +2 hours');
            INSERT INTO things (id, n, day) VALUES (2, 'NaN', 'infinity'), (3, NULL, NULL), (4, 1e100000, NULL);
            INSERT INTO parts VALUES (1), (1), (3), (4);""";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyValueArrivesAndEachChangeShowsInTheDigest(boolean asGroup) throws SQLException {
        try (MoveRig rig = divided(rig(SCHEMA, asGroup).start(), 1)) {
            copyAll(rig, 2);

            assertThat(rig.newRows(TABLES)).containsExactlyInAnyOrderElementsOf(rig.old.rowsOf(TABLES));
            Long digest = digest(rig, false);
            assertThat(digest).isNotNull().isEqualTo(digest(rig, true));
            for (String change : List.of(
                    "big = (1::bigint << 32) + 1",
                    "big = 0",
                    "big = NULL",
                    "n = 1.1",
                    "f = 0",
                    "day = day + 1",
                    "at = at + '1 microsecond'",
                    "local = 'infinity'",
                    "u = gen_random_uuid()",
                    "t = ''",
                    "t = NULL",
                    "j = j::jsonb",
                    "x = '<a/>'",
                    "p = NULL",
                    "list = '{1,NULL}'",
                    "ok = false")) {
                tamper(rig, "UPDATE things SET " + change + " WHERE id = 1");
                Long changed = digest(rig, false);
                assertThat(changed).as(change).isNotEqualTo(digest);
                digest = changed;
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChunkOverridesNoLaterWriteOrDelete(boolean asGroup) throws SQLException {
        String keyless = asGroup ? "ALTER TABLE parts DROP CONSTRAINT parts_pkey" : "";
        try (MoveRig rig = divided(rig(SCHEMA + keyless, asGroup).start(), 1)) {
            Range range = first(rig, 0);
            Share read = rows(rig, 0, true).copyOut(range, 100, ONE_LINK).getFirst();
            Rig.served(rig.wrapped("UPDATE things SET big = 7 WHERE id = 2; DELETE FROM parts WHERE n IN (1, 3);"
                    + "DELETE FROM things WHERE id = 3"));

            assertThat(rows(rig, 0, false).copyIn(range, read)).isEqualTo(Outcome.STORED);

            assertThat(rows(rig, 0, false).copyIn(range, read)).isEqualTo(Outcome.MOVED_ON);
            assertThat(rig.newRows(TABLES)).containsExactlyInAnyOrderElementsOf(rig.old.rowsOf(TABLES));
        }
    }

    /** A later update would make an unguarded chunk fail on the table's key. A delete leaves nothing to fail on. */
    @Test
    void norDoesItBringBackARecordWhenNothingElseIsInItsWay() throws SQLException {
        try (MoveRig rig = divided(rig(SCHEMA, false).start(), 1)) {
            Range range = first(rig, 0);
            Share read = rows(rig, 0, true).copyOut(range, 100, ONE_LINK).getFirst();
            Rig.served(rig.send(Operation.Kind.DELETE, "3", null));

            assertThat(rows(rig, 0, false).copyIn(range, read)).isEqualTo(Outcome.STORED);

            assertThat(rig.newRows(TABLES)).containsExactlyInAnyOrderElementsOf(rig.old.rowsOf(TABLES));
        }
    }

    @Test
    void verificationIsGivenNoRangeBeforeItsCopy() throws SQLException {
        try (MoveRig rig = divided(rig(SCHEMA, false).start(), 1)) {
            Ranges ranges = rig.side(false).ranges();
            int uncopied = first(rig, 0).id();
            assertThat(ranges.unfinished(Ranges.Pass.VERIFY))
                    .extracting(Range::id)
                    .doesNotContain(uncopied);

            copyAll(rig, 100);

            assertThat(ranges.unfinished(Ranges.Pass.VERIFY))
                    .extracting(Range::id)
                    .contains(uncopied);
        }
    }

    @Test
    void aDuplicateUnderTheNewStoresOwnRuleIsDeclinedAndBecomesAMisfit() throws SQLException {
        try (MoveRig rig = divided(rig(SCHEMA, false).start(), 1)) {
            rig.next.getFirst().alter("CREATE UNIQUE INDEX ON things ((id % 3))");
            Range range = first(rig, 0);
            Share read = rows(rig, 0, true).copyOut(range, 100, ONE_LINK).getFirst();

            assertThat(rows(rig, 0, false).copyIn(range, read)).isEqualTo(Outcome.DECLINED);

            assertThat(first(rig, 0)).isEqualTo(range);
            assertThat(rig.fill().faultyKeys("misfits")).hasSize(1);
        }
    }

    @Test
    void rowsWithNoRootRowLeaveNoDigestAndEqualRowsDoNotCancel() throws SQLException {
        try (MoveRig rig = rig(SCHEMA + "INSERT INTO parts VALUES (0)", false).start()) {
            assertThat(digest(rig, true)).isNull();
        }
        try (MoveRig rig = MoveRig.ofGroup("CREATE TABLE parts (n integer); INSERT INTO parts VALUES (1), (1)")) {
            tamper(rig.start(), "INSERT INTO parts VALUES (2), (2)");
            assertThat(digest(rig, true)).isNotEqualTo(digest(rig, false));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChunkIsBoundedInBytesHoweverItsValuesAreStored(boolean asGroup) throws SQLException {
        try (MoveRig rig = divided(rig(SCHEMA + """
                INSERT INTO things (id) SELECT generate_series(5, 100);
                INSERT INTO things (id, b) SELECT generate_series(101, 160), repeat('x', 100000)::bytea;
                ALTER TABLE things ADD long jsonb;
                INSERT INTO things (id, long) SELECT generate_series(161, 220), '[1e100000]'""", asGroup).start(), 1)) {
            Range range = first(rig, 0);
            assertThat(rows(rig, 0, true)
                            .copyOut(range, 1000, ONE_LINK)
                            .getFirst()
                            .bytes())
                    .isBetween(Parcels.BYTES / 2L, (long) Parcels.BYTES);

            copyAll(rig, 1000);

            assertThat(rows(rig, 0, true).copyOut(first(rig, 0), 1000, ONE_LINK))
                    .isEmpty();
            assertThat(rig.fill().faults()).isEmpty();
        }
    }

    @Test
    void oneReadServesEveryLinkOfAnOldShard() throws SQLException {
        String schema =
                "CREATE TABLE things (id integer PRIMARY KEY); INSERT INTO things SELECT generate_series(2, 18000, 2)";
        List<Integer> links = List.of(0, 1, 2);
        try (MoveRig rig = new MoveRig(schema, Json.MAPPER.readTree("{\"things\": [\"id\"]}"))) {
            divided(
                    rig.start(Json.MAPPER.createObjectNode(), 3, new Placement("id", Placement.Rule.HASH, List.of())),
                    1);
            rig.old.write("INSERT INTO things SELECT generate_series(1, 99, 2)");
            rig.awaitEntries(0);
            Range range = first(divided(rig, 3), 0);

            List<Share> shares = rows(rig, 0, true).copyOut(range, 10_000, links);

            List<Digest> digests = rows(rig, 0, true).digest(null, range.upto(), 10_000, links);
            assertThat(digests.stream().mapToInt(Digest::size).sum()).isBetween(1000, 5000);
            for (int link : links) {
                assertThat(first(rig, link).upto()).isEqualTo(range.upto());
                assertThat(rows(rig, link, false).copyIn(range, shares.get(link)))
                        .isEqualTo(Outcome.STORED);
                assertThat(rows(rig, link, false).digest(null, range.upto(), 0, List.of(link)))
                        .containsExactly(digests.get(link));
            }
            assertThat(rig.fill().faults()).isEmpty();
        }
    }

    @Test
    void oneQuestionNamesTheLinksThatHaveEntries() throws SQLException {
        try (MoveRig rig = new MoveRig(
                "CREATE TABLE things (id integer PRIMARY KEY)", Json.MAPPER.readTree("{\"things\": [\"id\"]}"))) {
            rig.start(Json.MAPPER.createObjectNode(), 3, new Placement("id", Placement.Rule.MODULO, List.of()))
                    .stopAgent();
            assertThat(rig.side(true).outbox().linksWithEntries()).isEmpty();

            rig.old.write("INSERT INTO things VALUES (2)");
            assertThat(rig.side(true).outbox().linksWithEntries()).containsExactly(2);

            rig.old.write("INSERT INTO things SELECT generate_series(5, 4000, 3); INSERT INTO things VALUES (1)");
            assertThat(rig.side(true).outbox().linksWithEntries()).contains(1, 2);
        }
    }

    private static MoveRig rig(String schema, boolean asGroup) throws SQLException {
        return asGroup
                ? MoveRig.ofGroup(schema, "things", "parts")
                : new MoveRig(schema, Json.MAPPER.readTree("{\"things\": [\"id\"], \"parts\": [\"thing\"]}"));
    }

    private static MoveRig divided(MoveRig rig, int links) {
        for (int link = 0; link < links; link++) {
            rig.side(link, false)
                    .ranges()
                    .divide(
                            rig.side(link, false).fences().read().orElseThrow().readmit(),
                            rig.side(link, true).copies().survey());
        }
        return rig;
    }

    /** Or as far as the short way goes. */
    private static void copyAll(MoveRig rig, int size) {
        while (!rig.side(false).ranges().isCopied()) {
            Range range = first(rig, 0);
            List<Share> shares = rows(rig, 0, true).copyOut(range, size, ONE_LINK);
            if (shares.isEmpty()) {
                return;
            }
            assertThat(rows(rig, 0, false).copyIn(range, shares.getFirst())).isEqualTo(Outcome.STORED);
        }
    }

    private static void tamper(MoveRig rig, String write) throws SQLException {
        rig.next.getFirst().alter("SET LOCAL switchback.storing = 0; " + write);
    }

    private static Long digest(MoveRig rig, boolean inOld) {
        return rows(rig, 0, inOld).digest(null, null, 0, ONE_LINK).getFirst().value();
    }

    private static Range first(MoveRig rig, int link) {
        return rig.side(link, false).ranges().unfinished(Ranges.Pass.COPY).getFirst();
    }

    private static PlainRows rows(MoveRig rig, int link, boolean inOld) {
        return rig.side(link, inOld).copies().plainRows();
    }
}
