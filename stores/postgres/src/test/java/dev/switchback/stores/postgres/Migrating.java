package dev.switchback.stores.postgres;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.stores.api.Copies;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.postgres.shard.PostgresShard;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import tools.jackson.databind.JsonNode;

/** One plan, run within a store or as a move, so that a test can be written once for both. */
sealed interface Migrating extends AutoCloseable {
    enum Way {
        SPLIT,
        MOVE;

        /** The plan is as in the files of {@code cases/}. */
        Migrating adopt(String schema, String plan) throws SQLException {
            JsonNode file =
                    Json.MAPPER.valueToTree(new Load(LoadSettings.builder().build()).loadFromString(plan));
            return this == SPLIT
                    ? new InOneStore(new Rig(schema, file.get("dataset")).adopt(), file.get("to"))
                    : new AcrossStores(new MoveRig(schema, file.get("dataset")), file.get("to"));
        }

        Migrating start(String schema, String plan) throws SQLException {
            return adopt(schema, plan).start();
        }
    }

    Database old();

    /** Where the new tables are. */
    Database next();

    /** Turns mirroring on, and copies nothing. */
    Migrating start() throws SQLException;

    /** Copies the next records, and says whether there were any left. */
    boolean copyChunk(int size);

    /** Copies what is left, and verifies. */
    Migrating fill();

    Migrating verify();

    Migrating cutOver();

    Migrating rollBack();

    Migrating contract();

    List<String> faultyKeys(String code);

    Map<List<String>, String> records();

    DataReply send(Operation.Kind kind, String key, String body);

    /** SQL for the layout that has the authority. It fails unless the write is acknowledged. */
    void write(String sql) throws SQLException;

    /** Asks the new layout, once it has every write. */
    List<String> newTexts(String query) throws SQLException;

    @Override
    void close() throws SQLException;

    record InOneStore(Rig rig, JsonNode to) implements Migrating {
        @Override
        public Database old() {
            return rig.database;
        }

        @Override
        public Database next() {
            return rig.database;
        }

        @Override
        public Migrating start() {
            rig.expand(Fixtures.plan(to));
            return this;
        }

        @Override
        public boolean copyChunk(int size) {
            Mirror mirror = new PostgresShard(rig.datasetShard()).mirror();
            mirror.divide();
            return mirror.copy(size) != Mirror.NOTHING_FREE;
        }

        @Override
        public Migrating fill() {
            rig.copy();
            return verify();
        }

        @Override
        public Migrating verify() {
            rig.verify();
            return this;
        }

        @Override
        public Migrating cutOver() {
            rig.cutOver();
            return this;
        }

        @Override
        public Migrating rollBack() {
            rig.rollBack();
            return this;
        }

        @Override
        public Migrating contract() {
            rig.contract();
            return this;
        }

        @Override
        public List<String> faultyKeys(String code) {
            return rig.faultyKeys(code);
        }

        @Override
        public Map<List<String>, String> records() {
            return rig.records();
        }

        @Override
        public DataReply send(Operation.Kind kind, String key, String body) {
            return rig.batch(rig.operation(kind, List.of(key), body));
        }

        @Override
        public void write(String sql) throws SQLException {
            rig.database.write(sql);
        }

        @Override
        public List<String> newTexts(String query) throws SQLException {
            return rig.database.texts(query);
        }

        @Override
        public void close() throws SQLException {
            rig.close();
        }
    }

    record AcrossStores(MoveRig rig, JsonNode to) implements Migrating {
        @Override
        public Database old() {
            return rig.old;
        }

        @Override
        public Database next() {
            return rig.next.getFirst();
        }

        @Override
        public Migrating start() throws SQLException {
            rig.start(to, 1, null);
            return this;
        }

        @Override
        public boolean copyChunk(int size) {
            Copies old = rig.side(true).copies();
            Ranges next = rig.side(false).ranges();
            next.divide(rig.side(false).fences().read().orElseThrow().readmit(), old.survey());
            return next.unfinished(Ranges.Pass.COPY).stream()
                    .findFirst()
                    .map(range -> rig.side(false).copies().copyIn(range, old.copyOut(range, size)))
                    .orElse(false);
        }

        @Override
        public Migrating fill() {
            rig.fill();
            return this;
        }

        @Override
        public Migrating verify() {
            rig.verify();
            return this;
        }

        @Override
        public Migrating cutOver() {
            rig.cutOver();
            return this;
        }

        @Override
        public Migrating rollBack() {
            rig.rollBack();
            return this;
        }

        @Override
        public Migrating contract() {
            rig.contract();
            return this;
        }

        @Override
        public List<String> faultyKeys(String code) {
            return rig.faultyKeys(code);
        }

        @Override
        public Map<List<String>, String> records() {
            return rig.records();
        }

        @Override
        public DataReply send(Operation.Kind kind, String key, String body) {
            return rig.send(kind, key, body);
        }

        @Override
        public void write(String sql) throws SQLException {
            if (rig.wrapped(sql) instanceof DataReply.Failed failed) {
                throw new SQLException(failed.problem().detail());
            }
        }

        @Override
        public List<String> newTexts(String query) throws SQLException {
            rig.newRows(next().tables());
            return next().texts(query);
        }

        @Override
        public void close() throws SQLException {
            rig.close();
        }
    }
}
