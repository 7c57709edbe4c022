package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.Standing;
import java.sql.SQLException;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EarlierMoveTest {
    private static final String JOBS = "CREATE TABLE jobs (id integer PRIMARY KEY, tries integer)";

    /** No agent cuts such a move over. It knows the functions of 0.5 by the table that they lack. */
    private static final String AS_LEFT_BY_THAT_RELEASE = """
            DROP TABLE switchbackfn_%1$s.loads_seen CASCADE;
            CREATE OR REPLACE FUNCTION switchbackfn_%1$s.require_no_late_load(_links integer[]) RETURNS void LANGUAGE sql AS '';
            UPDATE switchbackmv_%1$s.fences SET authority = true;
            ALTER TABLE jobs DISABLE TRIGGER USER; INSERT INTO jobs VALUES (1, 7), (2, 7); ALTER TABLE jobs ENABLE TRIGGER USER
            """.formatted(Fixtures.DATASET);

    @Test
    void itsLinksSaySoAndItIsNotAttachedAgain() throws SQLException {
        try (MoveRig rig =
                new MoveRig("CREATE TABLE pay (id integer PRIMARY KEY)", Json.MAPPER.readTree("{\"pay\": [\"id\"]}"))) {
            rig.designingWithout("demands").start().awaitFault(Blocker.EARLIER_RELEASE);

            assertThat(rig.faults()).hasSize(1);
            assertThatThrownBy(() -> rig.detach().inspectReattach()).hasMessageContaining("cannot be attached again");
        }
    }

    @Test
    void aStoreThatAnEarlierReleaseClosedKeepsItsRowsIfItMayHaveServed() throws SQLException {
        try (MoveRig rig = new MoveRig(JOBS, Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))) {
            Database next = rig.designingWithout("demands").start().fill().next.getFirst();
            rig.stopAgent();
            next.alter(AS_LEFT_BY_THAT_RELEASE);
            next.alter("UPDATE switchbackmv_" + Fixtures.DATASET + ".fences SET authority = false");

            rig.beginDetach(false).startAgent().remove();

            assertThat(OnlyCopyTest.kept(next, "fields ->> 'tries'")).containsExactly("public.jobs 7", "public.jobs 7");
        }
    }

    enum Ending {
        DRAINED,
        READMITTED_FIRST,
        NEVER_CLOSED
    }

    @ParameterizedTest
    @EnumSource
    void aLoadThatItsFunctionsDidNotWatchForIsKeptThoughTheyAreNeverReplaced(Ending ending) throws SQLException {
        try (MoveRig rig = new MoveRig(JOBS, Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))) {
            Database next = rig.designingWithout("demands").start().next.getFirst();
            rig.stopAgent();
            next.alter(AS_LEFT_BY_THAT_RELEASE);

            Fences fences = rig.side(false).fences();
            Standing serving = fences.read().orElseThrow();
            Epoch later = new Epoch(serving.highestEpoch().value() + 1);
            switch (ending) {
                case DRAINED ->
                    fences.close(Collections.nCopies(serving.fences().size(), later), Rig.PATIENT);
                case READMITTED_FIRST ->
                    fences.beginReadmit(later, rig.lookAtNew(0).boot(), Rig.PATIENT);
                case NEVER_CLOSED -> {}
            }
            rig.useEpochsPast(later.value());
            rig.beginDetach(false).startAgent().remove();

            assertThat(next.texts("SELECT fields ->> 'tries' FROM switchbackkept_" + Fixtures.DATASET + ".rows"))
                    .containsExactly("7", "7");
        }
    }
}
