package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.sql.Names;

/**
 * Keeps an adoption from committing after its release, which leaves no fence behind. The adoption takes a lock, and only
 * then asks the controllers whether it is still wanted. A release does not count a shard as empty while that lock is held.
 */
final class Adoptions {
    private Adoptions() {}

    static void claim(Session transaction, Names names, LockAttempt attempt) {
        transaction.execute(names.template().fill("SELECT pg_advisory_xact_lock(${structureLock})"));
        if (!attempt.stillOrdered().getAsBoolean()) {
            throw notReady("the controllers have not confirmed the adoption");
        }
    }

    /** For a look that found nothing. Any adoption that takes the lock later will be told of the release. */
    static void requireNone(DatasetShard datasetShard) {
        try (Session session = datasetShard.server().brief()) {
            if (!session.isTrue(datasetShard
                            .names()
                            .template()
                            .fill("SELECT pg_try_advisory_xact_lock_shared(${structureLock})"))
                    || Installed.exists(session, datasetShard.names())) {
                throw notReady("an adoption is under way");
            }
        }
    }

    private static StoreException notReady(String why) {
        return new StoreException(StoreException.Kind.NOT_READY, "adoption_unsettled", why, null);
    }
}
