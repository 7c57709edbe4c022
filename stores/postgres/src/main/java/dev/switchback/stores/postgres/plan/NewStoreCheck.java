package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.catalog.SameDatabase;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Remarks;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Holds a move's new store to what {@code plan} asked of it, before it is filled afresh. It may be another database by now. */
public final class NewStoreCheck {
    private static final Set<String> TEXTS = Set.of("text", "character varying", "character", "citext");

    private final Inspector inspector;
    private final Inspection.OfReattach request;
    private final Names names;
    private final MoveSchema transplant;

    public NewStoreCheck(Inspector inspector, Inspection.OfReattach request) {
        this.inspector = inspector;
        this.request = request;
        this.names = Names.of(request.dataset());
        this.transplant = MoveSchema.of(request.move().design().structures());
    }

    /** Before a detached store is attached again. One that does not answer is checked when it does, shard by shard. */
    public void ofEveryShard() {
        // The new store would be built without the amendment, and the old one would send it nothing.
        Refusals.throwIfAny(inspector
                .onEveryShard(
                        request.store(),
                        (session, _) -> CodeVersion.readIn(request.move().design(), session, names)
                                .aheadOf(request.amendment()))
                .stream()
                .flatMap(Optional::stream)
                .distinct()
                .toList());
        try {
            Surroundings.Reader reader = reader(inspector.onShard(
                    request.store(),
                    0,
                    (session, _) -> Installed.read(session, names)
                            .map(Installed::tables)
                            .orElse(List.of())));
            List<Surroundings> old = reader.ofEveryShard(request.store(), true);
            List<Surroundings> next = reader.ofEveryShard(request.move().store(), false);
            Refusals refusals = new Refusals();
            Surroundings.compareDatabases(old, next, sortedKeys(), refusals, new Remarks());
            Surroundings.requireOrderOrDeclaration(old, next, sortedKeys(), refusals);
            Surroundings.compareEnvironments(old, next, refusals);
            refusals.throwIfAny();
            SameDatabase.refuse(inspector, request.store(), request.move().store());
        } catch (ProblemException e) {
            if (!e.problem().code().equals("store_unreachable")) {
                throw e;
            }
        }
    }

    /** Before a link gives a new shard its tables. The other old shards are asked only if the link's own is unlike it. */
    public void ofLink(int oldShard, int newShard) {
        SameDatabase.refuse(List.of(
                SameDatabase.Shard.of(inspector, request.store(), oldShard),
                SameDatabase.Shard.of(inspector, request.move().store(), newShard)));
        List<Surroundings> next = List.of(read(false, newShard));
        try {
            compare(List.of(read(true, oldShard)), next);
        } catch (ProblemException _) {
            compare(
                    IntStream.range(0, request.store().shards().size())
                            .mapToObj(shard -> read(true, shard))
                            .toList(),
                    next);
        }
    }

    /** Before each pass of the copy or of verification, whose chunks each store reads in its own order. A dump may be in another database. */
    public void ofOrder(int oldShard, int newShard) {
        if (!sortedKeys().isEmpty()) {
            Refusals refusals = new Refusals();
            Surroundings.compareDatabases(
                    List.of(read(true, oldShard)),
                    List.of(read(false, newShard)),
                    sortedKeys(),
                    refusals,
                    new Remarks());
            refusals.throwIfAny();
        }
    }

    /** Not through the inspector, which would make a refusal of an outage. */
    private Surroundings read(boolean isOld, int shard) {
        StoreSpec store = isOld ? request.store() : request.move().store();
        try (Session session = inspector.servers().apply(store, shard).background()) {
            return reader(List.of()).read(store, shard, session, isOld);
        }
    }

    private Surroundings.Reader reader(List<String> tables) {
        return new Surroundings.Reader(inspector, names, transplant.environments(tables));
    }

    /** Writers wait for this, so it asks only for what the rows need. The rest holds up a cutover. */
    private void compare(List<Surroundings> old, List<Surroundings> next) {
        Refusals refusals = new Refusals();
        Surroundings.compareDatabases(old, next, sortedKeys(), refusals, new Remarks());
        old.getFirst()
                .environment()
                .varyingIn(Surroundings.varyingAmong(old))
                .differencesIn(next.getFirst().environment(), transplant.settingsOfRows())
                .forEach(each -> refusals.add(each.code(), each.message(), each.next()));
        refusals.throwIfAny();
    }

    private List<String> sortedKeys() {
        MoveSchema.Demands demands = transplant.demands();
        return demands == null ? textKeys() : demands.sortedKeys();
    }

    private List<String> textKeys() {
        return Table.names(transplant.keyColumns().stream()
                .filter(column -> column.collation() == null && TEXTS.contains(column.baseType()))
                .toList());
    }
}
