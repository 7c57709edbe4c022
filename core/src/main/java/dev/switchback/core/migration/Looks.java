package dev.switchback.core.migration;

import dev.switchback.core.query.Links;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.Servers;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.Sighting;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardReport;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** What one look, which may come late, twice or out of order, adds to the log's knowledge of a shard or link. */
final class Looks {
    private Looks() {}

    static Sighting after(Dataset dataset, ShardRecord shard, ShardReport report) {
        if (shard.aheadOfLog()) {
            return shard.seen();
        }
        Sighting next = withFacts(dataset, shard, report);
        if (!dataset.moving()) {
            return next;
        }
        if (findsMoveMissing(dataset, shard, report)) {
            next = withoutAdmission(next);
        }
        Servers servers = servers(dataset, new ShardRecord(shard.number(), shard.intent(), next), report);
        boolean isUntrusted =
                servers.oldBoot().equals(report.oldBoot()) && !servers.oldBoot().equals(servers.trustedBoot());
        return isUntrusted && MoveSuspensions.holdsAll(shard, report) ? trusting(next, servers) : next.with(servers);
    }

    /**
     * Whether a link that counts as open has a server that answers and does not hold this move. It has no facts until an
     * agent has built it again, and the last ones must open no gate meanwhile.
     */
    private static boolean findsMoveMissing(Dataset dataset, ShardRecord link, ShardReport report) {
        return report.facts() == null
                && report.oldBoot() != null
                && report.oldEpoch() == null
                && report.ordersEpoch().equals(link.intent().epoch())
                && (link.mirrored() || link.alone())
                && !dataset.isIn(MigrationOrders.Stage.CONTRACTING);
    }

    private static Sighting withoutAdmission(Sighting seen) {
        ShardFacts last = Objects.requireNonNull(seen.facts());
        ShardFacts facts = new ShardFacts(
                last.boot(), false, last.epoch(), last.routes(), last.layout(), last.mirror(), last.move());
        return new Sighting(seen.look(), facts, seen.routes(), seen.releasedAt(), seen.servers());
    }

    /** A new store stops calling itself blank when its first readmit begins, and has been sent nothing for sure until that ends. */
    private static ShardFacts stillBlank(ShardRecord link, ShardFacts facts) {
        ShardFacts known = link.seen().facts();
        MoveFacts before = known == null ? null : known.move();
        MoveFacts now = facts.move();
        Intent.Readmit readmit = link.intent().readmit();
        if (before == null || !before.newIsBlank() || now == null || readmit == null || facts.mirror() == null) {
            return facts;
        }
        boolean ordered = !ShardFacts.newBootOf(readmit.boot()).isEmpty()
                && (readmit.epoch().isAfter(link.servers().trustedAt()) || Links.isSuspended(link));
        boolean filled = now.newIsReconciled()
                || facts.mirror().copied()
                || (isOpenAt(link.intent(), facts) && !now.suspended());
        return ordered && !filled ? facts.with(now.withNewStoreBlank()) : facts;
    }

    /** The latest run of the old server takes the trusted one's place, also in the facts, so that its looks follow on from them. */
    private static Sighting trusting(Sighting seen, Servers servers) {
        String run = servers.oldBoot();
        ShardFacts last = seen.facts();
        ShardFacts facts = last == null
                ? null
                : new ShardFacts(
                        ShardFacts.bootOfLink(run, ShardFacts.newBootOf(last.boot())),
                        last.admitted(),
                        last.epoch(),
                        last.routes(),
                        last.layout(),
                        last.mirror(),
                        last.move());
        return new Sighting(
                seen.look(),
                facts,
                seen.routes(),
                seen.releasedAt(),
                new Servers(run, run, servers.trustedAt(), servers.newIsLost()));
    }

    /** Of two routes at one epoch, the reported one is right. */
    static List<Route> later(List<Route> known, List<Route> reported) {
        return IntStream.range(0, known.size())
                .mapToObj(bucket ->
                        known.get(bucket).epoch().isAfter(reported.get(bucket).epoch())
                                ? known.get(bucket)
                                : reported.get(bucket))
                .toList();
    }

    private static Sighting withFacts(Dataset dataset, ShardRecord shard, ShardReport report) {
        Sighting seen = shard.seen();
        ShardFacts facts = report.facts() == null ? null : stillBlank(shard, report.facts());
        if (facts == null) {
            boolean gone = report.released()
                    && dataset.stage() != DatasetOrders.Stage.ADOPTING
                    && report.ordersEpoch().equals(shard.intent().epoch());
            return gone
                    ? new Sighting(seen.look(), seen.facts(), seen.routes(), report.ordersEpoch(), seen.servers())
                    : seen;
        }
        if (facts.epoch().isAfter(shard.intent().epoch())) {
            return new Sighting(report.look(), facts, seen.routes(), Epoch.NONE, seen.servers());
        }
        boolean same = facts.equals(seen.facts()) && seen.releasedAt().equals(Epoch.NONE);
        boolean releaseDone = dataset.stage() == DatasetOrders.Stage.RELEASING && shard.released();
        if (same || releaseDone || facts.routes().size() != seen.routes().size() || isLate(shard, report, facts)) {
            return seen;
        }
        return new Sighting(report.look(), facts, later(seen.routes(), facts.routes()), Epoch.NONE, seen.servers());
    }

    private static boolean isLate(ShardRecord shard, ShardReport report, ShardFacts facts) {
        ShardFacts known = shard.seen().facts();
        if (known == null) {
            return predatesReadmit(shard, report);
        }
        if (known.boot().equals(facts.boot())) {
            return facts.epoch().equals(known.epoch())
                    ? report.look() < shard.seen().look()
                    : known.epoch().isAfter(facts.epoch());
        }
        if (differOnlyInForm(known.boot(), facts.boot())) {
            // Their looks were numbered by different servers. But a link that is alone never mirrors again.
            return facts.epoch().equals(known.epoch())
                    ? known.mirror() == null && facts.mirror() != null
                    : known.epoch().isAfter(facts.epoch());
        }
        // Boots have no order of their own. But a look made under the last readmit's orders began after that boot
        // did, so any other boot that it saw is a later one.
        return facts.admitted() || predatesReadmit(shard, report);
    }

    /** At contract, a link's boot stops naming the old server. */
    private static boolean differOnlyInForm(String one, String other) {
        return (ShardFacts.oldBootOf(one).isEmpty()
                        || ShardFacts.oldBootOf(other).isEmpty())
                && ShardFacts.newBootOf(one).equals(ShardFacts.newBootOf(other));
    }

    private static boolean predatesReadmit(ShardRecord shard, ShardReport report) {
        Intent.Readmit readmit = shard.intent().readmit();
        return readmit != null && readmit.epoch().isAfter(report.ordersEpoch());
    }

    /** {@code link} has already taken the report's facts. */
    private static Servers servers(Dataset dataset, ShardRecord link, ShardReport report) {
        Servers known = link.servers();
        ShardFacts facts = link.seen().facts();
        boolean opened = facts != null && isOpenAt(link.intent(), facts);
        String trusted = facts != null && opened ? ShardFacts.oldBootOf(facts.boot()) : known.trustedBoot();
        String seen = report.facts() == null
                ? report.oldBoot()
                : ShardFacts.oldBootOf(report.facts().boot());
        // The trusted run is the earliest that a look under the last readmit's orders can have seen.
        boolean later = seen != null
                && (!seen.equals(trusted) || known.oldBoot().equals(Links.EMPTIED))
                && !predatesReadmit(link, report);
        // A run that was seen before the trust moved on may be an earlier one. A later one will be reported again.
        boolean isJustReadmitted =
                opened && link.intent().readmits() && link.intent().epoch().isAfter(known.trustedAt());
        String otherwise = trusted.equals(known.trustedBoot()) && !isJustReadmitted ? known.oldBoot() : trusted;
        return new Servers(
                later ? Objects.requireNonNull(seen) : otherwise,
                trusted,
                opened ? link.intent().epoch() : known.trustedAt(),
                dataset.isIn(MigrationOrders.Stage.MIRRORING)
                        && report.facts() == null
                        && (known.newIsLost() || report.progress().waitsFor(Blocker.MIRROR_UNAVAILABLE)));
    }

    /** The servers take on an epoch before they are reconciled, and open a slice only after. A decline opens it too. */
    private static boolean isOpenAt(Intent intent, ShardFacts facts) {
        return facts.admitted()
                && facts.epoch().equals(intent.epoch())
                && facts.routes().stream()
                        .map(Route::epoch)
                        .toList()
                        .equals(intent.routes().stream().map(Route::epoch).toList());
    }
}
