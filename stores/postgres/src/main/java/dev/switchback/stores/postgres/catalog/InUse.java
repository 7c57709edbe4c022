package dev.switchback.stores.postgres.catalog;

import dev.switchback.stores.postgres.catalog.CatalogChange.Added;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.stream.Stream;

/** Fills in in_use.sql, which tells the objects of a migration that something else has come to use. */
public record InUse(Session session, Names names) {

    /** Those that can go with the migration, in their order. */
    public List<Added> unused(List<Added> made) {
        List<Added> kept = session.plainQuery(
                template(made)
                        .with(
                                "ourSchemas",
                                Sql.textArray(List.of(
                                        names.code(),
                                        names.move(),
                                        names.state(),
                                        names.sql(),
                                        names.oldCode(),
                                        names.spentCode())))
                        .render("catalog/in_use#kept"),
                row -> made.get(row.getInt(1) - 1));
        return made.stream().filter(object -> !kept.contains(object)).toList();
    }

    /** A move's own objects, and then those that the removal of another has left to it. */
    public List<Added> withInherited(List<Added> made) {
        return !session.hasRelation(names.move() + ".inherited")
                ? made
                : Stream.concat(
                                made.stream(),
                                session
                                        .records(names.template().render("catalog/in_use#inherited"), Added.class)
                                        .stream())
                        .distinct()
                        .toList();
    }

    /** The statements that leave these to the other moves into this database, so that the last one to be removed drops them. */
    public String bequeath(List<Added> kept) {
        return kept.isEmpty()
                ? ""
                : Sql.lines(
                        session.texts(names.template().render("catalog/in_use#heirs")).stream()
                                .filter(heir -> session.isTrue("SELECT NOT is_old FROM " + heir + ".move"))
                                .toList(),
                        heir -> template(kept).with("heir", heir).render("catalog/in_use#bequeath"));
    }

    private SqlTemplate template(List<Added> objects) {
        return Added.asArrays(names.template(), objects);
    }
}
