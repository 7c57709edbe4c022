package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.stores.api.Loads;
import dev.switchback.stores.postgres.codegen.capture.Partitions;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.move.PostgresSide;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a move's new store tells the indexes that the old one still feeds. */
class UnfedAuthorityTest {
    private static final String GOODS = """
            CREATE TABLE goods (id int PRIMARY KEY, title text) PARTITION BY RANGE (id);
            CREATE TABLE low PARTITION OF goods FOR VALUES FROM (0) TO (10);
            INSERT INTO goods VALUES (1, 'earlier'), (2, 'earlier')""";

    private static final String HIGH = "CREATE TABLE high PARTITION OF goods FOR VALUES FROM (10) TO (20)";

    @AutoClose
    private final MoveRig rig = new MoveRig(GOODS, Json.MAPPER.readTree("{\"goods\": [\"id\"]}"));

    private final Database next = rig.start().fill().cutOver().next.getFirst();

    UnfedAuthorityTest() throws SQLException {}

    private boolean readsAsMirrored() {
        return rig.driver.readsAsMirrored(rig.orders(), 0);
    }

    @Test
    void whatWentPastOurTriggersStopsSearchesUntilTheOldStoreHasIt() throws SQLException {
        String replacement = """
                CREATE TABLE fresh (LIKE goods INCLUDING ALL); INSERT INTO fresh VALUES (1, 'later'); DROP TABLE low;
                ALTER TABLE goods ATTACH PARTITION fresh FOR VALUES FROM (0) TO (10); ALTER TABLE fresh RENAME TO low""";
        for (String change : new String[] {WayBackTest.load("low", "title = 'loaded'"), replacement}) {
            next.alter(change);
            assertThat(readsAsMirrored()).as(change).isFalse();
            rig.verify();
            assertThat(readsAsMirrored()).as(change).isFalse();
            rig.repair(MigrationOrders.RepairSource.AUTHORITY);
            rig.awaitUntil(this::readsAsMirrored);
        }
    }

    @Test
    void aPartitionThatBothStoresHaveLostStopsThemOnlyUntilItIsAmended() throws SQLException {
        inBoth(HIGH);
        rig.amend().send(Operation.Kind.PUT, "12", "{\"id\": 12}");
        for (String loss : new String[] {"DROP TABLE low", "ALTER TABLE goods DETACH PARTITION high"}) {
            inBoth(loss);
            assertThat(readsAsMirrored()).as(loss).isFalse();
            amendUnverified();
            assertThat(readsAsMirrored()).as(loss).isTrue();
        }
    }

    @Test
    void anAmendmentOfOneLossDoesNotHideAReplacement() throws SQLException {
        inBoth(HIGH);
        rig.amend();
        next.alter("DROP TABLE low; CREATE TABLE low PARTITION OF goods FOR VALUES FROM (0) TO (10)");
        inBoth("DROP TABLE high");
        amendUnverified();
        assertThat(readsAsMirrored()).isFalse();
    }

    @Test
    void aNewPartitionWhoseRowsHaveAllLandedStopsNoneBeforeItIsAmended() throws SQLException {
        inBoth(
                HIGH
                        + "; CREATE TABLE top (LIKE goods); ALTER TABLE goods ATTACH PARTITION top FOR VALUES FROM (20) TO (30)");
        assertThat(rig.send(Operation.Kind.PUT, "12", "{\"id\": 12}")).isInstanceOf(DataReply.Served.class);
        coverPartitions();
        assertThat(rig.send(Operation.Kind.PUT, "22", "{\"id\": 22}")).isInstanceOf(DataReply.Served.class);
        assertThat(readsAsMirrored()).isTrue();

        next.alter(WayBackTest.load("top", "title = 'loaded'"));
        assertThat(readsAsMirrored()).isFalse();
    }

    @Test
    void oneThatCameWithRowsStopsThemAlsoOnceItIsCovered() throws SQLException {
        next.alter(
                "CREATE TABLE top (LIKE goods); INSERT INTO top VALUES (22); ALTER TABLE goods ATTACH PARTITION top FOR VALUES FROM (20) TO (30)");
        coverPartitions();
        assertThat(readsAsMirrored()).isFalse();
    }

    private void coverPartitions() {
        try (Session session =
                ((PostgresSide) rig.side(false)).datasetShard().server().brief()) {
            Partitions.follow(session, Names.of(rig.orders().name()));
        }
    }

    private void inBoth(String sql) throws SQLException {
        rig.old.alter(sql);
        next.alter(sql);
    }

    private void amendUnverified() {
        rig.stopAgent();
        rig.inspectAmendment();
        rig.refit(true);
        rig.refit(false);
    }

    @Test
    void anUpgradeFromAReleaseThatKeptNoMarksStopsNone() throws SQLException {
        rig.stopAgent();
        next.alter(Names.of(rig.orders().name())
                .template()
                .with("stamp", Sql.literal(Json.text(new CodeVersion(5, 0, false, false))))
                .fill("DELETE FROM ${state}.trigger_marks; COMMENT ON SCHEMA ${code} IS ${stamp}"));
        rig.refit(false);
        assertThat(rig.side(false).loads().flatMap(Loads::uncarried)).isPresent();
        assertThat(readsAsMirrored()).isTrue();
        inBoth(HIGH);
        amendUnverified();
        assertThat(readsAsMirrored()).isTrue();

        next.alter(WayBackTest.load("low", "title = 'loaded'"));
        assertThat(readsAsMirrored()).isFalse();
        inBoth("DROP TABLE high");
        amendUnverified();
        assertThat(readsAsMirrored()).isFalse();
    }

    @Test
    void anotherRolesPartitionStopsThemOnlyIfItMayHaveRowsThatNeverLanded() throws SQLException {
        rig.old.alterAsSuperuser(HIGH);
        next.alterAsSuperuser(HIGH);
        assertThat(rig.send(Operation.Kind.PUT, "12", "{\"id\": 12}")).isInstanceOf(DataReply.Served.class);
        assertThat(readsAsMirrored()).isTrue();

        for (String load : new String[] {
            "CREATE TABLE top (LIKE goods); INSERT INTO top VALUES (22); ALTER TABLE goods ATTACH PARTITION top FOR VALUES FROM (20) TO (30)",
            """
            CREATE TABLE top PARTITION OF goods FOR VALUES FROM (20) TO (30); ALTER TABLE top DISABLE TRIGGER ALL;
            INSERT INTO top VALUES (22); ALTER TABLE top ENABLE ALWAYS TRIGGER switchback_row""",
            """
            CREATE TABLE top (LIKE goods) PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF top DEFAULT;
            INSERT INTO top VALUES (22); ALTER TABLE goods ATTACH PARTITION top FOR VALUES FROM (20) TO (30)"""
        }) {
            next.alterAsSuperuser(load);
            assertThat(readsAsMirrored()).as(load).isFalse();
            next.alterAsSuperuser("DROP TABLE top");
            assertThat(readsAsMirrored()).as(load).isTrue();
        }
    }
}
