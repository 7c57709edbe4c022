package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;

/**
 * A database that is put back in a later one's place has not restarted, and still counts itself admitted. Only orders can tell: they are
 * past its fences, and their last readmit names another run. Its run is then ended, and all goes on as after a crash.
 *
 * @param token the run that a look has found
 */
public record EarlierRun(Session session, Names names, ShardOrders orders, String token) {

    /** For a shard that holds no fences of a running move. Says whether it ended the run. */
    public boolean endOnShard() {
        return isPassedOver(true)
                && !session.texts(template().render("shard/looks#end_earlier_run"))
                        .isEmpty();
    }

    /** For one end of a link, whose fences are valid and behind the orders. */
    public boolean endOnLink(boolean isOld) {
        if (!isPassedOver(isOld)) {
            return false;
        }
        session.execute(template().with("isOld", isOld).render("shard/looks#end_earlier_run_of_link"));
        return true;
    }

    private boolean isPassedOver(boolean isOld) {
        String boot = orders.boot();
        String named = boot == null ? "" : isOld ? ShardFacts.oldBootOf(boot) : ShardFacts.newBootOf(boot);
        return !named.isEmpty() && !named.equals(token);
    }

    private SqlTemplate template() {
        return names.template().with("token", Sql.literal(token)).with("epoch", orders.epoch());
    }
}
