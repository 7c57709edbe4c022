package dev.switchback.router.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchback.protocol.routing.TypeNumbering;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The rest of a router, with one database {@code notes}. Its calls succeed at once, but for those that a test holds. */
final class StandInRouter implements Databases, Database, Room, Roster, Neighbourhood {
    final List<String> calls = new CopyOnWriteArrayList<>();
    final AtomicLong usedBytes = new AtomicLong();
    final List<SqlPort> peers = new CopyOnWriteArrayList<>();
    volatile long capacityBytes = 48 << 20;
    volatile boolean lastHeldNoRow;
    volatile boolean prepares;
    volatile boolean firesInTurns;
    final Set<Integer> containers = ConcurrentHashMap.newKeySet();
    final Map<String, TypeNumbering> numberingsByStore = new ConcurrentHashMap<>();
    volatile boolean leftBehind;
    final AtomicInteger entries = new AtomicInteger();
    volatile long silences;
    volatile int parcelBytes;
    volatile String copiesReadSql;
    volatile boolean hasCopy;
    volatile String beforeCommitSql = "SELECT true";
    volatile Entry.AroundProcedure aroundProcedure;
    volatile Entry.Standbys standbys = new Entry.Standbys("SHOW synchronous_standby_names", "SELECT", 0);
    volatile Entry.ReadChecks readChecks = Entry.ReadChecks.NONE;
    volatile String outwaitOrphansSql = "SELECT";

    /** The names of the calls that are all answered "no". */
    final Set<String> denied = ConcurrentHashMap.newKeySet();

    private final List<Runnable> watchers = new CopyOnWriteArrayList<>();
    private final Map<String, BlockingQueue<CompletableFuture<Object>>> held = new ConcurrentHashMap<>();
    private final Set<String> holding = ConcurrentHashMap.newKeySet();
    private volatile Destination destination;
    private volatile boolean abandonsOthers;

    void route(Destination to) {
        destination = to;
        watchers.forEach(Runnable::run);
    }

    void detachTo(Destination to) {
        abandonsOthers = true;
        route(to);
    }

    /** The next call of that name waits for the test. */
    void hold(String call) {
        holding.add(call);
    }

    CompletableFuture<Object> awaitHeld(String call) throws InterruptedException {
        return queueOf(call).take();
    }

    private BlockingQueue<CompletableFuture<Object>> queueOf(String call) {
        return held.computeIfAbsent(call, _ -> new LinkedBlockingQueue<>());
    }

    @SuppressWarnings("unchecked")
    private <T> CompletableFuture<T> call(String name, T usually) {
        calls.add(name);
        if (denied.contains(name)) {
            return CompletableFuture.supplyAsync(() -> (T) Boolean.FALSE);
        }
        if (!holding.remove(name)) {
            return CompletableFuture.supplyAsync(() -> usually);
        }
        CompletableFuture<Object> pending = new CompletableFuture<>();
        queueOf(name).add(pending);
        return pending.thenApply(answer -> (T) answer);
    }

    @Override
    public Database named(String name) {
        if (!name.equals("notes")) {
            throw new SqlRefusal("3D000", "no dataset named " + name);
        }
        return this;
    }

    @Override
    public void watch(Runnable routesChanged) {
        watchers.add(routesChanged);
    }

    @Override
    public String dataset() {
        return "notes";
    }

    @Override
    public Destination destination() {
        return destination;
    }

    @Override
    public CompletableFuture<?> foundClosed(Destination tried) {
        calls.add("closed");
        return new CompletableFuture<>().completeOnTimeout(true, 5, TimeUnit.MILLISECONDS);
    }

    @Override
    public boolean hasAbandoned(Destination store) {
        return abandonsOthers && !store.server().equals(destination.server());
    }

    @Override
    public Entry entered(Destination store, List<String> row) {
        entries.incrementAndGet();
        return new StandInEntry(
                row.get(0),
                Entry.Mode.valueOf(row.get(1)),
                numberingsByStore.getOrDefault(store.name(), TypeNumbering.OWN));
    }

    @Override
    public long capacityBytes() {
        return capacityBytes;
    }

    @Override
    public synchronized boolean take(long bytes) {
        boolean fits = usedBytes.get() + bytes <= capacityBytes;
        usedBytes.addAndGet(fits ? bytes : 0);
        return fits;
    }

    @Override
    public void giveBack(long bytes) {
        usedBytes.addAndGet(-bytes);
    }

    @Override
    public void requireServing() {}

    @Override
    public int ownNumber() {
        return 7;
    }

    @Override
    public CompletableFuture<?> passOnCancel(int router, long key) {
        calls.add("cancel for " + router);
        return CompletableFuture.allOf(
                peers.stream().map(peer -> peer.cancel(key)).toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public String readSql() {
        return copiesReadSql;
    }

    @Override
    public boolean mayHaveCopy() {
        return hasCopy;
    }

    @Override
    public boolean hasCopy(String read) {
        return hasCopy;
    }

    @Override
    public CompletableFuture<Boolean> vouch(String read, Evidence evidence) {
        return call(evidence == Evidence.NONE ? "vouchForAllCopies" : "vouchForCopies", true);
    }

    private final class StandInEntry implements Entry {
        private final String gate;
        private final Mode mode;
        private final long silencesBefore = silences;

        private final TypeNumbering numbering;

        StandInEntry(String gate, Mode mode, TypeNumbering numbering) {
            this.numbering = numbering;
            this.gate = gate;
            this.mode = mode;
        }

        @Override
        public long silences() {
            return silencesBefore;
        }

        @Override
        public Mode mode() {
            return mode;
        }

        @Override
        public @Nullable String latch() {
            return null;
        }

        @Override
        public boolean isLeftBehind() {
            return leftBehind;
        }

        @Override
        public boolean isContainer(int type) {
            return containers.contains(type);
        }

        @Override
        public String typeNumberingSql() {
            return numbering.changesNothing() ? null : "SELECT ''::text";
        }

        @Override
        public void takeTypeNumbering(String answer) {
            calls.add("takeTypeNumbering");
        }

        @Override
        public TypeNumbering typeNumbering() {
            return numbering;
        }

        @Override
        public String gate() {
            return gate;
        }

        @Override
        public CompletableFuture<?> settle(List<String> notes, boolean holdsNoRow) {
            lastHeldNoRow = holdsNoRow;
            return call("settle", true);
        }

        @Override
        public CompletableFuture<?> mayCommit(List<String> notes) {
            return call("mayCommit", true);
        }

        @Override
        public String beforeCommitSql(boolean hasCause, boolean mayNotify) {
            return hasCause ? beforeCommitSql : null;
        }

        @Override
        public AroundProcedure aroundProcedure() {
            return aroundProcedure;
        }

        @Override
        public String doubtSql(long transactionId) {
            return "SELECT";
        }

        @Override
        public Standbys standbys() {
            return standbys;
        }

        @Override
        public CompletableFuture<Boolean> confirmByAgent(String shard, String run) {
            return call("confirmByAgent", true);
        }

        @Override
        public String unsettledSql() {
            return "SELECT unsettled FROM public.fence";
        }

        @Override
        public CompletableFuture<Boolean> settleReads(boolean insists) {
            return call("settleReads", true);
        }

        @Override
        public ReadChecks readChecks() {
            return readChecks;
        }

        @Override
        public CompletableFuture<?> outlastHolders() {
            return call("outlastHolders", true);
        }

        @Override
        public CompletableFuture<Boolean> vouch() {
            return call("vouch", true);
        }

        @Override
        public Neighbourhood neighbours() {
            return StandInRouter.this;
        }

        @Override
        public String outwaitOrphansSql() {
            return outwaitOrphansSql;
        }

        @Override
        public String requireNoOrphansSql() {
            return "SELECT FROM pg_prepared_xacts WHERE gid = current_database() HAVING 1 / (count(*) = 0)::int = 1";
        }

        @Override
        public boolean firesInTurns() {
            return firesInTurns;
        }

        @Override
        public String sealSql(boolean mayNotify) {
            if (mayNotify) {
                calls.add("sealNotifying");
            }
            return "SELECT pg_current_xact_id_if_assigned()::text, repeat('x', " + parcelBytes
                    + ") WHERE $1::text = 'se' || 'cret'";
        }

        @Override
        public String sealPass() {
            return "secret";
        }

        @Override
        public Sealed sealed(List<byte[]> row) {
            return row.getFirst() == null ? null : new StandInSealed(new String(row.getFirst(), UTF_8));
        }
    }

    private final class StandInSealed implements Entry.Sealed {
        private final String xid;

        StandInSealed(String xid) {
            this.xid = xid;
        }

        @Override
        public String prepareAs() {
            return prepares ? "sb_" + xid : null;
        }

        @Override
        public CompletableFuture<Optional<SqlRefusal>> land() {
            return call("land", Optional.empty());
        }

        @Override
        public CompletableFuture<Optional<SqlRefusal>> decide() {
            return call("decide", Optional.empty());
        }

        @Override
        public String unsealSql() {
            // A lock of the session's outlasts the rollback, and so shows that this ran.
            return "SELECT pg_advisory_lock(77)";
        }

        @Override
        public String doubt() {
            return null;
        }
    }
}
