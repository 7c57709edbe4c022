package dev.switchback.stores.postgres.plan;

import dev.switchback.stores.postgres.catalog.Declaration;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.SequenceState;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** A move's sequences jump, and the others stay behind. Where the catalog does not prove that harmless, the owner must say so. */
record SequenceUses(Session session, Refusals refusals) {
    private static final Set<Long> NO_LIMIT = Set.of((long) Short.MAX_VALUE, (long) Integer.MAX_VALUE, Long.MAX_VALUE);

    /** Something that does more with a sequence's values than store them. The {@code holder} is its table, or itself. */
    private record Use(String holder, String label) {}

    /** Before the block is chosen, so a limit of the sequence's own will do too. */
    void requireRoom(String sequence, long max, Predicate<String> moves) {
        require(
                sequence,
                max,
                moves,
                "on each old shard, run ALTER SEQUENCE " + sequence + " MAXVALUE with the highest number that works");
    }

    void requireRoomInBlock(String sequence, long max, Predicate<String> hasChanged) {
        require(sequence, max, hasChanged, "undo that until contract");
    }

    private void require(String sequence, long max, Predicate<String> counts, String otherWay) {
        Declaration declaration = new Declaration("SEQUENCE " + sequence, "any value will do");
        if (!NO_LIMIT.contains(max) || isDeclared(sequence, declaration)) {
            return;
        }
        List<String> uses =
                session
                        .records(SequenceState.template().render("plan/sequences#computed"), Use.class, sequence)
                        .stream()
                        .filter(use -> counts.test(use.holder()))
                        .map(Use::label)
                        .toList();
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
