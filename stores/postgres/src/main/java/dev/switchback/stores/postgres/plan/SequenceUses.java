package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.catalog.Declaration;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.SequenceBlock;
import dev.switchback.stores.postgres.model.SequenceState;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Whether a move's sequence changes hands where it stands, or jumps. Nothing in the database tells what the application does with
 * the numbers, so for each that jumps its owner must say that this is harmless.
 *
 * @param links how many the move has
 * @param states the sequence on each old shard
 */
record SequenceUses(int links, boolean ofAGroup, List<SequenceState> states) {
    private static final Set<Long> NO_LIMIT = Set.of((long) Short.MAX_VALUE, (long) Integer.MAX_VALUE, Long.MAX_VALUE);

    SequenceBlock chosenFor(SequenceBlock block) {
        return changesHands() ? block.changingHands() : block;
    }

    /** A dataset's declaration also asks for a block, since only that allows a canary. */
    private boolean changesHands() {
        return whyItJumps().isEmpty() && (ofAGroup || !isDeclared());
    }

    /** A limit of the sequence's own will do too, since its block stays below that. */
    void requireConsentToJump(Refusals refusals) {
        boolean isLimited = states.stream()
                .noneMatch(state -> NO_LIMIT.contains(state.options().max()));
        whyItJumps()
                .filter(_ -> !isLimited && !isDeclared())
                .ifPresent(why -> refusals.add(
                        Declaration.CODE,
                        "the values of " + name() + columns() + " jump in the new store, since " + why
                                + ". A number that is cut or formatted to a width could then repeat",
                        "on each old shard, run ALTER SEQUENCE " + name()
                                + " MAXVALUE with the highest number that works or, if any does, declare so: "
                                + declaring(states.getFirst())));
    }

    /** A group has none anyway. */
    Optional<Blocker> againstACanary() {
        return changesHands() && !ofAGroup
                ? Optional.of(Blocker.of(
                        Crossings.NO_CANARY,
                        "the values of " + name()
                                + " go on where they are, so only one store may draw them, and there can be no canary",
                        "cut over all at once, with no --percent, or, if they may jump, declare so before start: "
                                + declaring(states.getFirst())))
                : Optional.empty();
    }

    /** A column that only the new layout has is filled while the old store serves. */
    static void requireOneDrawer(
            List<SequenceBlock> blocks, List<SequenceState> inOld, List<SequenceState.Draw> inNew, Refusals refusals) {
        for (SequenceState state : inOld) {
            long columns = inNew.stream()
                    .filter(draw -> draw.sequence().equals(state.name()))
                    .map(SequenceState.Draw::label)
                    .distinct()
                    .count();
            if (columns > state.columns().size()
                    && blocks.stream().anyMatch(block -> block.name().equals(state.name()) && block.changesHands())) {
                refusals.add(
                        Declaration.CODE,
                        "the new layout draws from " + state.name() + " for a further column, so its values must jump",
                        "if any number works, declare so: " + declaring(state));
            }
        }
    }

    /** Nothing in the database tells for which tables the application calls a sequence. */
    static void requireStaying(Session session, String schema, Predicate<String> moves, Refusals refusals) {
        for (String sequence : session.texts(new SqlTemplate().render("plan/sequences#called"), schema)) {
            Declaration declaration = new Declaration("SEQUENCE " + sequence, "stays");
            if (!moves.test(sequence)
                    && !declaration.isIn(session.texts("SELECT obj_description(to_regclass(?), 'pg_class')", sequence)
                            .getFirst())) {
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

    private Optional<String> whyItJumps() {
        SequenceState first = states.getFirst();
        if (links > 1) {
            return Optional.of("several shards draw them");
        } else if (first.mayStay()) {
            return Optional.of("no moving column owns it, or something that may stay uses it");
        }
        return first.taken() > 0 ? Optional.of("they must pass those that an earlier move gave out") : Optional.empty();
    }

    private boolean isDeclared() {
        return states.stream().allMatch(state -> declaration(name()).isIn(state.comment()));
    }

    private static String declaring(SequenceState state) {
        return declaration(state.name()).statementAfter(state.comment());
    }

    private static Declaration declaration(String sequence) {
        return new Declaration("SEQUENCE " + sequence, "any value will do");
    }

    private String name() {
        return states.getFirst().name();
    }

    private String columns() {
        List<String> columns = states.getFirst().columns();
        return columns.isEmpty() ? "" : ", which fills " + String.join(" and ", columns) + ",";
    }
}
