package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.TableSpec;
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
import java.util.function.Predicate;

/**
 * Runs a plan's SQL with no lock on the tables that exist. Only its foreign keys need one, and those are set aside at once, so
 * until then they refer to empty copies. Under a lock, writers would wait while each new index's file is flushed.
 */
public final class ForeignKeyStubs {
    private final Session session;

    /** One that is there already, because every session plans everything anew once a schema has come or gone. */
    private final String schema;

    private final Layout old;
    private final Plan plan;
    private final Map<String, String> originals = new HashMap<>();

    private ForeignKeyStubs(Session session, Names names, Layout old, Plan plan) {
        this.session = session;
        this.schema = names.state();
        this.old = old;
        this.plan = plan;
    }

    /** Does nothing, and is empty, if the SQL needs the real tables after all or has a fault. The locked way then tells. */
    public static Optional<Expansion> expand(
            Session session, Names names, Layout old, Plan plan, LayoutId layout, Runnable whenCreated) {
        String create = plan.create();
        if (create == null || plan.addToOld() != null) {
            return Optional.empty();
        }
        session.execute("SAVEPOINT stand_ins");
        try {
            return Optional.of(new ForeignKeyStubs(session, names, old, plan).run(create, layout, whenCreated));
        } catch (StoreException | ProblemException notThisWay) {
            try {
                session.execute("ROLLBACK TO stand_ins; RELEASE stand_ins");
            } catch (StoreException sessionEnded) {
                throw notThisWay;
            }
            return Optional.empty();
        }
    }

    private Expansion run(String create, LayoutId layout, Runnable whenCreated) {
        SqlTemplate template = new SqlTemplate()
                .with(
                        "tables",
                        Sql.textArray(session.texts(new SqlTemplate().render("shard/stand_ins#unlocked"), (Object)
                                oldTables(_ -> true).toArray(String[]::new))));
        List<String> replaced = oldTables(plan::replaces);
        session.execute("SET LOCAL lock_timeout = '25ms'");
        String sql = SqlText.withParents(create, parent -> standInFor(parent, replaced)) + "\n;"
                + template.render("shard/stand_ins#require_no_lock");
        Expansion made = Expansion.run(session, old, plan.creating(sql), layout, "", whenCreated);
        // Without CASCADE: a foreign key that was not set aside needs the real table.
        session.execute(Sql.lines(originals.keySet(), standIn -> "DROP TABLE " + standIn + ";") + "RELEASE stand_ins;");
        return made.holdingBack(made.heldBack().stream().map(this::onOriginal).toList());
    }

    private List<String> oldTables(Predicate<TableSpec> wanted) {
        return old.tables().stream()
                .filter(wanted)
                .map(spec -> Table.require(session, spec.name()).name())
                .toList();
    }

    /** The name to write in the place of a foreign key's parent, be it in the dataset or outside. */
    private String standInFor(String written, List<String> replaced) {
        String table = Table.find(session, written).map(Table::name).orElse(null);
        if (table == null
                || replaced.contains(table)
                || !session.isTrue(new SqlTemplate().render("shard/stand_ins#may_be_a_parent"), table)) {
            return written;
        }
        if (!originals.containsValue(table)) {
            String standIn = schema + ".stand_in_" + originals.size();
            session.execute("CREATE TABLE " + standIn + " (LIKE " + table + " INCLUDING INDEXES)");
            originals.put(session.texts("SELECT ?::regclass::text", standIn).getFirst(), table);
        }
        return originals.keySet().stream()
                .filter(standIn -> table.equals(originals.get(standIn)))
                .findFirst()
                .orElseThrow();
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
