package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;

/**
 * Asks for the fresh epoch that forms.sql has found due. The shard serves nothing from then until its readmit, so this waits until the
 * controllers answer, and for a moment at which no transaction would hold the readmit up.
 */
record OwedEpoch(DatasetShard datasetShard) {
    boolean isDue(Session session) {
        return session.hasRelation(datasetShard.names().state() + ".forms")
                && session.isTrue(datasetShard.names().template().render("codegen/drift/forms#owed"));
    }

    void askIfDue(LockAttempt attempt) {
        Installed installed;
        try (Session session = datasetShard.server().brief()) {
            installed = isDue(session)
                    ? Installed.read(session, datasetShard.names()).orElse(null)
                    : null;
        }
        if (installed != null
                && installed.admitted()
                && !installed.moving()
                && attempt.stillOrdered().getAsBoolean()) {
            datasetShard.stepFrom(
                    installed,
                    installed.tables(),
                    LockMode.WRITERS,
                    session -> session.commit(datasetShard.lock(installed.tables(), LockMode.WRITERS, attempt) + "\n"
                            + datasetShard.names().template().render("codegen/drift/forms#ask_for_epoch")));
        }
    }
}
