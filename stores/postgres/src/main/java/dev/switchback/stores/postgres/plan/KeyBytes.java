package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.postgres.catalog.DatabaseTraits;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Set;

/** Keys are hashed and sent as UTF-8, so one with a byte that is no character would stop a move's copy. */
final class KeyBytes {
    private static final Set<Slicing.ValueType> ALWAYS_ASCII =
            Set.of(Slicing.ValueType.INTEGER, Slicing.ValueType.UUID);

    private KeyBytes() {}

    static void requireUnicode(Session session, List<MappedTable> roots) {
        String encoding = DatabaseTraits.read(session).encoding();
        if (!encoding.equals("UTF8")) {
            session.begin("READ ONLY");
            roots.forEach(root -> search(session, root, encoding));
        }
    }

    private static void search(Session session, MappedTable root, String encoding) {
        Refusals refusals = new Refusals();
        for (Column column : root.table().columns()) {
            if (!root.key().contains(column.name()) || ALWAYS_ASCII.contains(Keys.valueTypeOf(column))) {
                continue;
            }
            SqlTemplate template = new SqlTemplate().with("table", root.name()).with("column", column.quoted());
            session.execute("DO " + Sql.literal(template.render("plan/key_bytes#search")));
            session.texts(template.render("plan/key_bytes#found"))
                    .forEach(key -> refusals.add(
                            "key_not_unicode",
                            "the key " + root.name() + "." + column.name()
                                    + " holds bytes that are no Unicode text in this " + encoding + " database, as in "
                                    + key + ", and a move cannot carry such a key",
                            "release the dataset, respell or delete those keys, and adopt it again"));
        }
        refusals.throwIfAny();
    }
}
