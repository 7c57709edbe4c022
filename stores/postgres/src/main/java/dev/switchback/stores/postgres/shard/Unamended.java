package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.stores.postgres.catalog.Doomed;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.codegen.Changes;
import dev.switchback.stores.postgres.codegen.Facts;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Stamp;
import dev.switchback.stores.postgres.sql.Names;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What has been done to a migration's tables that {@code amend} has yet to carry. An upgrade does not wait for that if its functions
 * can go on as the earlier ones do: as if the added columns were not there, and with every change still to be seen.
 */
public record Unamended(Session session, Names names, Layout old, Layout next) {
    private static final Pattern TAKES_EVERY_COLUMN = Pattern.compile("(?i)\\*\\s*(,|FROM\\b)|\\b(TABLE|NATURAL)\\b");

    public boolean holdsUpAnUpgradeOf(Stamp stamp) {
        return stamp.isOfEarlierRelease() && addedColumns().isEmpty();
    }

    /** Empty if the tables have changed in a way that new functions could not leave out. */
    Optional<List<Doomed>> addedColumns() {
        if (!Facts.areKept(session, names) || session.isTrue(names.scope().render("shard/changes#alter_the_mapping"))) {
            return Optional.empty();
        }
        List<Doomed> added = new Changes(session, names)
                .found().columns().stream()
                        .map(column -> new Doomed(column.relation(), column.now()))
                        .toList();
        return added.stream().anyMatch(this::couldBeRead) ? Optional.empty() : Optional.of(added);
    }

    /** The earlier functions have a plan's SQL as it was understood before the column came. */
    private boolean couldBeRead(Doomed column) {
        return Stream.of(old, next)
                .anyMatch(layout -> TAKES_EVERY_COLUMN
                                .matcher(Objects.toString(layout.record(), ""))
                                .find()
                        || SqlText.mentions(Facts.sqlOf(layout)).stream()
                                .anyMatch(mention -> mention.name().equals(column.column())));
    }
}
