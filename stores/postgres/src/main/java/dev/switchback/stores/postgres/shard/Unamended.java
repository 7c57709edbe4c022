package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.stores.postgres.catalog.AgreedTables;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.SqlText.Lexeme;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.TradedNames;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What has been done to a migration's tables that {@code amend} has yet to carry. An upgrade does not wait for that if its functions
 * can go on as the earlier ones do: as if the added columns were not there and the keys were as before, and with every change still to be seen.
 */
public record Unamended(Session session, Names names, Layout old, Layout next) {
    private static final Pattern TAKES_EVERY_COLUMN = Pattern.compile("(?i)\\*\\s*(,|FROM\\b)|\\b(TABLE|NATURAL)\\b");

    public boolean holdsUpAnUpgradeOf(CodeVersion stamp) {
        return stamp.isOfEarlierRelease() && !canBeLeftOut();
    }

    /**
     * Gives renamed columns their earlier names, which the plan and the user's functions still have, and a spare name to an added one
     * that could make the plan's SQL ambiguous. It returns the statements that must end the transaction, so that nobody else sees those.
     */
    String takeBackRenames(String lock) {
        if (!canBeLeftOut()) {
            return "";
        }
        List<Changes.Column> renamed =
                new ArrayList<>(session.records(render("renamed_columns"), Changes.Column.class));
        addedColumns().stream()
                .filter(this::isNamed)
                .forEach(added -> renamed.add(
                        new Changes.Column(added.table(), "switchback hides " + renamed.size(), added.column())));
        if (renamed.isEmpty()) {
            return "";
        }
        session.execute(lock + renaming(renamed, Changes.Column::now, Changes.Column::was));
        return renaming(renamed, Changes.Column::was, Changes.Column::now);
    }

    /** By way of spare names, since two columns may have swapped theirs. */
    static String renaming(
            List<Changes.Column> columns,
            Function<Changes.Column, @Nullable String> from,
            Function<Changes.Column, @Nullable String> to) {
        Function<Changes.Column, @Nullable String> spare = column -> "switchback renames " + columns.indexOf(column);
        return "\n" + Sql.lines(columns, column -> rename(column.relation(), from.apply(column), spare.apply(column)))
                + "\n" + Sql.lines(columns, column -> rename(column.relation(), spare.apply(column), to.apply(column)));
    }

    private static String rename(String table, @Nullable String from, @Nullable String to) {
        return "ALTER TABLE %s RENAME %s TO %s;"
                .formatted(
                        table,
                        Sql.identifier(Objects.requireNonNull(from)),
                        Sql.identifier(Objects.requireNonNull(to)));
    }

    /** Empty if the tables have changed in a way that new functions could not leave out. */
    Optional<AgreedTables> agreedTables(ServedTables served) {
        if (!canBeLeftOut()) {
            return Optional.empty();
        }
        List<DropTarget> added = addedColumns();
        List<String> changed = Facts.areKept(session, names) ? session.texts(render("with_changed_traits")) : List.of();
        return Optional.of(new AgreedTables(
                served.differing(table -> changed.contains(table.name()) ? withAgreedColumns(table) : table),
                added,
                Stream.of(old, next)
                        .filter(layout -> !added.isEmpty() && takesEveryColumn(layout))
                        .collect(Collectors.toMap(layout -> layout.id().value(), this::asUnderstood)),
                TradedNames.NONE));
    }

    private boolean canBeLeftOut() {
        return new Changes(session, names).areKnown() && !session.isTrue(render("alter_the_mapping"));
    }

    private List<DropTarget> addedColumns() {
        return new Changes(session, names)
                .found().columns().stream()
                        .filter(column -> column.was() == null)
                        .map(column -> new DropTarget(column.relation(), column.now()))
                        .toList();
    }

    private Table withAgreedColumns(Table present) {
        return Json.read(
                session.texts(render("table_as_agreed"), Json.text(present)).getFirst(), Table.class);
    }

    private String render(String section) {
        SqlTemplate base = names.template();
        SqlTemplate template = base.with(
                "notedColumns",
                base.render("shard/changes#" + (Facts.areKept(session, names) ? "agreed_columns" : "sealed_columns")));
        return template.with("renamed", template.render("shard/changes#renamed_columns"))
                .render("shard/changes#" + section);
    }

    private boolean isNamed(DropTarget column) {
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
                        names.template()
                                .with("pins", DeferredDrops.pinsIn(names.code()))
                                .render("shard/changes#view_of_layout"),
                        layout.id().equals(old.id())
                                        != Installed.require(session, names).swapped()
                                ? "old"
                                : "new")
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
