package dev.switchback.router.port;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.data.SqlTicket;
import dev.switchback.router.sql.Destination;
import dev.switchback.router.sql.Entry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A session's standing in the store that it has entered. */
final class RoutedEntry implements Entry {
    private final String dataset;
    private final Destination.Server server;
    private final GateEntry admission;
    private final List<GateEntry.LinkState> mirrored;
    private final RoutedDatabases.Shared shared;
    private final String unsettledSql;
    private final Alibis alibis;
    private final String outwaitOrphansSql;
    private final String requireNoOrphansSql;
    private final String beforeCommitSql;
    private final String sealSql;
    private final String pass;
    private final boolean keepsToldTypes;
    private final Map<Integer, Container> containers;

    /** Until the store says otherwise. A copy can outlast its move, so the routes alone cannot tell. */
    private boolean mayMeetCopies;

    private long movesEnded;

    /** @param mirrored those of the session's links that have another store */
    RoutedEntry(
            String dataset,
            Destination.Server server,
            GateEntry admission,
            List<GateEntry.LinkState> mirrored,
            String pass,
            RoutedDatabases.Shared shared) {
        this.dataset = dataset;
        this.server = server;
        this.admission = admission.withoutContainers();
        Map<Long, String> forms = admission.containers();
        // Each of the user's types has an array.
        this.keepsToldTypes = forms != null && !forms.isEmpty();
        this.containers = shared.destinations().learnContainers(server, forms == null ? Map.of() : forms);
        this.mirrored = mirrored;
        this.shared = shared;
        StoreCalls calls = new StoreCalls(dataset);
        List<Integer> links = mirrored.stream().map(GateEntry.LinkState::link).toList();
        this.unsettledSql = calls.unsettled(links);
        this.alibis = admission.givesAlibis() ? calls.alibis(links) : Alibis.NONE;
        this.outwaitOrphansSql = calls.outwaitOrphans(links);
        this.requireNoOrphansSql = calls.requireNoOrphans(links);
        this.beforeCommitSql = calls.beforeCommit();
        this.sealSql = calls.seal(admission.gaps());
        this.pass = pass;
        this.mayMeetCopies = Boolean.TRUE.equals(admission.hasNeighbours());
        this.movesEnded = shared.neighbours().movesEnded();
    }

    @Override
    public long lostCommits() {
        return admission.gaps();
    }

    @Override
    public Mode mode() {
        return mirrored.isEmpty() ? Mode.ALONE : admission.old() ? Mode.OLD : Mode.NEW;
    }

    @Override
    public boolean isLeftBehind() {
        return mode() == Mode.OLD && mirrored.stream().noneMatch(GateEntry.LinkState::open);
    }

    @Override
    public @Nullable Container containerOf(int type) {
        return containers.get(type);
    }

    @Override
    public @Nullable String toldTypesSql() {
        return keepsToldTypes ? new StoreCalls(dataset).toldTypes() : null;
    }

    @Override
    public String gate() {
        return admission.gate();
    }

    @Override
    public @Nullable String latch() {
        return admission.latch();
    }

    @Override
    public CompletableFuture<?> settle(List<String> notes) {
        return shared.settlements().ofWrites(notes, reads());
    }

    @Override
    public CompletableFuture<?> mayCommit(List<String> notes) {
        return shared.settlements().probe(notes);
    }

    @Override
    public @Nullable String beforeCommitSql(boolean hasCause) {
        return hasCause || admission.checksEveryCommit() ? beforeCommitSql : null;
    }

    @Override
    public @Nullable AroundProcedure aroundProcedure() {
        return admission.keepsNewTables() ? new StoreCalls(dataset).aroundProcedure() : null;
    }

    @Override
    public String doubtSql(long transactionId) {
        return new StoreCalls(dataset).doubt(transactionId);
    }

    @Override
    public String unsettledSql() {
        return unsettledSql;
    }

    @Override
    public CompletableFuture<Boolean> settleReads(boolean insists) {
        return shared.settlements().ofReads(reads(), insists);
    }

    @Override
    public Alibis alibis() {
        return alibis;
    }

    @Override
    public CompletableFuture<?> outlastHolders() {
        return CompletableFuture.allOf(mirrored.stream()
                .map(link -> new PortRequest(dataset, link.link(), List.of(), new PortRequest.Outlast()))
                .map(shared.cluster()::ask)
                .toArray(CompletableFuture<?>[]::new));
    }

    /** The new store shows nothing that the old one lacks. */
    private List<SettleRequest> reads() {
        return mirrored.stream()
                .filter(_ -> admission.old())
                .map(link -> new SettleRequest(
                        dataset,
                        Objects.requireNonNull(admission.layout()),
                        new SqlTicket.Part(link.link(), link.epochs()),
                        0,
                        false))
                .toList();
    }

    @Override
    public CompletableFuture<Boolean> vouch() {
        return vouchFor(Map.of(dataset, mirrored));
    }

    @Override
    public @Nullable String copiesReadSql() {
        List<String> others = shared.neighbours().of(dataset, server);
        long ended = shared.neighbours().movesEnded();
        mayMeetCopies |= ended != movesEnded;
        movesEnded = ended;
        return (mayMeetCopies || !others.isEmpty()) && admission.hasNeighbours() != null
                ? new StoreCalls(dataset).copiesRead(others)
                : null;
    }

    @Override
    public CompletableFuture<Boolean> vouchForCopies(String read) {
        Map<String, List<GateEntry.LinkState>> links =
                Json.read(read, Neighbours.Read.class).links();
        mayMeetCopies = !links.isEmpty();
        return vouchFor(links);
    }

    private CompletableFuture<Boolean> vouchFor(Map<String, List<GateEntry.LinkState>> linksByDataset) {
        return linksByDataset.entrySet().stream()
                .flatMap(each ->
                        each.getValue().stream().map(link -> shared.questions().vouch(each.getKey(), link)))
                .reduce((one, other) -> one.thenCombine(other, Boolean::logicalAnd))
                .orElseGet(() -> CompletableFuture.completedFuture(true));
    }

    @Override
    public String outwaitOrphansSql() {
        return outwaitOrphansSql;
    }

    @Override
    public String requireNoOrphansSql() {
        return requireNoOrphansSql;
    }

    @Override
    public boolean firesInTurns() {
        return admission.firesInTurns();
    }

    @Override
    public String sealSql() {
        return sealSql;
    }

    @Override
    public String sealPass() {
        return pass;
    }

    @Override
    public @Nullable Sealed sealed(List<byte @Nullable []> row) {
        return Landing.of(shared.cluster(), dataset, row);
    }
}
