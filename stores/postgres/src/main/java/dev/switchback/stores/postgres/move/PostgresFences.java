package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.codegen.capture.AttachedPartitions;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.move.JointSteps.Part;
import dev.switchback.stores.postgres.move.copy.PostgresLoads;
import dev.switchback.stores.postgres.move.schema.LateKeys;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.LateRules;
import dev.switchback.stores.postgres.shard.OwedValues;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls the functions of move_fences.sql and the statements of move_suspension.sql, on the sessions that traffic keeps warm, since clients wait for each step. */
public final class PostgresFences implements Fences {
    /** How long the other store's half of a step may take, beyond its wait for a lock. A silent agent's hold then lapses. */
    private static final int LONGEST_HALF_MILLIS = 3_000;

    /** More for each link that shares a hold, since their old shards may share processors. */
    private static final int MILLIS_FOR_A_LINK = 100;

    /** Under a hold only our own calls can be in the way, and the other store's half has been taken. */
    private static final int HELD_PATIENCE_MILLIS = 2_000;

    /** The old store keeps its structures through a detach, so only the new one's must be this very layout's. */
    private static final String IS_THIS_LAYOUT = "is_old OR layout = ?";

    private final PostgresSide side;
    private final JointSteps steps;
    private final DatasetShard datasetShard;
    private final Move move;
    private final int link;
    private final SqlTemplate template;
    private final String standing;
    private final String mirrorEpochs;
    private final @Nullable Session holding;
    private final @Nullable SharedHold sharedHold;

    PostgresFences(PostgresSide side) {
        this(side, null, null);
    }

    private PostgresFences(PostgresSide side, @Nullable Session holding, @Nullable SharedHold sharedHold) {
        this.holding = holding;
        this.sharedHold = sharedHold;
        this.side = side;
        this.steps = side.calls().steps;
        this.datasetShard = side.datasetShard();
        this.move = side.move();
        this.link = side.link();
        this.template = datasetShard.names().template().with("link", link);
        this.standing = template.with("link", "?").render("move/move_fences#standing");
        this.mirrorEpochs = template.render("move/move_fences#mirror_epochs");
    }

    @Override
    public Notice announce() {
        return steps.expect(link);
    }

    @Override
    public Hold hold(LockAttempt attempt) {
        Session session = beginHold(attempt, LONGEST_HALF_MILLIS);
        return new Hold(new PostgresFences(side, session, null), session::close);
    }

    @Override
    public Hold holdForContract(LockAttempt attempt) {
        Part own = new Part(link, List.of(), attempt);
        SharedHold shared = steps.holds.join(link, own, parts -> {
            int halfMillis =
                    Math.min(LONGEST_HALF_MILLIS + (parts.size() - 1) * MILLIS_FOR_A_LINK, 2 * LONGEST_HALF_MILLIS);
            return new SharedHold(beginHold(Part.mostPatient(parts), halfMillis), parts, steps.patience);
        });
        return new Hold(new PostgresFences(side, null, shared), () -> shared.leave(own));
    }

    private Session beginHold(LockAttempt attempt, int halfMillis) {
        Session session = datasetShard.server().foreground();
        try {
            session.begin("")
                    .execute(template.with("waitMs", millis(attempt))
                            .with("idleMs", millis(attempt) + halfMillis)
                            .render("move/move_fences#hold"));
            return session;
        } catch (StoreException e) {
            session.close();
            throw withHolders(e);
        }
    }

    @Override
    public Optional<Standing> read() {
        try (Session session = datasetShard.server().foreground()) {
            if (!session.hasSchema(datasetShard.names().move())) {
                return Optional.empty();
            }
            // As Moving.isOfAnEarlierMoveThan, in the same round trip, since a stale request waits for this.
            return read(
                    session,
                    "layout = ? OR is_old AND (layout > ? OR structures = ?)",
                    layout(),
                    layout(),
                    move.design().structures());
        }
    }

    @Override
    public List<Epoch> mirrorEpochs() {
        try (Session session = datasetShard.server().foreground()) {
            return session.query(mirrorEpochs, row -> Parcels.epochs(row, 1), link)
                    .getFirst();
        }
    }

    @Override
    public Standing beginReadmit(Epoch epoch, String boot, LockAttempt attempt) {
        noteEarlierServing();
        return step("begin_readmit(?, ?, ?, ?)", millis(attempt), link, epoch.value(), boot);
    }

    @Override
    public Standing endReadmit(Epoch epoch, Standing other) {
        return step(
                "end_readmit(?, ?, ?::bigint[], ?::bigint[])",
                link,
                epoch.value(),
                other.peerSequences(),
                other.sequences());
    }

    @Override
    public Standing attach(Epoch epoch, LockAttempt attempt) {
        return step("attach(?, ?, ?)", millis(attempt), link, epoch.value());
    }

    @Override
    public Standing close(List<Epoch> epochs, LockAttempt attempt) {
        try (Session session = datasetShard.server().brief()) {
            AttachedPartitions.requireNoneAwaited(session, datasetShard.names());
        }
        if (!move.isOld()) {
            new OwedValues(datasetShard).sendAll(link, side.ending());
        }
        noteEarlierServing();
        return jointly(
                steps.closes,
                new Part(link, epochs, attempt),
                "close_links(?, ?)",
                () -> step("close(?, ?, ?)", millis(attempt), link, values(epochs)));
    }

    private void noteEarlierServing() {
        if (!move.isOld() && move.transplant().isOfAnEarlierRelease()) {
            new PostgresLoads(datasetShard, link).noteServing();
        }
    }

    @Override
    public Standing open(List<Epoch> epochs, Occasion occasion, LockAttempt attempt) {
        Supplier<Standing> alone =
                () -> step("open(?, ?, ?, ?)", millis(attempt), link, values(epochs), occasion.name());
        return occasion == Occasion.HANDOFF
                ? jointly(steps.openings, new Part(link, epochs, attempt), "open_links(?, ?, 'HANDOFF')", alone)
                : alone.get();
    }

    @Override
    public Standing detach(Epoch epoch, String boot, LockAttempt attempt) {
        return step("detach(?, ?, ?, ?)", millis(attempt), link, epoch.value(), boot);
    }

    @Override
    public Standing beginSuspension(Epoch epoch, String boot) {
        return step(at(epoch).with("boot", Sql.literal(boot)), "begin");
    }

    @Override
    public Standing suspend(Epoch epoch, String boot, List<Integer> links, LockAttempt attempt) {
        SqlTemplate values = at(epoch).with("boot", Sql.literal(boot)).with("waitMs", millis(attempt));
        step(values, "vouch");
        return step(values.with("links", Sql.list(links, String::valueOf)), "suspend");
    }

    @Override
    public Standing resume(Epoch epoch, LockAttempt attempt) {
        return step(at(epoch).with("waitMs", millis(attempt)), "resume");
    }

    @Override
    public boolean admitsEarlierAgents() {
        try (Session session = datasetShard.server().brief()) {
            return CodeVersion.read(session, datasetShard.names()).isOfEarlierRelease();
        }
    }

    @Override
    public Standing forgetVerdict(Epoch epoch) {
        return step(at(epoch), "forget_verdict");
    }

    @Override
    public void learnSequences(Standing otherLink) {
        step("note_sequences(?, ?::bigint[])", link, otherLink.peerSequences());
    }

    @Override
    public void giveKeys(LockAttempt attempt) {
        LateKeys keys = new LateKeys(datasetShard);
        keys.learnOrderOf(side.peer());
        keys.give(attempt);
    }

    @Override
    public void finishKeys(LockAttempt attempt) {
        new LateKeys(datasetShard).finish(attempt);
    }

    @Override
    public void dropIdleKeys() {
        new LateKeys(datasetShard).dropIfIdle();
    }

    @Override
    public void takeOverRules(LockAttempt attempt) {
        LateRules rules = new LateRules(datasetShard, move);
        if (holding != null) {
            rules.add(holding, attempt);
            return;
        }
        if (sharedHold != null) {
            sharedHold.prepare(session -> rules.add(session, attempt));
            return;
        }
        try (Session session = datasetShard.server().foreground()) {
            rules.add(session.begin(""), attempt);
            session.commit("");
        }
    }

    @Override
    public Standing contract(Epoch epoch, LockAttempt attempt) {
        if (sharedHold == null) {
            return step("contract(?, ?, ?)", millis(attempt), link, epoch.value());
        }
        Part own = new Part(link, Collections.nCopies(datasetShard.slicing().bucketsPerShard(), epoch), attempt);
        try {
            return sharedHold.commit(own, this::contractAll);
        } catch (StoreException e) {
            throw withHolders(e);
        }
    }

    private Map<Integer, Standing> contractAll(Session held, List<Part> parts) {
        String code = datasetShard.names().code();
        if (held.isTrue("SELECT to_regproc(?) IS NOT NULL", code + ".contract_links")) {
            held.texts("SELECT " + code + ".contract_links(?, ?)", HELD_PATIENCE_MILLIS, Part.epochsBySlice(parts));
        } else {
            // An earlier release's functions.
            parts.forEach(part -> held.texts(
                    "SELECT " + code + ".contract(?, ?, ?)",
                    HELD_PATIENCE_MILLIS,
                    part.link(),
                    part.epochs().getFirst().value()));
        }
        held.commit("");
        return readAll(held, Part.links(parts));
    }

    private Standing jointly(
            Gathering<Part, Map<Integer, Standing>> gathering, Part own, String call, Supplier<Standing> alone) {
        if (holding != null) {
            return alone.get();
        }
        Map<Integer, Standing> after = gathering.join(
                link, own, parts -> parts.size() == 1 ? Map.of(link, alone.get()) : stepOfAll(parts, call));
        return Objects.requireNonNullElseGet(after.get(link), alone);
    }

    /** A refusal may be for one link's sake, or come from an earlier release's functions. Each link then tries by itself. */
    private Map<Integer, Standing> stepOfAll(List<Part> parts, String call) {
        try (Session session = datasetShard.server().foreground()) {
            session.texts(
                    "SELECT " + datasetShard.names().code() + "." + call,
                    millis(Part.mostPatient(parts)),
                    Part.epochsBySlice(parts));
            return readAll(session, Part.links(parts));
        } catch (StoreException e) {
            return switch (e.kind()) {
                case CONTENDED, UNREACHABLE, LOST -> throw withHolders(e);
                case NOT_READY, REJECTED, FAILED -> Map.of();
            };
        }
    }

    private Map<Integer, Standing> readAll(Session session, List<Integer> links) {
        List<Standing> found = session.records(
                template.with("link", "ANY (?)").render("move/move_fences#standing") + whereMove(IS_THIS_LAYOUT)
                        + " ORDER BY l.link",
                Standing.class,
                links.stream().mapToInt(Integer::intValue).toArray(),
                layout());
        if (found.size() < links.size()) {
            throw ofAnotherMove();
        }
        return IntStream.range(0, links.size()).boxed().collect(Collectors.toMap(links::get, found::get));
    }

    private static StoreException ofAnotherMove() {
        return StoreException.notReady("the store holds another move's layout");
    }

    private SqlTemplate at(Epoch epoch) {
        return template.with("epoch", epoch.value());
    }

    private Standing step(SqlTemplate values, String ofSuspension) {
        return step(session -> session.execute(values.render("move/move_suspension#" + ofSuspension)));
    }

    private Standing step(String call, Object... parameters) {
        return step(session -> session.texts("SELECT " + datasetShard.names().code() + "." + call, parameters));
    }

    private Standing step(Consumer<Session> change) {
        try (Session session = holding == null ? datasetShard.server().foreground() : holding) {
            change.accept(session);
            if (holding != null) {
                session.commit("");
            }
            return read(session, IS_THIS_LAYOUT, layout()).orElseThrow(PostgresFences::ofAnotherMove);
        } catch (StoreException e) {
            throw withHolders(e);
        }
    }

    private StoreException withHolders(StoreException failure) {
        return failure.kind() == StoreException.Kind.CONTENDED
                ? failure.heldUpBy(datasetShard.holders(List.of(), DatasetShard.LockMode.WRITERS))
                : failure;
    }

    private Optional<Standing> read(Session session, String isThisMove, Object... parameters) {
        return session
                .records(
                        standing + whereMove(isThisMove),
                        Standing.class,
                        Stream.concat(Stream.of(link), Stream.of(parameters)).toArray())
                .stream()
                .findFirst();
    }

    private String whereMove(String condition) {
        return " AND (SELECT " + condition + " FROM " + datasetShard.names().move() + ".move)";
    }

    private long layout() {
        return move.layout().id().value();
    }

    private int millis(LockAttempt attempt) {
        return holding != null
                ? HELD_PATIENCE_MILLIS
                : Math.toIntExact(attempt.patience().toMillis());
    }

    private static long[] values(List<Epoch> epochs) {
        return epochs.stream().mapToLong(Epoch::value).toArray();
    }
}
