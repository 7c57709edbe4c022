package dev.switchback.stores.postgres.deploy;

import dev.switchback.protocol.spec.Amendment;
import dev.switchback.stores.postgres.catalog.CatalogChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a store needs in order to take a deploy in. The old store makes it as the deploy lands, and both keep it.
 *
 * @param follows the number of the amendment that the stores had before it
 * @param script as move_deploys.sql gives it
 * @param early the records that it wrote before its first statement
 * @param keyOrder the order in which the old store's foreign keys act
 */
record DeployRecord(
        String id, int follows, String script, @Nullable String early, Result result, String keyOrder) {

    /**
     * What it has made of the move.
     *
     * @param forgotten the tables whose keys no longer mean what they did
     * @param guards the statements that guard its new triggers
     * @param objects all that the database now has, newest first
     * @param redefined each as its type and name
     */
    record Result(
            Amendment amendment,
            List<String> forgotten,
            String guards,
            List<CatalogChange.Added> objects,
            List<String> redefined) {}
}
