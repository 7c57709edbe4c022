package dev.switchback.stores.postgres.move.stream;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.Seal;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.codegen.blueprint.CommitCode;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.jdbc.SharedCall;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Calls the functions of move_slots.sql. The place of a lost transaction is its slot, and that of a prepared one the server's run. */
public final class PostgresSeals implements Seals {
    private final DatasetShard datasetShard;
    private final int link;
    private final SqlTemplate template;
    private final String look;
    private final String lookAtEach;
    private final String fences;
    private final SharedCall<Integer, InFlight> looks;
    private final DirectListeners listeners;

    public PostgresSeals(DatasetShard datasetShard, int link, SharedCall<Integer, InFlight> looks) {
        this.looks = looks;
        this.datasetShard = datasetShard;
        this.link = link;
        template = CommitCode.addTo(datasetShard.names().template(), datasetShard.names());
        lookAtEach = template.with("unended", template.fill("unnest(?::integer[]) link, ${code}.unfinished(link)"))
                .render("move/move_slots#look");
        look = template.with("unended", template.fill("${code}.unended_in(?::integer[])"))
                .render("move/move_slots#look");
        listeners = new DirectListeners(datasetShard.server(), template);
        fences = template.with("listenersDue", listeners.dueSql()).render("move/move_slots#fences");
    }

    @Override
    public String pass() {
        try (Session session = session()) {
            return session.texts(template.fill("SELECT pass FROM ${move}.pass")).getFirst();
        }
    }

    @Override
    public InFlight look() {
        return looks.ask(InFlight.class, link, this::lookAt);
    }

    @Override
    public List<InFlight> lookAt(List<Integer> asked) {
        int[] links = asked.stream().mapToInt(Integer::intValue).distinct().toArray();
        try (Session session = session()) {
            Map<Integer, List<Unfinished>> transactions = unfinished(session, links);
            if (!transactions.isEmpty()) {
                datasetShard.server().noteWritesOnTheirWay();
            }
            // From before the cutover, since by the first write after it the pool may be full.
            if (session.isPooled() && session.isTrue(template.fill("SELECT built FROM ${move}.move"))) {
                datasetShard.server().keepFoothold();
            }
            Map<Integer, InFlight> found = session
                    .query(
                            fences,
                            row -> Map.entry(
                                    row.getInt("link"),
                                    inFlight(row, transactions.getOrDefault(row.getInt("link"), List.of()))),
                            (Object) links)
                    .stream()
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
            return asked.stream()
                    .map(each -> Objects.requireNonNull(found.get(each)))
                    .toList();
        }
    }

    /** The functions of 0.7 have to be asked about each link, and earlier ones know no seals. */
    private Map<Integer, List<Unfinished>> unfinished(Session session, int[] links) {
        Function<String, List<Map.Entry<Integer, Unfinished>>> ask =
                query -> session.query(query, row -> Map.entry(row.getInt("link"), unfinished(row)), (Object) links);
        List<Map.Entry<Integer, Unfinished>> found = Errors.unlessUndefined(
                true, () -> ask.apply(look), () -> Errors.unlessUndefined(true, () -> ask.apply(lookAtEach), List::of));
        return found.stream()
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
    }

    private static Unfinished unfinished(ResultSet row) throws SQLException {
        State state = State.valueOf(row.getString(3));
        return new Unfinished(
                new Seal(new Epoch(row.getLong(1)), row.getLong(2), List.of()),
                state,
                Duration.ofMillis(row.getLong(4)),
                row.getString(state == State.PREPARED ? 6 : 5));
    }

    private InFlight inFlight(ResultSet row, List<Unfinished> transactions) throws SQLException {
        Optional.ofNullable(row.getString(4)).ifPresent(listeners::end);
        OptionalInt heldUpBy = row.getObject(5) == null ? OptionalInt.empty() : OptionalInt.of(row.getInt(5));
        return new InFlight(new Epoch(row.getLong(1)), Parcels.epochs(row, 2), transactions, row.getLong(3), heldUpBy);
    }

    @Override
    public void finish(Unfinished prepared, boolean landed) {
        Seal seal = prepared.seal();
        try (Session session = session()) {
            // In this very session, since a restore may revive a transaction for which the answer no longer holds.
            session.begin("")
                    .query(
                            template.render("move/move_slots#preparer"),
                            PreparedTransaction::read,
                            link,
                            seal.run().value(),
                            seal.transaction(),
                            prepared.place())
                    .forEach(each -> each.finish(session, landed));
        }
    }

    @Override
    public void rollForward(Unfinished lost, Iterable<Parcel> records) {
        try (Session session = session()) {
            session.begin("");
            for (Parcel parcel : records) {
                call(session, "roll_forward(?, ?, ?, ?, " + Parcels.ARGUMENT + ")", lost, parcel)
                        .ifPresent(reason -> {
                            throw new StoreException(StoreException.Kind.REJECTED, "misfit", reason, null);
                        });
            }
            session.commit("");
        }
    }

    @Override
    public void release(Unfinished lost, boolean rolledForward) {
        try (Session session = session()) {
            call(session, "release_slot(?, ?, ?, ?, ?)", lost, rolledForward);
        }
    }

    @Override
    public void askForReadmit(Unfinished lost) {
        try (Session session = session()) {
            call(session, "ask_for_readmit(?, ?, ?, ?)", lost);
        }
    }

    private Optional<String> call(Session session, String function, Unfinished lost, Object... more) {
        List<Object> values = new ArrayList<>(
                List.of(link, lost.seal().run().value(), lost.seal().transaction(), Integer.valueOf(lost.place())));
        values.addAll(List.of(more));
        return session.query(
                        template.fill("SELECT ${code}." + function),
                        row -> Optional.ofNullable(row.getString(1)),
                        Parcels.parameters(values.toArray()))
                .getFirst();
    }

    /** Writers wait for an orphan's rows, and behind a pooler they could hold every session. */
    private Session session() {
        return datasetShard.server().awaitedCourier();
    }
}
