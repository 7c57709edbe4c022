package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.stores.postgres.catalog.Definition;
import dev.switchback.stores.postgres.catalog.WholeDatabase;
import dev.switchback.stores.postgres.catalog.WholeDatabase.View;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.model.SchemaExport;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Remarks;
import java.util.List;
import java.util.stream.Stream;

/** What moves although no table needs it. That is nothing, unless the dataset is a whole database. */
record Remainder(List<Definition.Address> objects, List<View> views) {
    static Remainder read(Session session, Layout layout, Refusals refusals, Remarks remarks) {
        if (!WholeDatabase.isHeldBy(layout)) {
            return new Remainder(List.of(), List.of());
        }
        WholeDatabase database = new WholeDatabase(session);
        if (database.hasLargeObjects()) {
            refusals.add(
                    "not_supported",
                    "the database has large objects, whose writes fire no trigger, so they cannot be kept in both stores",
                    "store them in bytea columns with lo_get, and delete them with lo_unlink; or list the tables that use none");
        }
        database.leftBehind()
                .forEach(what -> remarks.warn(
                        "not_carried", what + " is not carried over", "set it up in the new store after contract"));
        List<View> views = database.views();
        views.stream()
                .filter(View::filled)
                .forEach(view -> remarks.warn(
                        "not_carried",
                        "the rows of the materialized view " + view.name()
                                + " are not copied: the other store computes them, after the copy and after each REFRESH",
                        "if they must stay exactly as they are, keep them in a table"));
        return new Remainder(database.objects(), views);
    }

    List<String> viewNames() {
        return views.stream().map(View::name).toList();
    }

    /** Like an index, each is built from the copied rows, and after those that it reads. */
    List<MoveSchema.Index> refreshes(SchemaExport cargo) {
        return cargo.objects().stream()
                .map(Definition::identity)
                .filter(name -> views.contains(new View(name, true)))
                .map(name -> new MoveSchema.Index(name, "REFRESH MATERIALIZED VIEW " + name + ";"))
                .toList();
    }

    /** These tables, and the views that move with them. */
    List<String> withViews(List<String> tables) {
        return Stream.concat(tables.stream(), viewNames().stream()).toList();
    }
}
