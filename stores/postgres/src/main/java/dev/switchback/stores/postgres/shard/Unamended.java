package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.stores.postgres.catalog.Doomed;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.SqlText.Lexeme;
import dev.switchback.stores.postgres.catalog.UnseenColumns;
import dev.switchback.stores.postgres.codegen.Changes;
import dev.switchback.stores.postgres.codegen.Facts;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Stamp;
import dev.switchback.stores.postgres.sql.Names;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
    Optional<UnseenColumns> addedColumns() {
        Changes changes = new Changes(session, names);
        String altered = Facts.areKept(session, names) ? "alter_the_mapping" : "alter_the_sealed_mapping";
        if (!changes.areKnown() || session.isTrue(names.scope().render("shard/changes#" + altered))) {
            return Optional.empty();
        }
        List<Doomed> added = changes.found().columns().stream()
                .map(column -> new Doomed(column.relation(), column.now()))
                .toList();
        if (added.stream().anyMatch(this::isNamed)) {
            return Optional.empty();
        }
        return Optional.of(new UnseenColumns(
                added,
                Stream.of(old, next)
                        .filter(layout -> !added.isEmpty() && takesEveryColumn(layout))
                        .collect(Collectors.toMap(layout -> layout.id().value(), this::asUnderstood))));
    }

    /** The plan's SQL may be ambiguous by now. */
    private boolean isNamed(Doomed column) {
        return Stream.of(old, next)
                .flatMap(layout -> SqlText.mentions(Objects.toString(layout.record(), "")).stream())
                .anyMatch(mention -> mention.name().equals(column.column()));
    }

    private static boolean takesEveryColumn(Layout layout) {
        return TAKES_EVERY_COLUMN.matcher(Objects.toString(layout.record(), "")).find();
    }

    /** Each release's view of a layout ends with the layout's query in parentheses, and the server prints that with its columns named. */
    private String asUnderstood(Layout layout) {
        String view = session.texts(
                        names.scope().render("shard/changes#view_of_layout"),
                        layout.id().equals(old.id()) ? "old" : "new")
                .getFirst();
        List<Lexeme> lexemes = SqlText.statements(view).getFirst();
        int last = lexemes.stream().map(Lexeme::text).toList().lastIndexOf(")");
        int first = last;
        for (int depth = 1; depth > 0; ) {
            String lexeme = lexemes.get(--first).text();
            depth += lexeme.equals(")") ? 1 : lexeme.equals("(") ? -1 : 0;
        }
        return view.substring(lexemes.get(first).end(), lexemes.get(last).start());
    }
}
