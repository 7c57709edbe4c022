package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.CodeSwapGate;
import dev.switchback.stores.postgres.jdbc.CommitMode;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.jdbc.ReplyLimit;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.jdbc.Unconfirmed;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls the functions of routed.sql and tick.sql. */
final class PostgresAuthority implements Authority {
    /** A router's page ends there too. */
    private static final int LIST_BYTES = 1 << 20;

    /** It leaves room for the rest of the agent's reply. */
    private static final int LARGEST_LISTED_BYTES = ReplyLimit.MOST_BYTES - (4 << 10);

    /** Other requests may be queueing behind the one that waits. */
    private static final Duration STANDBYS_WAIT = Duration.ofMillis(1_500);

    private final DatasetShard datasetShard;
    private final CommitMode ending;
    private final CodeSwapGate codeSwapGate;
    private final LoneCalls lone;
    private final String read;
    private final String list;
    private final String listWithOptions;
    private final String write;
    private final String serve;
    private final TickOutlook outlook = new TickOutlook();

    PostgresAuthority(DatasetShard datasetShard, CommitMode ending) {
        this.datasetShard = datasetShard;
        this.ending = ending;
        codeSwapGate = datasetShard.server().codeSwapGate(datasetShard.names());
        SqlTemplate template = datasetShard.names().template();
        lone = new LoneCalls(template);
        read = ReplyLimit.query(template.fill("${code}.read(?::text[], ?)"));
        list = ReplyLimit.query(template.fill("${code}.list(?::text[], ?, ?, ?)"));
        listWithOptions = ReplyLimit.query(template.fill("${code}.list(?::text[], ?, ?, ?, ?::integer, ?::integer)"));
        write = ReplyLimit.query(
                template.fill("${code}.write(?::text[], ?::text[], ?, ?::text[], ?::text[], ?::text[], ?, ?)"));
        serve = template.fill(
                "SELECT * FROM ${code}.serve(?::text[], ?::text[], ?, ?::text[], ?::text[], ?::text[], ?, ?)");
    }

    @Override
    public Answers read(List<Operation> gets) {
        try {
            return new ConditionalReads(datasetShard).around(gets, () -> readRecords(gets));
        } catch (StoreException e) {
            throw Errors.ofRecords(e);
        }
    }

    private Answers readRecords(List<Operation> gets) {
        if (gets.size() == 1 && lone.areInstalled()) {
            Optional<LoneCalls.Answer> answer = ReplyLimit.within(
                    datasetShard.server(),
                    ReplyLimit.USUAL_BYTES,
                    true,
                    allowed -> call(
                            () -> datasetShard.server().reading(gets),
                            session -> lone.read(session, gets.getFirst(), allowed)));
            if (answer.isPresent()) {
                return alone(answer.get());
            }
        }
        return separately(ReplyLimit.within(
                datasetShard.server(),
                ReplyLimit.USUAL_BYTES,
                gets.size() == 1,
                allowed ->
                        call(() -> datasetShard.server().reading(gets), read, allowed, keyParts(gets), epochs(gets))));
    }

    @Override
    public Answers list(ListRequest request) {
        return list(request, null);
    }

    @Override
    public Answers listOfLink(ListRequest request) {
        return list(request, request.shard());
    }

    private Answers list(ListRequest request, @Nullable Integer link) {
        String[] after =
                request.after() == null ? new String[0] : request.after().toArray(String[]::new);
        long[] epochs = request.epochs().stream().mapToLong(Epoch::value).toArray();
        return together(() -> ReplyLimit.within(
                datasetShard.server(),
                LIST_BYTES + ReplyLimit.USUAL_BYTES,
                true,
                allowed -> Errors.unlessUndefined(
                        true,
                        () -> call(
                                datasetShard.server()::foreground,
                                listWithOptions,
                                allowed,
                                after,
                                request.limit(),
                                epochs,
                                LIST_BYTES,
                                link,
                                LARGEST_LISTED_BYTES),
                        () -> call(
                                datasetShard.server()::foreground,
                                list,
                                allowed,
                                after,
                                request.limit(),
                                epochs,
                                LIST_BYTES))));
    }

    @Override
    public Answers write(List<Operation> writes, Duration rowWait) {
        // Those that queue behind a step come as groups, and would wait while the session planned one form and then the
        // other.
        if (writes.size() == 1 && lone.areInstalled() && !codeSwapGate.isShut()) {
            Optional<LoneCalls.Answer> answer = writing(
                    writes,
                    true,
                    allowed -> call(
                            datasetShard.server()::foreground,
                            session -> lone.write(session, ending, writes.getFirst(), rowWait, allowed)));
            if (answer.isPresent()) {
                return alone(answer.get());
            }
        }
        return serve(writes, List.of(), rowWait).orElseGet(() -> separately(callWrite(writes, false, rowWait)));
    }

    @Override
    public Optional<Answers> serve(List<Operation> writes, List<Operation> gets, Duration rowWait) {
        if (!takesReadsAlong()) {
            return Optional.empty();
        }
        List<Operation> all = Stream.concat(writes.stream(), gets.stream()).toList();
        List<ResultRow> rows = writing(
                writes,
                all.size() == 1,
                allowed -> Errors.unlessUndefined(
                        true,
                        () -> call(
                                datasetShard.server()::foreground,
                                serve,
                                texts(writes, each -> each.kind().name()),
                                keyParts(all),
                                epochs(all),
                                texts(writes, Operation::body),
                                texts(writes, each -> tags(each.ifMatch())),
                                texts(writes, each -> tags(each.ifNoneMatch())),
                                (int) rowWait.toMillis(),
                                allowed),
                        () -> {
                            outlook.noteEarlierRelease();
                            return List.of();
                        }));
        if (rows.isEmpty()) {
            outlook.noteDeclined();
            return Optional.empty();
        }
        outlook.noteRounds(ResultRow.roundsIn(rows), writes.size());
        List<ResultRow> replies = rows.subList(rows.size() - all.size(), rows.size());
        // A refusal waits for whatever the outbox holds of its record.
        boolean allApplied = replies.subList(0, writes.size()).stream().allMatch(ResultRow::isApplied);
        int keyWidth = writes.getFirst().key().size();
        return Optional.of(new Answers(
                separately(replies).replies(), null, allApplied ? HandedDocuments.ofGroup(rows, keyWidth) : Map.of()));
    }

    @Override
    public boolean takesReadsAlong() {
        return ending.equals(CommitMode.BY_ITSELF) && outlook.isServed();
    }

    @Override
    public boolean foldsWrites() {
        return takesReadsAlong() && outlook.isFolded();
    }

    @Override
    public Answers writeAtomically(List<Operation> writes, Duration rowWait) {
        return together(() -> callWrite(writes, true, rowWait));
    }

    private List<ResultRow> callWrite(List<Operation> writes, boolean atomic, Duration rowWait) {
        return writing(
                writes,
                atomic || writes.size() == 1,
                allowed -> call(
                        ending,
                        datasetShard.server()::foreground,
                        write,
                        allowed,
                        texts(writes, each -> each.kind().name()),
                        keyParts(writes),
                        epochs(writes),
                        texts(writes, Operation::body),
                        texts(writes, each -> tags(each.ifMatch())),
                        texts(writes, each -> tags(each.ifNoneMatch())),
                        atomic,
                        (int) rowWait.toMillis()));
    }

    /** {@code call} takes the bytes that its reply is allowed. */
    private <T> T writing(List<Operation> writes, boolean isOneRequest, LongFunction<T> call) {
        long expectedBytes = ReplyLimit.USUAL_BYTES;
        for (Operation each : writes) {
            expectedBytes += each.body() == null ? 0 : each.body().length();
        }
        try {
            return ReplyLimit.within(datasetShard.server(), expectedBytes, isOneRequest, call);
        } catch (StoreException e) {
            if (e.kind() == StoreException.Kind.LOST) {
                doubt(writes, e.getCause() instanceof SQLWarning);
            }
            throw Errors.ofRecords(Errors.ofWrite(e));
        }
    }

    private void doubt(List<Operation> writes, boolean committed) {
        datasetShard
                .server()
                .standbys()
                .doubt(writes.stream().map(Operation::key).toList());
        Runnable note =
                () -> Unconfirmed.note(datasetShard.server(), datasetShard.names(), keyParts(writes), committed);
        if (committed) {
            note.run();
        } else {
            // The server may be gone, and the reply need not wait to find that out.
            Thread.startVirtualThread(note);
        }
    }

    private List<ResultRow> call(Supplier<Session> sessions, String sql, @Nullable Object... parameters) {
        return call(CommitMode.BY_ITSELF, sessions, sql, parameters);
    }

    private List<ResultRow> call(
            CommitMode end, Supplier<Session> sessions, String sql, @Nullable Object... parameters) {
        List<ResultRow> rows = call(sessions, session -> {
            List<ResultRow> found = end.of(session, () -> session.query(sql, ResultRow::read, parameters));
            if (found.stream().anyMatch(ResultRow::isApplied)) {
                session.noteCommitWaited();
            }
            return found;
        });
        rows.sort(Comparator.comparingInt(ResultRow::number));
        return rows;
    }

    private <T> T call(Supplier<Session> sessions, Function<Session, T> work) {
        try {
            return callOnce(sessions, work);
        } catch (StoreException e) {
            if (e.code().equals(Unconfirmed.CODE)) {
                datasetShard
                        .server()
                        .standbys()
                        .notesOf(datasetShard.names())
                        .await(datasetShard.server(), datasetShard.names());
                return callOnce(sessions, work);
            }
            // A call that waited while the functions were replaced fails, having done nothing. The next one finds the
            // new ones.
            if (e.kind() == StoreException.Kind.FAILED || e.code().equals(Errors.CODE_REPLACED)) {
                return callOnce(sessions, work);
            }
            throw e;
        }
    }

    private <T> T callOnce(Supplier<Session> sessions, Function<Session, T> work) {
        Session session = sessions.get();
        T answer;
        try (session) {
            answer = codeSwapGate.call(() -> ending.answering(session, () -> work.apply(session)));
            session.awaitOtherMoves();
        } catch (StoreException e) {
            if (e.code().equals(Errors.OPERATION_REFUSED)) {
                awaitStandbys(session);
            }
            throw e;
        }
        awaitStandbys(session);
        return answer;
    }

    private void awaitStandbys(Session ended) {
        ended.seen()
                .ifPresent(seen -> datasetShard
                        .server()
                        .standbys()
                        .confirmedReads()
                        .await(datasetShard.server(), seen, STANDBYS_WAIT));
    }

    private Answers alone(LoneCalls.Answer answer) {
        DataReply reply = switch (answer.outcome()) {
            case "STALE" -> stale();
            case "NOT_FOUND", "PRECONDITION_FAILED", "EPOCH_OWED" -> refusal(answer.outcome(), "");
            default ->
                new DataReply.Served(List.of(new RecordResult(
                        RecordResult.Outcome.valueOf(answer.outcome()), null, answer.version(), answer.record())));
        };
        return new Answers(List.of(reply), answer.mirrored(), answer.documents());
    }

    private Answers separately(List<ResultRow> rows) {
        DataReply stale = rows.stream().anyMatch(row -> row.outcome().equals("STALE")) ? stale() : null;
        return new Answers(
                rows.stream()
                        .filter(ResultRow::isResult)
                        .map(row -> switch (row.outcome()) {
                            case "STALE" -> Objects.requireNonNull(stale);
                            case "NOT_FOUND", "PRECONDITION_FAILED", "EPOCH_OWED" -> refusal(row.outcome(), "");
                            default -> new DataReply.Served(List.of(row.result()));
                        })
                        .toList(),
                ResultRow.mirrored(rows));
    }

    private Answers together(Supplier<List<ResultRow>> call) {
        try {
            List<ResultRow> rows = call.get();
            return new Answers(
                    List.of(new DataReply.Served(rows.stream()
                            .filter(ResultRow::isResult)
                            .map(ResultRow::result)
                            .toList())),
                    ResultRow.mirrored(rows));
        } catch (StoreException e) {
            if (!e.code().equals(Errors.OPERATION_REFUSED)) {
                throw e;
            }
            List<String> words = List.of(e.getMessage().split(" ", -1));
            return new Answers(
                    List.of(
                            words.get(0).equals("STALE")
                                    ? stale()
                                    : refusal(
                                            words.get(0), " (operation " + words.get(1) + "), so nothing was applied")),
                    words.size() < 3 ? null : new Answers.Mirrored(Set.of()));
        }
    }

    private static DataReply refusal(String outcome, String which) {
        return switch (outcome) {
            case "NOT_FOUND" -> DataReply.failed(404, "not_found", "there is no record with this key" + which);
            case "EPOCH_OWED" ->
                DataReply.failed(
                        503,
                        "unavailable",
                        "If-Match waits for the new versions that follow a schema change, which in a move come with `switchback amend`"
                                + which);
            default ->
                DataReply.failed(
                        412, "precondition_failed", "the record's version does not meet the condition" + which);
        };
    }

    /** Never throws: the other writes of the group have committed, and their replies must say so. */
    private DataReply stale() {
        try (Session session = datasetShard.server().asking()) {
            return new DataReply.Stale(
                    session.records(datasetShard.names().template().render("shard/shard#routes"), Route.class));
        } catch (StoreException e) {
            return DataReply.failed(503, "stale_epoch", "the epoch is stale, and the shard's routes could not be read");
        }
    }

    private static String[] keyParts(List<Operation> operations) {
        return operations.stream().flatMap(each -> each.key().stream()).toArray(String[]::new);
    }

    private static long[] epochs(List<Operation> operations) {
        return operations.stream().mapToLong(each -> each.epoch().value()).toArray();
    }

    private static @Nullable String[] texts(List<Operation> operations, Function<Operation, @Nullable String> text) {
        return operations.stream().map(text).toArray(String[]::new);
    }

    /** A tag with a comma is no version of ours, and must not turn into two that are. */
    private static @Nullable String tags(@Nullable List<String> tags) {
        return tags == null ? null : Sql.join(",", tags, tag -> tag.replace(',', ' '));
    }
}
