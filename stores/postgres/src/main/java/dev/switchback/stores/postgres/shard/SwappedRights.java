package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Keeps each REVOKE working across a swap of these relations. Fills in swap_rights.sql. */
record SwappedRights(List<String> relations) {
    /** Fails as contended while a transaction has granted or revoked something. It holds no lock by which a step would name it. */
    void requireNoOpenChange(DatasetShard datasetShard) {
        try (Session session = datasetShard.server().brief()) {
            List<LockHolder> holders =
                    session.records(template().render("shard/swap_rights#open_changes"), LockHolder.class);
            if (!holders.isEmpty()) {
                throw new StoreException(
                                StoreException.Kind.CONTENDED, "contended", "a transaction is altering a table", null)
                        .heldUpBy(holders);
            }
        }
    }

    /** Statements after which nobody else can change the rights. */
    String hold() {
        return "\n" + template().render("shard/swap_rights#hold") + "\n";
    }

    /** The same, which also fail unless the rights are then as they are now. */
    String holdAsTheyAre(Session session) {
        String digest = template().render("shard/swap_rights#digest");
        return hold()
                + template()
                        .with("digest", digest)
                        .with("digested", Sql.literal(session.texts(digest).getFirst()))
                        .render("shard/swap_rights#require_same");
    }

    /** In words, a role in whose name we cannot grant, and the statements that would let us. */
    record Grantor(String fact, String mend) {}

    List<Grantor> beyondReach(Session session) {
        return session.records(template().render("shard/swap_rights#beyond_reach"), Grantor.class);
    }

    /** Statements that grant again what others than the owner have granted. They come after the owner's. */
    String passOn(Session session) {
        return Sql.script(session.texts(template().render("shard/swap_rights#pass_on")));
    }

    private SqlTemplate template() {
        SqlTemplate listed = new SqlTemplate().with("relations", Sql.textArray(relations));
        SqlTemplate held = listed.with("held", listed.render("shard/swap_rights#held"));
        return held.with("passedOn", held.render("shard/swap_rights#passed_on"));
    }
}
