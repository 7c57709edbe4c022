package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.Table.ForeignKey;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Runs a plan's SQL with no lock on the old tables. Only its foreign keys need one, and those are set aside at once, so
 * until then they refer to empty copies. Under a lock, writers would wait while each new index's file is flushed.
 */
final class ForeignKeyStubs {
    private final Session session;

    /** One that is there already, because every session plans everything anew once a schema has come or gone. */
    private final String schema;

    private final List<String> tables;
    private final Map<String, String> originals = new HashMap<>();

    private ForeignKeyStubs(Session session, Names names, Layout old, Plan plan) {
        this.session = session;
        this.schema = names.state();
        this.tables = old.tables().stream()
                .filter(spec -> !plan.replaces(spec))
                .map(spec -> Table.require(session, spec.name()).name())
                .toList();
    }

    /** Does nothing, and is empty, if the SQL needs the real tables after all or has a fault. The locked way then tells. */
    static Optional<Expansion> expand(Session session, Names names, Layout old, Plan plan, LayoutId layout) {
        String create = plan.create();
        if (create == null || plan.addToOld() != null) {
            return Optional.empty();
        }
        session.execute("SAVEPOINT stand_ins");
        try {
            return Optional.of(new ForeignKeyStubs(session, names, old, plan).run(old, plan, create, layout));
        } catch (StoreException | ProblemException notThisWay) {
            session.execute("ROLLBACK TO stand_ins; RELEASE stand_ins");
            return Optional.empty();
        }
    }

    private Expansion run(Layout old, Plan plan, String create, LayoutId layout) {
        SqlTemplate template = new SqlTemplate().with("tables", Sql.textArray(tables));
        session.execute("SET LOCAL lock_timeout = '25ms'");
        String sql = SqlText.withParents(create, this::standInFor) + "\n;"
                + template.render("shard/stand_ins#require_no_lock");
        Expansion made = Expansion.run(session, old, plan.creating(sql), layout, "");
        // Without CASCADE: a foreign key that was not set aside needs the real table.
        session.execute(Sql.lines(originals.keySet(), standIn -> "DROP TABLE " + standIn + ";") + "RELEASE stand_ins;");
        return made.holdingBack(made.heldBack().stream().map(this::onOriginal).toList());
    }

    /** The name to write in the place of a foreign key's parent. */
    private String standInFor(String written) {
        String table = Table.find(session, written).map(Table::name).orElse("");
        if (!tables.contains(table)) {
            return written;
        }
        String standIn = schema + ".stand_in_" + tables.indexOf(table);
        if (!originals.containsValue(table)) {
            session.execute("CREATE TABLE " + standIn + " (LIKE " + table + " INCLUDING INDEXES)");
            originals.put(session.texts("SELECT ?::regclass::text", standIn).getFirst(), table);
        }
        return standIn;
    }

    private ForeignKey onOriginal(ForeignKey key) {
        String original = originals.get(key.parent());
        return original == null
                ? key
                : new ForeignKey(
                        key.table(),
                        key.name(),
                        key.definition().replace(key.parent() + "(", original + "("),
                        key.columns(),
                        original,
                        key.parentColumns());
    }
}
