package dev.switchback.agent.traffic;

import dev.switchback.agent.throttle.WriteLatency;
import dev.switchback.agent.worker.ShadowReads;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.StoreException;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The routed reads and writes of one shard, or of one end of a link. */
public final class Traffic {
    private static final int WRITE_LANES = 3;
    private static final int READ_LANES = 2;
    /**
     * For all of a server's links together. Each further group would be smaller and need a session of its own, which is cold, so a
     * server that had fallen behind would be given more work for the same requests.
     */
    private static final int GROUPS_IN_A_SERVER = 12;

    private static final int LONGEST_PAUSE_MILLIS = 50;

    /** A call costs the store far more than a record in it, and in a move a write waits for the other store anyway. */
    private static final Duration HEAD_START_IN_A_MOVE = Duration.ofMillis(3);

    /** A group gives up on a locked record quickly, and that record's write then waits apart from the others. */
    private static final Duration GROUP_ROW_WAIT = Duration.ofMillis(50);

    /** Shorter than a plain SQL writer of the new tables waits, so that in a deadlock it is we who yield. */
    private static final Duration LONE_ROW_WAIT = Duration.ofMillis(200);

    /** The server builds a whole group's records before it finds them too large, so that must not happen often. */
    private static final Duration READ_APART_FOR = Duration.ofSeconds(20);

    /** The store decides each time whether writes may share a commit. A no costs a call, and a line in its log. */
    private static final Duration WRITE_SINGLY_FOR = Duration.ofMinutes(1);

    private final Authority authority;
    private final Slicing slicing;
    private final int shard;
    private final Admission admission;
    private final Counter staleRejections;
    private final LateReads lateReads;
    private final Lanes writes;
    private final Lanes reads;
    private final Semaphore waitingApart = new Semaphore(4, true);
    private final Semaphore readingApart = new Semaphore(4, true);
    private final Semaphore lists = new Semaphore(2, true);
    private final WriteLatency latency;
    private final ShadowReads shadowReads;
    private final Confirmer confirmer;
    private volatile @Nullable Blocker refusedWrites;
    private volatile long readApartUntilNanos = System.nanoTime();

    /** What it has from its agent, and shares with the other end of a link. */
    public record Shared(
            Executor threads,
            Tick tick,
            LateReads lateReads,
            Admission admission,
            Counter staleRejections,
            WriteLatency latency,
            ShadowReads shadowReads) {}

    public Traffic(Authority authority, Confirmer confirmer, Slicing slicing, int shard, Shared shared) {
        this(authority, confirmer, slicing, shard, shared, 1, () -> 0);
    }

    /** @param furtherLanes how many more groups of writes than usual may be in the store */
    public Traffic(
            Authority authority,
            Confirmer confirmer,
            Slicing slicing,
            int shard,
            Shared shared,
            int linksOfServer,
            IntSupplier furtherLanes) {
        this.authority = authority;
        this.confirmer = confirmer;
        this.slicing = slicing;
        this.shard = shard;
        this.admission = shared.admission();
        this.staleRejections = shared.staleRejections();
        this.latency = shared.latency();
        this.shadowReads = shared.shadowReads();
        Duration headStart = slicing.target() == null ? Gathering.USUAL : HEAD_START_IN_A_MOVE;
        int groups = Math.ceilDiv(GROUPS_IN_A_SERVER, linksOfServer);
        this.lateReads = shared.lateReads();
        // In a move a write waits for the other store anyway.
        Tick tick = slicing.target() == null ? shared.tick() : Tick.NONE;
        this.writes = new Lanes(
                () -> WRITE_LANES + furtherLanes.getAsInt(),
                authority::foldsWrites,
                groups,
                headStart,
                tick,
                shared.threads(),
                this::write);
        this.reads = new Lanes(() -> READ_LANES, groups, headStart, shared.threads(), this::read);
    }

    public CompletableFuture<DataReply> submit(List<Operation> operations) {
        Pending pending = Pending.of(operations);
        boolean read = !pending.isWrite();
        boolean valid = !operations.isEmpty();
        for (Operation operation : operations) {
            valid &= slicing.sliceOf(operation.key()).shard() == shard
                    && (operation.kind() != Operation.Kind.GET || !pending.isBatch());
        }
        if (!valid) {
            throw new ProblemException(
                    400, "bad_request", "a request is one read, or some writes, of this shard's records");
        }
        if (read) {
            shadowReads.noteRead(operations.getFirst().key());
        }
        Optional<DataReply> refusal = read ? Optional.empty() : confirmer.refusalOfWrites();
        if (refusal.isPresent()) {
            return CompletableFuture.completedFuture(refusal.get());
        }
        return admission.admit(pending.bytes(), () -> {
            if (!read) {
                writes.submit(pending);
            } else if (mayGoAlong(operations.getFirst())) {
                writes.submit(pending);
                lateReads.watch(pending, this::sendApart);
            } else {
                reads.submit(pending);
            }
            return pending.reply();
        });
    }

    public CompletableFuture<DataReply> list(ListRequest request) {
        Pending pending = Pending.of(List.of());
        return admission.admit(0, () -> {
            onceInTurn(lists, pending, () -> new Pages(authority, confirmer, slicing, shard).page(request));
            return pending.reply();
        });
    }

    /** Present from a write that the server itself refused, as with a full disk, until it takes one. */
    public Optional<Blocker> refusedWrites() {
        return Optional.ofNullable(refusedWrites);
    }

    public void expire() {
        writes.expire();
        reads.expire();
    }

    public void retire() {
        writes.dismissAll();
        reads.dismissAll();
    }

    /** A read that goes along with the writes costs no call of its own. */
    private boolean mayGoAlong(Operation get) {
        return slicing.target() == null
                && get.ifMatch() == null
                && get.ifNoneMatch() == null
                && !areReadsLarge()
                && authority.takesReadsAlong()
                && writes.isFlowing();
    }

    private boolean areReadsLarge() {
        return System.nanoTime() - readApartUntilNanos < 0;
    }

    /** For a read that was to go along with writes, unless it has had its reply, or is on its way by itself. */
    private void sendApart(Pending read) {
        try {
            if (read.release()) {
                reads.submit(read);
            }
        } catch (RejectedExecutionException stopping) {
            read.answer(DataReply.failed(503, "shard_busy", "the agent is stopping"));
        }
    }

    private void read(List<Pending> group) {
        if (group.size() > 1 && areReadsLarge()) {
            group.forEach(this::readApart);
            return;
        }
        try {
            answer(group, confirmer.confirm(group, authority.read(operationsOf(group))));
        } catch (StoreException e) {
            if (FailedCalls.isTooLarge(e) && group.size() > 1) {
                readApartUntilNanos = System.nanoTime() + READ_APART_FOR.toNanos();
                group.forEach(this::readApart);
            } else if (e.kind() == StoreException.Kind.REJECTED && group.size() > 1) {
                read(group.subList(0, group.size() / 2));
                read(group.subList(group.size() / 2, group.size()));
            } else {
                group.forEach(pending -> pending.answer(FailedCalls.ofRead(e)));
            }
        }
    }

    private void write(List<Pending> requests) {
        List<Pending> group = new ArrayList<>(requests.size());
        List<Pending> along = new ArrayList<>();
        for (Pending pending : requests) {
            if (pending.isWrite()) {
                group.add(pending);
            } else if (!pending.released().isDone()) {
                along.add(pending);
            }
        }
        if (group.isEmpty()) {
            along.removeIf(read -> !read.release());
            if (!along.isEmpty()) {
                read(along);
            }
            return;
        }
        // A record's writes stay together, or they would wait for each other's locks, and each pay for a commit.
        List<Pending> left = tryToWrite(group, along, GROUP_ROW_WAIT);
        left.stream()
                .collect(Collectors.groupingBy(Pending::keys, LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(this::writeApart);
    }

    /** Answers what it can, and gives the writes that met a lock, which have not been applied. */
    private List<Pending> tryToWrite(List<Pending> group, List<Pending> along, Duration rowWait) {
        try {
            List<CompletableFuture<DataReply>> replies = send(group, along, rowWait);
            refusedWrites = null;
            // A wait for a locked record says nothing of how much background work the shard can bear.
            if (rowWait.equals(GROUP_ROW_WAIT)) {
                for (Pending pending : group) {
                    var _ = pending.reply().thenRun(() -> latency.record(System.nanoTime() - pending.arrivedNanos()));
                }
            }
            answer(group, replies);
            return List.of();
        } catch (StoreException e) {
            if (e.code().equals(StoreException.REFUSES_WRITES)) {
                refusedWrites = Blocker.of(
                        "store_refuses_writes",
                        String.valueOf(e.getMessage()),
                        "free its disk, or make it writable; this clears with the next write");
            }
            if (e.isUnshareable()) {
                writes.goSingly(WRITE_SINGLY_FOR);
            }
            boolean oneIsAtFault = e.kind() == StoreException.Kind.REJECTED || e.kind() == StoreException.Kind.FAILED;
            boolean eachGoesAlone = FailedCalls.isTooLarge(e) || e.isUnshareable();
            if ((eachGoesAlone || oneIsAtFault) && group.size() > 1) {
                return tryInParts(group, eachGoesAlone ? 1 : Math.ceilDiv(group.size(), 2), rowWait);
            }
            if (e.kind() == StoreException.Kind.CONTENDED) {
                return group;
            }
            answer(group, group.stream().map(pending -> failed(pending, e)).toList());
            return List.of();
        }
    }

    private List<Pending> tryInParts(List<Pending> group, int partSize, Duration rowWait) {
        List<Pending> left = new ArrayList<>();
        for (int from = 0; from < group.size(); from += partSize) {
            List<Pending> part = inTime(group.subList(from, Math.min(from + partSize, group.size())));
            if (!part.isEmpty()) {
                left.addAll(tryToWrite(part, List.of(), rowWait));
            }
        }
        return left;
    }

    private void readApart(Pending pending) {
        onceInTurn(readingApart, pending, () -> {
            try {
                return confirmer
                        .confirm(List.of(pending), authority.read(pending.operations()))
                        .getFirst();
            } catch (StoreException e) {
                return CompletableFuture.completedFuture(FailedCalls.ofRead(e));
            }
        });
    }

    private void writeApart(List<Pending> ofOneRecord) {
        // The first try is short, so that the innocent writes of a failed group do not queue behind the guilty ones.
        AtomicBoolean first = new AtomicBoolean(true);
        inTurn(
                waitingApart,
                ofOneRecord,
                left -> tryToWrite(left, List.of(), first.getAndSet(false) ? Duration.ofMillis(5) : LONE_ROW_WAIT));
    }

    private CompletableFuture<DataReply> failed(Pending write, StoreException e) {
        return confirmer.confirmFailure(write, e, FailedCalls.ofWrite(e));
    }

    private void onceInTurn(Semaphore turns, Pending pending, Supplier<CompletableFuture<DataReply>> call) {
        inTurn(turns, List.of(pending), alone -> {
            answer(alone, List.of(call.get()));
            return List.of();
        });
    }

    /**
     * Tries on a thread of its own, a few at a time, until each request has a reply or has waited too long.
     *
     * @param attempt gives the requests that it has not answered
     */
    private void inTurn(Semaphore turns, List<Pending> requests, UnaryOperator<List<Pending>> attempt) {
        Thread.startVirtualThread(() -> {
            List<Pending> left = requests;
            try {
                for (int tries = 0; !left.isEmpty(); tries++) {
                    // Not every refusal has waited for a lock: a commit that is in doubt turns the others away at once.
                    LockSupport.parkNanos(Math.clamp(tries - 1, 0, LONGEST_PAUSE_MILLIS) * 1_000_000L);
                    turns.acquireUninterruptibly();
                    try {
                        left = inTime(left);
                        left = left.isEmpty() ? left : inTime(attempt.apply(left));
                    } finally {
                        turns.release();
                    }
                }
            } finally {
                left.forEach(
                        pending -> pending.answer(DataReply.failed(504, "outcome_unknown", "see the agent's log")));
            }
        });
    }

    /** Refuses those that have waited too long, and gives the others. */
    private static List<Pending> inTime(List<Pending> requests) {
        List<Pending> left = new ArrayList<>(requests.size());
        for (Pending pending : requests) {
            if (pending.expired()) {
                pending.answer(DataReply.failed(
                        503, "shard_busy", "other transactions held the shard or the record for too long"));
            } else {
                left.add(pending);
            }
        }
        return left;
    }

    private List<CompletableFuture<DataReply>> send(List<Pending> group, List<Pending> along, Duration rowWait) {
        Answers answers = group.getFirst().isBatch()
                ? authority.writeAtomically(group.getFirst().operations(), rowWait)
                : serve(group, along, rowWait).orElseGet(() -> authority.write(operationsOf(group), rowWait));
        List<CompletableFuture<DataReply>> replies = confirmer.confirm(group, answers);
        group.forEach(Pending::release);
        return replies;
    }

    /** Answers the reads, or sends them apart. Empty if the writes have not been applied, and should go by themselves. */
    private Optional<Answers> serve(List<Pending> group, List<Pending> along, Duration rowWait) {
        if (along.isEmpty()) {
            return Optional.empty();
        }
        try {
            Optional<Answers> served = authority.serve(operationsOf(group), operationsOf(along), rowWait);
            served.ifPresent(all -> {
                answer(along, confirmer.confirm(along, all.part(group.size(), group.size() + along.size())));
                along.forEach(Pending::release);
            });
            return served.map(all -> all.part(0, group.size()));
        } catch (StoreException e) {
            return switch (e.kind()) {
                // A read may be at fault.
                case REJECTED, FAILED, NOT_READY -> Optional.empty();
                case LOST, UNREACHABLE, CONTENDED -> throw e;
            };
        } finally {
            along.forEach(this::sendApart);
        }
    }

    private void answer(List<Pending> group, List<CompletableFuture<DataReply>> replies) {
        for (int i = 0; i < group.size(); i++) {
            Pending pending = group.get(i);
            var _ = replies.get(i).thenAccept(reply -> {
                if (reply instanceof DataReply.Stale) {
                    staleRejections.increment();
                }
                pending.answer(reply);
            });
        }
    }

    private static List<Operation> operationsOf(List<Pending> group) {
        List<Operation> operations = new ArrayList<>(group.size());
        for (Pending pending : group) {
            operations.add(pending.operations().getFirst());
        }
        return operations;
    }
}
