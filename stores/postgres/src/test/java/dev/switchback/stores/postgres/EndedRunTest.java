package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.SideLook;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A store that asks for a readmit ends its run and no session, so that can happen in the middle of a look. */
class EndedRunTest {
    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();

    @Test
    void aLookNamesTheRunWhoseFencesItHasRead() throws SQLException {
        try (MoveRig rig = new MoveRig(
                "CREATE TABLE jobs (id integer PRIMARY KEY)", Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))) {
            Database next = rig.start().next.getFirst();
            rig.stopAgent();
            String ended = rig.lookAtNew(0).boot();

            CompletableFuture<SideLook> torn;
            try (Connection holder = next.connectOwner()) {
                // A look writes this table between its reads of the run and of the fences.
                Database.execute(holder, NAMES.fill("BEGIN; LOCK ${move}.writers"));
                torn = CompletableFuture.supplyAsync(() -> rig.lookAtNew(0), Thread::startVirtualThread);
                String waiting = NAMES.fill(
                        "SELECT pid FROM pg_locks WHERE relation = '${move}.writers'::regclass AND NOT granted");
                while (next.texts(waiting).isEmpty()) {
                    assertThat(torn).isNotDone();
                }
                Database.execute(holder, NAMES.fill("DELETE FROM ${state}.boot; COMMIT"));
            }

            assertThat(torn.join().standing().valid()).isFalse();
            assertThat(torn.join().boot())
                    .isNotEqualTo(ended)
                    .isEqualTo(rig.lookAtNew(0).boot());
        }
    }
}
