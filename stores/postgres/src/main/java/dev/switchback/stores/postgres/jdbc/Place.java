package dev.switchback.stores.postgres.jdbc;

import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shard of a dataset that a URL is meant to lead to. Its database carries the mark of place.sql.
 *
 * @param replacing what earlier moves left in this new store, whose servers may have been listed anew since
 */
public record Place(
        Names names, StoreSpec store, int shard, @Nullable Leftovers replacing) {

    /** What may be cleared away in a database, even if it is marked as another shard. A value, since places are compared. */
    public interface Leftovers {
        boolean areAllThatIsIn(Session session, Names names);
    }

    /** The statement that marks a database which is being given the dataset. */
    public String mark() {
        return template().render("jdbc/place#mark");
    }

    /** An expression that fails in any other shard's database. */
    String requirement() {
        return template().render("jdbc/place#require");
    }

    /** Fails in another shard's database. False if nothing there says yet that it is this one's. */
    boolean confirm(Session session) {
        List<Boolean> marked = session.query(template().render("jdbc/place#is_marked"), row -> row.getBoolean(1));
        if (marked.isEmpty()) {
            return false;
        }
        if (!marked.getFirst()) {
            session.execute(template().with("mark", mark()).render("jdbc/place#mark_late"));
            if (!session.isTrue(template().render("jdbc/place#is_marked"))) {
                return false;
            }
        }
        try {
            return session.isTrue("SELECT " + requirement());
        } catch (StoreException e) {
            if (e.code().equals(StoreException.WRONG_SHARD)
                    && replacing != null
                    && replacing.areAllThatIsIn(session, names)) {
                return false;
            }
            throw e;
        }
    }

    private SqlTemplate template() {
        return names.template()
                .with("stateName", Sql.literal(names.state()))
                .with("store", Sql.literal(store.name()))
                .with("shardName", Sql.literal(store.shardName(shard)))
                .with("shard", shard);
    }
}
