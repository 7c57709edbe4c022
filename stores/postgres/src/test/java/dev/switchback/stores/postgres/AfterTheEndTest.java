package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.fleet.LoneDump;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.stores.api.Deposit;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that goes on with no other takes over what the move still held for it: at the end, after a restore, and as a freed copy. */
class AfterTheEndTest {
    private static final String TOTAL = "SELECT sum(balance) FROM accounts";
    private static final String FREEING = "SELECT " + Names.of(Fixtures.DATASET).code() + ".free_this_copy";

    private MoveRig rig;
    private Database next;

    @BeforeEach
    void start() throws SQLException {
        rig = new MoveRig("""
                CREATE TABLE accounts (id bigserial PRIMARY KEY, balance integer);
                INSERT INTO accounts (balance) SELECT 0 FROM generate_series(1, 2500)""", Json.MAPPER.readTree("{\"accounts\": [\"id\"]}"));
        next = rig.start().fill().next.getFirst();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void aRestoredNewStoreLandsTheRestOfALargeTransaction() throws SQLException {
        landAPartOfALargeTransaction();
        Database.Backup backup = next.backUp();
        rig.startAgent().verify().cutOver().contract();

        restore(backup);

        assertThat(next.texts(TOTAL)).containsExactly("2500");
    }

    @Test
    void soDoesAFreedCopy() throws Exception {
        landAPartOfALargeTransaction();

        try (Database copy = copyOf(next)) {
            copy.alter(FREEING + "()");

            assertThat(copy.texts(TOTAL)).containsExactly("2500");
        }
    }

    @Test
    void aDiskFromTheMiddleOfACatchUpIsNeitherOpenedNorFreed() throws Exception {
        rig.suspend().stopAgent();
        Epoch catchUp = rig.orders().shards().getFirst().epoch().next();
        rig.side(false).fences().beginReadmit(catchUp, rig.lookAtNew(0).boot(), Rig.PATIENT);
        try (Database copy = copyOf(next)) {
            assertThatThrownBy(() -> copy.alter(FREEING + "()")).hasMessageContaining("a part of a transaction");
            copy.alter(FREEING + "(even_if_torn => true)");
        }
        Database.Backup backup = next.backUp();
        rig.startAgent().catchUp().verify().cutOver().contract();

        backup.restore();
        rig.readmitAlone().awaitWaiting("a part of a transaction");

        assertThat(next.texts(Names.of(Fixtures.DATASET).template().fill("SELECT admitted FROM ${state}.boot")))
                .containsExactly("f");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idsGoOnFromWhereTheOtherStoreHadThem(boolean contracted) throws SQLException {
        Database survivor = contracted ? next : rig.cutOver().old;
        Database.Backup backup = rig.backUp(survivor);
        if (contracted) {
            rig.cutOver().contract();
        } else {
            rig.remove();
        }

        restore(backup);

        assertThat(survivor.texts("SELECT nextval('accounts_id_seq') BETWEEN 2501 AND 5000"))
                .containsExactly("t");
    }

    @Test
    void aNewStoreFromBeforeCutoverGetsItsKeysAndTheFirstNumbersOfTypes() throws SQLException {
        try (MoveRig group = MoveRig.ofGroup("""
                CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE people (id integer PRIMARY KEY, mood mood);
                CREATE TABLE notes (id integer PRIMARY KEY, author integer CONSTRAINT of_author REFERENCES people)""")) {
            Database store = group.start().fill().next.getFirst();
            String numbers = Names.of(Fixtures.DATASET).template().fill("${state}.type_numbers");
            SetSequencesTest.awaitTrue(group, store, "SELECT true FROM " + numbers);
            Database.Backup backup = group.backUp(store);
            group.cutOver().contract();
            String shown = "SELECT numbers ->> 'mood'::regtype::oid::text FROM " + numbers;
            List<String> afterContract = store.texts(shown);

            backup.restore();
            group.readmitAlone().awaitFacts(facts -> facts.admitted() && facts.move() == null);

            assertThat(store.texts(shown)).isEqualTo(afterContract).doesNotContainNull();
            assertThatThrownBy(() -> store.write("INSERT INTO notes VALUES (1, 7)"))
                    .hasMessageContaining("of_author");
        }
    }

    @Test
    void theValuesOfAColumnThatOnlyALostNewStoreHadAreKept() throws Exception {
        rig.cutOver();
        next.alter("ALTER TABLE accounts ADD iban text");
        Rig.served(rig.wrapped("UPDATE accounts SET iban = CASE id WHEN 1 THEN 'DE89' END WHERE id < 3"));
        String values = "fields ->> 'id', fields ->> 'iban'";

        try (Database copy = copyOf(rig.old)) {
            copy.alter(FREEING + "()");
            assertThat(OnlyCopyTest.kept(copy, values)).containsExactly("public.accounts 1 DE89");
        }
        rig.remove();

        assertThat(OnlyCopyTest.kept(rig.old, values)).containsExactly("public.accounts 1 DE89");
    }

    @Test
    void butNotOnceAmendHasCarriedThem() throws SQLException {
        rig.cutOver();
        next.alter("ALTER TABLE accounts ADD grade integer DEFAULT 3");
        Rig.served(rig.wrapped("UPDATE accounts SET grade = id + 2 WHERE id < 3"));
        rig.old.alter("ALTER TABLE accounts ADD grade integer DEFAULT 3");

        rig.amend().remove();

        assertThat(rig.old.texts("SELECT grade FROM accounts WHERE id < 3 ORDER BY id"))
                .containsExactly("3", "4");
        assertThat(rig.old.texts("SELECT nspname FROM pg_namespace WHERE nspname ~ '^switchbackkept'"))
                .isEmpty();
    }

    private void landAPartOfALargeTransaction() throws SQLException {
        rig.stopAgent();
        rig.old.write("UPDATE accounts SET balance = 1");
        try (Deposit deposit = rig.side(false).outbox().beginDeposit().orElseThrow()) {
            rig.side(true).outbox().fill(deposit);
        }
        rig.side(false).outbox().landDeposited();
        assertThat(next.texts(TOTAL)).containsExactly("1000");
    }

    private void restore(Database.Backup backup) throws SQLException {
        backup.restore();
        rig.readmitAlone().awaitFacts(facts -> facts.admitted() && facts.move() == null);
    }

    private static Database copyOf(Database store) throws Exception {
        Database copy = store.emptySibling();
        LoneDump.copy(store.url(), copy.url());
        return copy;
    }
}
