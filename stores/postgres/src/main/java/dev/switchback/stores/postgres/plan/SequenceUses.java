package dev.switchback.stores.postgres.plan;

import dev.switchback.stores.postgres.catalog.Declaration;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.SequenceBlock;
import dev.switchback.stores.postgres.model.SequenceState;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A move's sequences jump, and the others stay behind. Where the catalog does not prove that harmless, the owner must say so. */
record SequenceUses(Session session, Refusals refusals) {
    private static final Set<Long> NO_LIMIT = Set.of((long) Short.MAX_VALUE, (long) Integer.MAX_VALUE, Long.MAX_VALUE);

    /**
     * Something that does more with a sequence's values than store them. The {@code holder} is its table, or itself.
     *
     * @param isReader it reads them from a column, and so meets the new store's values also if it stays
     */
    private record Use(String holder, String label, boolean isReader) {}

    /** Code that has no room for numbers from {@code tooWide} up. */
    private record Width(String label, long tooWide) {}

    /** Before the block is chosen, so a limit of the sequence's own will do too. */
    void requireRoom(String sequence, long max, Predicate<String> moves) {
        require(sequence, max, () -> computed(sequence, use -> moves.test(use.holder())), limiting(sequence));
    }

    /** In the old store, where the values also reach what stays. */
    void requireRoomEverywhere(List<SequenceState> states, Predicate<String> moves) {
        List<Width> widths = states.isEmpty()
                ? List.of()
                : session.records(new SqlTemplate().render("plan/sequences#fixed_widths"), Width.class);
        states.forEach(state -> require(
                state.name(),
                state.options().max(),
                () -> Stream.concat(
                        computed(state.name(), use -> use.isReader() || moves.test(use.holder())),
                        outgrownByTheBlock(state, widths)),
                limiting(state.name())));
    }

    void requireRoomInBlock(String sequence, long max, Predicate<String> hasChanged) {
        require(
                sequence,
                max,
                () -> computed(sequence, use -> hasChanged.test(use.holder())),
                "undo that until contract");
    }

    private static String limiting(String sequence) {
        return "on each old shard, run ALTER SEQUENCE " + sequence + " MAXVALUE with the highest number that works";
    }

    /** Code that is known to work on some sequence's values is left to that sequence's own uses. */
    private Stream<String> outgrownByTheBlock(SequenceState state, List<Width> widths) {
        List<String> cuts = new ArrayList<>(widths.stream()
                .filter(width -> width.tooWide() > state.next() && width.tooWide() <= SequenceBlock.latestStart(state))
                .map(Width::label)
                .distinct()
                .toList());
        if (cuts.isEmpty()) {
            return Stream.empty();
        }
        List<String> own = computed(state.name(), _ -> true).toList();
        Iterator<String> others =
                session.texts(new SqlTemplate().render("plan/sequences#all")).iterator();
        while (!own.containsAll(cuts) && others.hasNext()) {
            computed(others.next(), _ -> true).filter(use -> !own.contains(use)).forEach(cuts::remove);
        }
        return cuts.stream();
    }

    private Stream<String> computed(String sequence, Predicate<Use> counts) {
        // Compiling the query would take twenty times as long as running it.
        session.execute("SET LOCAL jit = off");
        return session.records(SequenceState.template().render("plan/sequences#computed"), Use.class, sequence).stream()
                .filter(counts)
                .map(Use::label);
    }

    private void require(String sequence, long max, Supplier<Stream<String>> found, String otherWay) {
        Declaration declaration = new Declaration("SEQUENCE " + sequence, "any value will do");
        if (!NO_LIMIT.contains(max) || isDeclared(sequence, declaration)) {
            return;
        }
        List<String> uses = found.get().distinct().toList();
        if (!uses.isEmpty()) {
            refusals.add(
                    Declaration.CODE,
                    "the values of " + sequence + " jump in the new store, and " + String.join(", ", uses)
                            + " may format or fold them, so that numbers repeat or fail",
                    otherWay + " or, if any number works, declare so: " + declaration.statement());
        }
    }

    /** Nothing in the database tells for which tables the application calls a sequence. */
    void requireStaying(String schema, Predicate<String> moves) {
        for (String sequence : session.texts(new SqlTemplate().render("plan/sequences#called"), schema)) {
            Declaration declaration = new Declaration("SEQUENCE " + sequence, "stays");
            if (!moves.test(sequence) && !isDeclared(sequence, declaration)) {
                refusals.add(
                        Declaration.CODE,
                        "no table uses the sequence " + sequence
                                + ", so it would stay. If the application calls it for these tables, that fails after cutover",
                        "have it move, with ALTER SEQUENCE " + sequence
                                + " OWNED BY the column that it fills, or declare on each old shard: "
                                + declaration.statement());
            }
        }
    }

    private boolean isDeclared(String sequence, Declaration declaration) {
        return declaration.isIn(session.texts("SELECT obj_description(to_regclass(?), 'pg_class')", sequence)
                .getFirst());
    }
}
