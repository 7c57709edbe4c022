package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.Copies;
import dev.switchback.stores.api.Decisions;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.Journal;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.Shard;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.api.SideLook;
import dev.switchback.stores.api.Tombstones;
import dev.switchback.stores.api.Versions;
import dev.switchback.stores.postgres.catalog.Preparing;
import dev.switchback.stores.postgres.codegen.Facts;
import dev.switchback.stores.postgres.codegen.Keyless;
import dev.switchback.stores.postgres.jdbc.Ending;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.jdbc.WorkQueue;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.CarriedRule;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.Stamp;
import dev.switchback.stores.postgres.shard.OwedValues;
import dev.switchback.stores.postgres.shard.PostgresShard;
import dev.switchback.stores.postgres.shard.Refit;
import dev.switchback.stores.postgres.shard.Site;
import dev.switchback.stores.postgres.sql.Scope;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One end of a link, on one PostgreSQL server.
 *
 * @param ending of each call that writes records
 * @param newShardCheck fails unless the link's new shard may be given the move's tables
 * @param orderCheck fails unless the link's two shards sort its keys alike
 */
public record PostgresSide(
        Site site,
        Move move,
        int link,
        Ending ending,
        Takeover takeover,
        Consumer<DatasetOrders> newShardCheck,
        Consumer<DatasetOrders> orderCheck)
        implements Side {
    /** All links of a move begin at the same moment, and on a small machine would together leave no processor for the clients. */
    private static final WorkQueue INSTALLS =
            new WorkQueue(Math.max(1, Runtime.getRuntime().availableProcessors() / 4), Duration.ofSeconds(5));

    @Override
    public Shard shard() {
        return new PostgresShard(site, ending);
    }

    @Override
    public Fences fences() {
        return new PostgresFences(this);
    }

    @Override
    public Outbox outbox() {
        return new PostgresOutbox(site, link);
    }

    @Override
    public Decisions decisions() {
        return new PostgresDecisions(site, link);
    }

    @Override
    public Seals seals() {
        return new PostgresSeals(site, link, takeover);
    }

    @Override
    public Copies copies() {
        return new PostgresCopies(site, link);
    }

    @Override
    public Contents contents() {
        return new PostgresContents(site, link, ending);
    }

    @Override
    public Versions versions() {
        return new PostgresVersions(site, link);
    }

    @Override
    public Ranges ranges() {
        return new PostgresRanges(site, link);
    }

    @Override
    public Tombstones tombstones() {
        return new PostgresTombstones(new LinkCalls(site, link));
    }

    @Override
    public Journal journal() {
        return new PostgresJournal(new LinkCalls(site, link));
    }

    @Override
    public Optional<SideLook> look(DatasetOrders orders, String oldFingerprint) {
        site.server().standbys().notesOf(site.names()).clearIfDue(site.server(), site.names());
        return new MoveLooker(site, asOrdered(orders), link).look(orders, oldFingerprint);
    }

    @Override
    public List<Blocker> obstaclesToCutover() {
        String writers = "[]";
        try (Session old = takeover.peerOf().apply(link).server().background()) {
            if (old.hasRelation(site.names().move() + ".port_writers")) {
                writers = old.texts(site.names().scope().render("move/move_preparing#writers"))
                        .getFirst();
            }
        }
        try (Session session = site.server().background()) {
            return Preparing.of(
                            session, Installed.require(session, site.names()).tables(), writers)
                    .againstCutover();
        }
    }

    @Override
    public void install(DatasetOrders orders, LockAttempt attempt) {
        INSTALLS.inTurn(() -> {
            if (!move.isOld()) {
                newShardCheck.accept(orders);
            }
            new MoveInstaller(site, asOrdered(orders), attempt).install(orders);
        });
    }

    @Override
    public void warmCourier() {
        site.server().warming().courier(site.server(), site.names(), link);
    }

    @Override
    public void warmTraffic(int sessions) {
        site.server().warming().traffic(site.server(), site.names(), link, sessions);
    }

    @Override
    public String armTriggers(DatasetOrders orders, LockAttempt attempt) {
        if (!move.isOld()) {
            orderCheck.accept(orders);
        }
        return new MoveInstaller(site, asOrdered(orders), attempt).armTriggers(orders);
    }

    @Override
    public void shutOutReaders() {
        new OldReaders(site).shutOutIndexes();
        new OldReaders(site).shutOut(move.layout().id(), null);
    }

    @Override
    public void outlastReaders(LockAttempt attempt) {
        new OldReaders(site).shutOut(move.layout().id(), attempt);
    }

    @Override
    public Basis basis() {
        try (Session session = site.server().foreground()) {
            // No verdict covers a row that is in no record.
            return new Basis(Keyless.fault(session, site.names())
                    .map(Blocker::code)
                    .orElseGet(() -> session.texts(site.names().scope().render("move/move_fences#basis"))
                            .getFirst()));
        }
    }

    @Override
    public void requireBasis(Basis ofOld) {
        try (Session session = site.server().foreground()) {
            session.texts(site.names().scope().render("move/move_fences#require_basis"), link, ofOld.fingerprint());
        }
    }

    @Override
    public boolean build() {
        Scope scope = site.names().scope().with("layout", move.layout().id());
        try (Session session = site.server().background()) {
            if (!session.isTrue(scope.render("move/move_ranges#all_copied"))) {
                return false;
            }
        }
        return Builder.alone(site.server(), site.names(), session -> {
            if (!session.isTrue(scope.fill("SELECT NOT built AND layout = ${layout} FROM ${move}.move"))) {
                return "";
            }
            move.transplant().indexes().forEach(index -> Builder.build(session, index));
            List<String> tables =
                    Installed.read(session, site.names()).orElseThrow().tables();
            session.execute("ANALYZE " + String.join(", ", tables));
            return Facts.agreeOnBuiltIndexes(session, site.names())
                    + scope.fill("UPDATE ${move}.move SET built = true WHERE layout = ${layout};");
        });
    }

    @Override
    public void prepareRefit(DatasetOrders orders, LockAttempt attempt) {
        refitFor(orders).prepare(attempt);
    }

    @Override
    public void refit(DatasetOrders orders, LockAttempt attempt) {
        refitFor(orders).run(attempt, swapping -> takeover.allowsSwap(swapping, move, attempt));
    }

    private Refit refitFor(DatasetOrders orders) {
        Move ordered = asOrdered(orders);
        if (move.isOld() && !Alteration.of(ordered.amendment()).annexes().isEmpty()) {
            new RowIndexes(site, ordered).build();
        }
        return new Refit(site, orders.layout(), ordered.layout(), ordered, ordered.amendment());
    }

    @Override
    public boolean carryValues(DatasetOrders orders) {
        return new OwedValues(site).carrySome(orders, move.isOld(), link, ending);
    }

    @Override
    public void addRules(DatasetOrders orders, LockAttempt attempt) {
        Amendment amendment = asOrdered(orders).amendment();
        Stamp owing = new Stamp(Stamp.FORMAT, Stamp.numberOf(amendment), true, false);
        if (Alteration.of(amendment).carried().isEmpty()) {
            return;
        }
        Builder.alone(site.server(), site.names(), session -> {
            if (!Stamp.read(session, site.names()).equals(owing)) {
                return "";
            }
            Alteration.of(amendment).carried().stream()
                    .filter(rule -> !rule.isIn(session))
                    .forEach(rule -> add(session, rule, attempt));
            Facts.agree(
                    session,
                    site.names(),
                    Alteration.of(amendment).carried().stream()
                            .map(each -> each.rule().key())
                            .toList());
            return owing.settle(site.names());
        });
    }

    private void add(Session session, CarriedRule rule, LockAttempt attempt) {
        Optional.ofNullable(rule.index()).ifPresent(index -> Builder.build(session, index));
        List<String> table = List.of(rule.rule().relation());
        for (CarriedRule.Step step : rule.steps()) {
            site.step(
                    table,
                    Site.LockMode.EVERYONE,
                    own -> own.begin("")
                            .commit((step.scans() ? "" : site.lock(table, Site.LockMode.EVERYONE, attempt))
                                    + step.sql()));
        }
    }

    /** An amendment changes a move's orders while its sides stay open. */
    private Move asOrdered(DatasetOrders orders) {
        return Move.of(orders, link, move.isOld());
    }
}
