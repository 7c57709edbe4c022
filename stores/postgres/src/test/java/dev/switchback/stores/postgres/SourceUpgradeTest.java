package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.Indexed.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.api.SearchStore.Mark;
import dev.switchback.stores.api.Source;
import dev.switchback.stores.api.Source.Change;
import dev.switchback.stores.postgres.shard.PostgresShard;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An index that an earlier release built, which kept no note of what its documents were made from. */
class SourceUpgradeTest {
    private static final String SCHEMA = """
            CREATE TABLE boxes (id integer PRIMARY KEY, cents integer);
            CREATE TABLE rates (rate integer);
            CREATE VIEW shown_rates AS TABLE rates;
            CREATE FUNCTION taxed(integer) RETURNS integer LANGUAGE sql IMMUTABLE AS 'SELECT $1 * rate FROM public.rates';
            CREATE FUNCTION viewed(integer) RETURNS integer LANGUAGE sql IMMUTABLE AS 'SELECT $1 * rate FROM public.shown_rates';
            CREATE FUNCTION today() RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT current_date'""";
    private static final String PLAIN = "SELECT cents FROM record";
    private static final Mark MARK = new Mark("history", List.of(0L));

    private Rig rig;

    @BeforeEach
    void adopt() throws SQLException {
        rig = new Rig(SCHEMA, Json.MAPPER.readTree("{\"boxes\": [\"id\"]}")).adopt();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void oneThatWasServingInThisRunOfTheServerGoesOn() throws SQLException {
        leaveAsReleased(PLAIN);
        assertThat(upgraded().unchanged()).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            taxed(cents)  | reads table public.rates
            viewed(cents) | reads view public.shown_rates
            today()       | uses current_date
            current_date  | uses current_date
            """)
    void oneWhoseDocumentReadsMoreThanItsRecordAnswersNothing(String value, String words) throws SQLException {
        String document = "SELECT " + value + " AS value FROM record";
        leaveAsReleased(document);

        Source source = upgraded();
        assertThat(source.unchanged()).isFalse();
        assertThat(source.look(Indexed.plan(document)).orElseThrow().obstacle()).contains(words);
    }

    @Test
    void onceItsFunctionReadsNoTableItIsComparedAndAnswers() throws SQLException {
        String document = "SELECT taxed(cents) FROM record";
        leaveAsReleased(document);
        Source source = upgraded();

        rig.database.alter("DROP TABLE rates CASCADE");
        assertThat(source.unchanged()).isFalse();
        rig.database.alter("CREATE OR REPLACE FUNCTION taxed(integer) RETURNS integer IMMUTABLE RETURN $1");
        Source.State state = source.look(Indexed.plan(document)).orElseThrow();
        assertThat(state.change()).isEqualTo(Change.ALL);
        assertThat(state.obstacle()).isNull();
        state.keeper().keep(MARK);
        assertThat(source.unchanged()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDiskFromBeforeTheUpgradeIsComparedWhole(boolean readmittedFirst) throws SQLException {
        leaveAsReleased(PLAIN);
        rig.database.alter("DELETE FROM " + rig.datasetShard().names().state() + ".boot");

        if (!readmittedFirst) {
            assertThat(upgraded().unchanged()).isFalse();
        }
        readmit();

        Source source = upgraded();
        assertThat(source.unchanged()).isFalse();
        Source.State state = source.look(Indexed.plan(PLAIN)).orElseThrow();
        assertThat(state.change()).isEqualTo(Change.LATEST);
        assertThat(state.mark()).as("a mark that would spare some documents").isNull();
        assertThat(state.obstacle()).isNull();
        state.keeper().keep(MARK);
        assertThat(source.unchanged()).isTrue();
    }

    private void leaveAsReleased(String document) throws SQLException {
        Indexed.feed(rig, document);
        Indexed.goBackToFormat(rig, 3);
    }

    private Source upgraded() {
        Indexed.open(rig).look();
        return Indexed.open(rig).source(LAYOUT);
    }

    private void readmit() {
        DatasetOrders was = rig.orders();
        PostgresShard shard = new PostgresShard(rig.datasetShard());
        String boot = shard.look(was).orElseThrow().facts().boot();
        Epoch epoch = was.shards().getFirst().epoch().next();
        List<Route> routes = Collections.nCopies(
                was.slicing().bucketsPerShard(), new Route(epoch, was.layout().id()));
        shard.apply(
                new DatasetOrders(
                        was.name(),
                        was.stage(),
                        was.store(),
                        was.slicing(),
                        was.layout(),
                        null,
                        List.of(new ShardOrders(null, epoch, routes, boot, false)),
                        Epoch.NONE,
                        null),
                Rig.PATIENT);
    }
}
