package dev.switchback.core.state;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexPlan;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A search index of a dataset.
 *
 * @param epoch of its orders; see {@link IndexOrders#epoch}
 * @param own the layout that it has, which during a rebuild is the old one; absent until its first migration has ended,
 *     and once it is being released
 * @param serving where searches should go
 * @param seen one for each of the shards that feed it
 */
public record Index(
        String name,
        String dataset,
        String store,
        String alias,
        Epoch epoch,
        IndexOrders.@Nullable Attached own,
        @Nullable IndexMigration migration,
        @Nullable Route serving,
        List<Leaving> leaving,
        List<IndexSighting> seen,
        List<SuspendedLayout> suspensions) {

    /** An earlier release stored no suspensions. */
    public Index {
        suspensions = Objects.requireNonNullElse(suspensions, List.of());
    }

    /** One that has no layout yet. */
    public static Index of(IndexPlan plan, int shards) {
        return new Index(
                plan.index(),
                plan.dataset(),
                plan.store(),
                plan.alias(),
                Epoch.NONE,
                null,
                null,
                null,
                List.of(),
                Collections.nCopies(shards, IndexSighting.NONE),
                List.of());
    }

    /** Its migration, which must exist. */
    public IndexMigration running() {
        return Objects.requireNonNull(migration, "no migration is running");
    }

    /** Whether it was released, or its first migration was removed. */
    public boolean releasing() {
        return own == null && migration == null;
    }

    /** The attached layouts that are not on their way out, the old one first. */
    public List<IndexOrders.Attached> staying() {
        return Stream.concat(
                        Stream.ofNullable(own),
                        Stream.ofNullable(migration)
                                .filter(running -> !running.detached())
                                .map(IndexMigration::work))
                .toList();
    }

    public List<Leaving> leavingAt(Leaving.Step step) {
        return leaving.stream().filter(layout -> layout.step() == step).toList();
    }

    /** The layout that a release leaves to its team, while some shard may have writes queued for it. */
    public Optional<IndexLayout> draining() {
        return leavingAt(Leaving.Step.UNATTACHED).reversed().stream()
                .filter(each -> releasing() && each.kept() && each.awaited() && each.migration() == null)
                .map(Leaving::layout)
                .findFirst();
    }

    /** The layouts that this migration has sent out, and that are still written or awaited. */
    public List<Leaving> leavingFor(String sender) {
        return leaving.stream()
                .filter(layout -> sender.equals(layout.migration())
                        && (layout.awaited() || layout.step() != Leaving.Step.REMOVABLE))
                .toList();
    }

    /** Every layout that the store may hold for it. */
    public Stream<IndexLayout> layouts() {
        return Stream.concat(
                staying().stream().map(IndexOrders.Attached::layout),
                leaving.stream().map(Leaving::layout));
    }

    /** Where searches were last seen to go. */
    public @Nullable Route served() {
        return seen.getFirst().facts().serving();
    }

    /** Whether the latest intent for searches has been reported. */
    public boolean switched() {
        return Objects.equals(serving, served());
    }

    /** Whether searches are meant to go to its migration's layout. */
    public boolean cutOver() {
        return migration != null && serving != null && serving.authority().equals(migration.layoutId());
    }

    /** Whether this shard has applied the latest orders. */
    public boolean reported(int shard) {
        IndexSighting sighting = seen.get(shard);
        return sighting.ordersEpoch().equals(epoch)
                && sighting.facts().epoch().equals(releasing() ? Epoch.NONE : epoch);
    }

    /** How far this layout has come on one shard, if the shard holds it. */
    public Optional<MirrorFacts> held(int shard, LayoutId layout) {
        return seen.get(shard).facts().layouts().stream()
                .filter(facts -> facts.layout().equals(layout))
                .findAny();
    }

    public Optional<SuspendedLayout> suspension(LayoutId layout) {
        return suspensions.stream().filter(each -> each.layout().equals(layout)).findFirst();
    }

    /** Whether this layout may lack acknowledged writes. */
    public boolean isSuspended(LayoutId layout) {
        return suspension(layout)
                .filter(each -> each.stage() != SuspendedLayout.Stage.ATTACHED)
                .isPresent();
    }

    public Index withSuspensions(Stream<SuspendedLayout> next) {
        return new Index(name, dataset, store, alias, epoch, own, migration, serving, leaving, seen, next.toList());
    }

    public Index with(SuspendedLayout next) {
        return withSuspensions(Stream.concat(
                suspensions.stream().filter(each -> !each.layout().equals(next.layout())), Stream.of(next)));
    }

    /** Replaces the work on one of the {@link #staying} layouts. */
    public Index withWork(IndexOrders.Attached next) {
        return own != null && own.layout().equals(next.layout())
                ? withOwn(next)
                : withMigration(running().withWork(next));
    }

    public Index withEpoch(Epoch next) {
        return new Index(name, dataset, store, alias, next, own, migration, serving, leaving, seen, suspensions);
    }

    public Index withOwn(IndexOrders.@Nullable Attached next) {
        return new Index(name, dataset, store, alias, epoch, next, migration, serving, leaving, seen, suspensions);
    }

    public Index withMigration(@Nullable IndexMigration next) {
        return new Index(name, dataset, store, alias, epoch, own, next, serving, leaving, seen, suspensions);
    }

    public Index withServing(@Nullable Route next) {
        return new Index(name, dataset, store, alias, epoch, own, migration, next, leaving, seen, suspensions);
    }

    public Index withLeaving(Stream<Leaving> next) {
        return new Index(name, dataset, store, alias, epoch, own, migration, serving, next.toList(), seen, suspensions);
    }

    public Index sendingOut(Leaving layout) {
        return withLeaving(Stream.concat(leaving.stream(), Stream.of(layout)));
    }

    /** Other shards feed it from this epoch on, and nothing is known of them. */
    public Index fedBy(int shards, Epoch from) {
        List<IndexSighting> unseen = Collections.nCopies(shards, IndexSighting.NONE);
        return new Index(name, dataset, store, alias, from, own, migration, serving, leaving, unseen, suspensions);
    }

    Index withSightings(Map<Integer, IndexSighting> changed) {
        List<IndexSighting> next = IntStream.range(0, seen.size())
                .mapToObj(shard -> changed.getOrDefault(shard, seen.get(shard)))
                .toList();
        return new Index(name, dataset, store, alias, epoch, own, migration, serving, leaving, next, suspensions);
    }
}
