package dev.switchback.stores.postgres.codegen;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills in spent.sql. */
public record SpentCode(Names names) {
    private static final Logger LOG = LoggerFactory.getLogger(SpentCode.class);

    /** Takes the place of {@link CodeSwap#dropOld}. It voids the step's own plans too, so it should come late. */
    public String setAside(Session session) {
        return DeferredDrops.hasEventTriggers(session) ? new CodeSwap(names).dropOld() : "\n" + render("set_aside");
    }

    /** The same for a step that goes on to drop some of the dataset's tables or columns. */
    public String setAsideAndLetGo(Session session) {
        return session.isTrue(render("holds"))
                ? new CodeSwap(names).dropOld()
                : "\n" + DeferredDrops.unpin(names.oldCode()) + setAside(session);
    }

    /** A condition: there is something to {@link #empty}. */
    public String due() {
        return render("due");
    }

    /** Once the step has committed. What a backup is reading stays for a later look. */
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
            session.execute(DeferredDrops.dropSchemaUnlessRead(names.spentCode()));
        }
    }

    private String render(String part) {
        return names.template()
                .with("eventTriggers", DeferredDrops.eventTriggers())
                .with("pins", DeferredDrops.pinsIn(names.oldCode()))
                .with("isCalled", DeferredDrops.isCalled("to_regnamespace(" + Sql.literal(names.spentCode()) + ")"))
                .with("spent", names.spentCode())
                .with("spentName", Sql.literal(names.spentCode()))
                .render("codegen/spent#" + part);
    }
}
