package dev.switchback.stores.postgres.model;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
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
public record BlockFit(Session session) {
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

    /** What rejects a value, in the words of a refusal. */
    public record Obstacle(String what, String remedy) {}

    public void require(
            List<SequenceState> sequences,
            List<SequenceBlock> blocks,
            Function<SequenceState, List<Holder>> holdersOf) {
        Refusals refusals = new Refusals();
        for (SequenceState sequence : sequences) {
            blocks.stream()
                    .filter(block -> block.name().equals(sequence.name()) && !block.changesHands())
                    .forEach(block -> obstacles(holdersOf.apply(sequence), sequence.next(), block.firstValues())
                            .forEach(obstacle -> refuse(block, obstacle, refusals)));
        }
        refusals.throwIfAny();
    }

    private static void refuse(SequenceBlock block, Obstacle obstacle, Refusals refusals) {
        refusals.add(
                "unsupported_sequence",
                "at cutover the values of " + block.name() + " jump to " + block.start() + ", which " + obstacle.what(),
                obstacle.remedy() + ", or run ALTER SEQUENCE " + block.name()
                        + " MAXVALUE with the highest number that fits, on each old shard; the stores then share the room below it");
    }

    public List<Obstacle> obstacles(List<Holder> columns, long present, List<Long> values) {
        String holders = Json.text(columns);
        // One that fails for the present value too is about something else.
        List<Check> rejecting =
                session
                        .records(Holder.template().render("plan/survey#checks_of_holders"), Check.class, holders)
                        .stream()
                        .filter(check -> !comesToReject(check, present, present)
                                && values.stream().anyMatch(value -> comesToReject(check, present, value)))
                        .toList();
        Stream<String> withNoRoom = Stream.concat(
                values.stream()
                        .map(value -> Holder.template().with("value", value).render("plan/survey#without_a_partition"))
                        .flatMap(query -> session.texts(query, holders).stream()),
                rejecting.stream().filter(Check::partitions).map(Check::label));
        return Stream.concat(
                        withNoRoom
                                .distinct()
                                .map(table -> new Obstacle(
                                        "the partitions of " + table + " have no room for",
                                        "add a partition for such values")),
                        rejecting.stream()
                                .filter(check -> !check.partitions())
                                .map(check -> new Obstacle(check.label() + " rejects", "widen it")))
                .toList();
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
