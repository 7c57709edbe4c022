package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.shard.AddedColumns;
import dev.switchback.stores.postgres.shard.DatasetShard;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A removal keeps a column of {@code from.add} on every shard, or on none. */
class AddedColumnsTest {
    private static final Plan PLAN = Fixtures.plan(Json.MAPPER.readTree("""
            {"add": "ALTER TABLE people ADD email text, ADD phone text",
             "create": "CREATE TABLE persons (id integer PRIMARY KEY, email text, phone text)",
             "tables": {"persons": {"record_key": ["id"]}}, "record": "TABLE persons"}"""));
    private static final DropTarget PHONE = new DropTarget("public.people", "phone");

    private Rig own;
    private Rig other;

    @BeforeEach
    void migrate() throws SQLException {
        own = shard();
        other = shard();
        other.database.write("UPDATE people SET email = 'a@example.org'");
    }

    @AfterEach
    void close() throws SQLException {
        own.close();
        other.close();
    }

    @Test
    void aValueOnAnotherShardKeepsTheColumn() throws SQLException {
        assertThat(unusedOnOwn()).containsExactly(PHONE);
        own.database.write("UPDATE people SET email = 'b@example.org'");
    }

    @Test
    void soDoesAShardThatHasKeptItAlready() throws SQLException {
        other.discard().database.write("UPDATE people SET email = NULL");

        assertThat(unusedOnOwn()).containsExactly(PHONE);
    }

    private List<DropTarget> unusedOnOwn() {
        Installed installed = own.datasetShard().installed().orElseThrow();
        DatasetShard second = new DatasetShard(
                other.datasetShard().server(),
                other.datasetShard().names(),
                other.datasetShard().slicing(),
                1);
        return new AddedColumns(own.datasetShard(), installed, Rig.PATIENT)
                .sealUnused(installed.expansion().addedColumns(), () -> List.of(own.datasetShard(), second));
    }

    private static Rig shard() throws SQLException {
        return new Rig(
                        "CREATE TABLE people (id integer PRIMARY KEY); INSERT INTO people VALUES (1)",
                        Json.MAPPER.readTree("{\"people\": [\"id\"]}"))
                .adopt()
                .migrate(PLAN);
    }
}
