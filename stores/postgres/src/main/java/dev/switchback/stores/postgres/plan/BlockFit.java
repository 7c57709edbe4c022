package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.SequenceBlock;
import dev.switchback.stores.postgres.model.SequenceState;
import dev.switchback.stores.postgres.model.SequenceState.Holder;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Whether a layout's partitions and checks take the values to which a move's sequences jump. A block is not fitted between
 * them unasked: that would cap the old store's sequence too, perhaps just above where it stands.
 *
 * @param session in a transaction
 */
record BlockFit(Session session, List<SequenceState> sequences, List<SequenceBlock> blocks) {
    private static final int ROWS_TRIED = 1_000;

    /** The label of a table's {@code partitions} is its name. */
    private record Check(
            String label,
            String table,
            String column,
            String type,
            String condition,
            List<String> others,
            boolean partitions,
            List<String> leaves) {}

    void require(Function<SequenceState, List<Holder>> holdersOf) {
        Refusals refusals = new Refusals();
        for (SequenceState sequence : sequences) {
            blocks.stream()
                    .filter(block -> block.name().equals(sequence.name()))
                    .forEach(block -> check(sequence, block, Json.text(holdersOf.apply(sequence)), refusals));
        }
        refusals.throwIfAny();
    }

    private void check(SequenceState sequence, SequenceBlock block, String holders, Refusals refusals) {
        String jump = "at cutover the values of " + block.name() + " jump to " + block.start() + ", which ";
        String lower = ", or run ALTER SEQUENCE " + block.name()
                + " MAXVALUE with the highest number that fits, on each old shard; the stores then share the room below it";
        // One that fails for the present value too is about something else.
        List<Check> rejecting =
                session
                        .records(Holder.template().render("plan/survey#checks_of_holders"), Check.class, holders)
                        .stream()
                        .filter(check -> !comesToReject(check, sequence.next(), sequence.next())
                                && block.firstValues().stream()
                                        .anyMatch(value -> comesToReject(check, sequence.next(), value)))
                        .toList();
        Stream.concat(
                        block.firstValues().stream()
                                .map(value -> Holder.template()
                                        .with("value", value)
                                        .render("plan/survey#without_a_partition"))
                                .flatMap(query -> session.texts(query, holders).stream()),
                        rejecting.stream().filter(Check::partitions).map(Check::label))
                .distinct()
                .forEach(table -> refusals.add(
                        "unsupported_sequence",
                        jump + "the partitions of " + table + " have no room for",
                        "add a partition for such values" + lower));
        rejecting.stream()
                .filter(check -> !check.partitions())
                .forEach(check ->
                        refusals.add("unsupported_sequence", jump + check.label() + " rejects", "widen it" + lower));
    }

    /** Its other columns are those of some rows of each partition, and of one that is all null. An error counts as a rejection. */
    private boolean comesToReject(Check check, long present, long value) {
        SqlTemplate template = new SqlTemplate()
                .with("table", check.table())
                .with("others", String.join(", ", check.others()))
                .with("column", check.column())
                .with("type", check.type())
                .with("condition", check.condition())
                .with("present", present)
                .with("value", value);
        List<String> parts = check.leaves().isEmpty() ? List.of(check.table()) : check.leaves();
        String samples = Sql.join(
                " UNION ALL ",
                parts,
                part -> template.with("part", part)
                        .with("most", Math.ceilDiv(ROWS_TRIED, parts.size()))
                        .render("plan/survey#some_rows"));
        String rows = check.others().isEmpty()
                ? "SELECT"
                : template.with("samples", samples).render("plan/survey#other_columns");
        session.execute("SAVEPOINT trying");
        try {
            return session.plainQuery(
                            template.with("rows", rows).render("plan/survey#comes_to_reject"), row -> row.getBoolean(1))
                    .getFirst();
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.REJECTED && e.kind() != StoreException.Kind.FAILED) {
                throw e;
            }
            session.execute("ROLLBACK TO trying");
            return true;
        }
    }
}
