package dev.switchback.router.port;

import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.routing.DatabaseName;
import dev.switchback.protocol.routing.TypeNumbering;
import dev.switchback.router.sql.Destination;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.Neighbourhood;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A session's standing in the store that it has entered. */
final class RoutedEntry implements Entry {
    private static final int MOST_NAMED_ROWS = 3;

    private final String dataset;
    private final Neighbourhood neighbours;
    private final GateEntry admission;
    private final List<GateEntry.LinkState> mirrored;

    /** A session sees all of its database, so in an old store it may also meet the unsettled writes of the other links that serve there. */
    private final List<GateEntry.LinkState> visible;

    private final RoutedDatabases.Shared shared;
    private final String unsettledSql;
    private final List<String> seenUnsettled;
    private final ReadChecks readChecks;
    private final String outwaitOrphansSql;
    private final String requireNoOrphansSql;
    private final String beforeCommitSql;
    private final Standbys standbys;
    private final String sealSql;
    private final String pass;
    private final DatabaseName name;
    private final Destination.Server server;
    private final Set<Integer> containers;

    /** Null until the store has been asked. */
    private @Nullable TypeNumbering typeNumbering;

    /** @param mirrored those of the session's links that have another store */
    RoutedEntry(
            DatabaseName name,
            Destination.Server server,
            GateEntry admission,
            List<GateEntry.LinkState> mirrored,
            String pass,
            RoutedDatabases.Shared shared) {
        this.name = name;
        this.dataset = name.dataset();
        this.server = server;
        this.admission = admission.withoutContainers();
        Map<Long, String> forms = admission.containers();
        this.containers = shared.destinations().learnContainers(server, forms == null ? Set.of() : forms.keySet());
        String digest = admission.typeNumbers();
        this.typeNumbering = digest == null
                ? TypeNumbering.OWN
                : shared.destinations()
                        .numberingsAt(server, dataset, digest)
                        .map(read -> read.of(name))
                        .orElse(null);
        this.mirrored = mirrored;
        this.visible = admission.links().stream()
                .filter(link -> mirrored.contains(link) || (admission.old() && link.open() && !link.alone()))
                .toList();
        this.shared = shared;
        StoreCalls calls = new StoreCalls(dataset);
        List<Integer> links = visible.stream().map(GateEntry.LinkState::link).toList();
        this.unsettledSql = calls.unsettled(links);
        this.seenUnsettled = IntStream.rangeClosed(0, admission.namesRows() ? MOST_NAMED_ROWS : -1)
                .mapToObj(rows -> calls.seenUnsettled(links, rows))
                .toList();
        this.readChecks = admission.givesAlibis() ? calls.readChecks(links) : ReadChecks.NONE;
        this.outwaitOrphansSql = calls.outwaitOrphans(links);
        this.requireNoOrphansSql = calls.requireNoOrphans(links);
        this.beforeCommitSql = calls.beforeCommit();
        this.standbys =
                new Standbys("SHOW synchronous_standby_names", calls.awaitStandbys(), (int) admission.commitCheck());
        this.sealSql = calls.seal(admission.gaps());
        this.pass = pass;
        this.neighbours = new RoutedNeighbourhood(dataset, server, admission.hasNeighbours(), shared);
    }

    @Override
    public long silences() {
        return admission.gaps() + admission.closings();
    }

    @Override
    public Mode mode() {
        return admission.seals() ? Mode.NEW : visible.isEmpty() ? Mode.ALONE : Mode.OLD;
    }

    @Override
    public boolean isLeftBehind() {
        return admission.old() && !mirrored.isEmpty() && mirrored.stream().noneMatch(GateEntry.LinkState::open);
    }

    @Override
    public boolean isContainer(int type) {
        return containers.contains(type);
    }

    @Override
    public @Nullable String typeNumberingSql() {
        return typeNumbering == null ? new StoreCalls(dataset).typeNumbers() : null;
    }

    @Override
    public void takeTypeNumbering(String answer) {
        StoredNumberings read = StoredNumberings.read(Objects.requireNonNull(admission.typeNumbers()), answer);
        shared.destinations().learnNumberings(server, dataset, read);
        typeNumbering = read.of(name);
    }

    @Override
    public TypeNumbering typeNumbering() {
        return Objects.requireNonNull(typeNumbering);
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
    public CompletableFuture<?> settle(List<String> notes, boolean holdsNoRow) {
        return shared.settlements().ofWrites(notes, reads(holdsNoRow ? mirrored : visible), holdsNoRow);
    }

    @Override
    public CompletableFuture<?> mayCommit(List<String> notes) {
        return shared.settlements().probe(notes);
    }

    @Override
    public @Nullable String beforeCommitSql(boolean hasCause, boolean mayNotify) {
        if (hasCause && mayNotify && mode() == Mode.OLD && admission.notesNotifying()) {
            return new StoreCalls(dataset).beforeCommitNotifying();
        }
        return hasCause || admission.checksReads() || admission.commitCheck() == 0 ? beforeCommitSql : null;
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
    public Standbys standbys() {
        return standbys;
    }

    @Override
    public CompletableFuture<Boolean> confirmByAgent(String shard, String run) {
        return shared.questions().confirm(dataset, shard, run);
    }

    @Override
    public String unsettledSql() {
        return unsettledSql;
    }

    @Override
    public List<String> seenUnsettled() {
        return seenUnsettled;
    }

    @Override
    public CompletableFuture<Boolean> settleReads(boolean insists) {
        return shared.settlements().ofReads(reads(visible), insists);
    }

    @Override
    public ReadChecks readChecks() {
        return readChecks;
    }

    @Override
    public CompletableFuture<?> outlastHolders() {
        return CompletableFuture.allOf(mirrored.stream()
                .map(link -> new PortRequest(dataset, link.link(), List.of(), new PortRequest.Outlast()))
                .map(shared.cluster()::ask)
                .toArray(CompletableFuture<?>[]::new));
    }

    /** The new store shows nothing that the old one lacks. */
    private List<SettleRequest> reads(List<GateEntry.LinkState> links) {
        return links.stream()
                .filter(_ -> admission.old())
                .map(link -> link.settlingReads(dataset, Objects.requireNonNull(admission.layout())))
                .toList();
    }

    @Override
    public CompletableFuture<Boolean> vouch() {
        return shared.questions().vouch(Map.of(dataset, mirrored));
    }

    @Override
    public Neighbourhood neighbours() {
        return neighbours;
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
    public String sealSql(boolean mayNotify) {
        return mayNotify && admission.notesNotifying()
                ? new StoreCalls(dataset).sealNotifying(admission.gaps())
                : sealSql;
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
