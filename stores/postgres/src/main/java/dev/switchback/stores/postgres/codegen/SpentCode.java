package dev.switchback.stores.postgres.codegen;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills in spent.sql. It is for the functions of a lone layout, which keep nothing of the user's from changing. */
public record SpentCode(Names names) {
    private static final Logger LOG = LoggerFactory.getLogger(SpentCode.class);

    /** Takes the place of {@link CodeSwap#dropOld}. */
    public String setAside(Session session) {
        return DeferredDrops.hasEventTriggers(session) ? new CodeSwap(names).dropOld() : "\n" + render("set_aside");
    }

    /** Once the step has committed. What a backup is reading stays for the next generation to drop. */
    public void empty(Session session) {
        try {
            session.execute(render("empty"));
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.CONTENDED) {
                throw e;
            }
            LOG.debug("{} keeps its contents for now", names.spentCode(), e);
        }
    }

    /** For a transaction that makes a schema in any case. */
    void drop(Session session) {
        if (session.hasSchema(names.spentCode())) {
            session.execute(DeferredDrops.dropSchemas(names.spentCode()));
        }
    }

    private String render(String part) {
        return names.template()
                .with("spent", names.spentCode())
                .with("spentName", Sql.literal(names.spentCode()))
                .render("codegen/spent#" + part);
    }
}
