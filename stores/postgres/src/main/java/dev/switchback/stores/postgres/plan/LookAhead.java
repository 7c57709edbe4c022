package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.operator.Misfits;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.catalog.Table.ForeignKey;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.OwnZone;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.shard.MisfitList;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Goes on from a {@link Rehearsal}, in its transaction, with batch after batch of real records. The new tables keep their
 * rows until that is rolled back, so a duplicate is found however far apart its halves are.
 */
public record LookAhead(Inspector inspector, Misfits.OfPlan question) {
    static final String OUT_OF_TIME = "the time ran out; give --look-ahead more";

    public Misfits run() {
        if (question.plan().layout().holdsAGroup()) {
            return new Misfits(List.of(), null, "a group's tables move as they are, so no record was tried");
        }
        Orphans orphans = new Orphans(
                question.plan(), System.nanoTime() + question.lookAhead().toNanos());
        Misfits ofRecords = tryRecords();
        List<Misfits> ofRows = inspector.onEveryShard(question.plan().store(), orphans::find);
        return MisfitList.joined(
                Stream.concat(Stream.of(ofRecords), ofRows.stream()).toList());
    }

    private Misfits tryRecords() {
        Inspection.OfPlan request = question.plan();
        StoreSpec target = request.target();
        if (target == null) {
            return MisfitList.joined(inspector.onEveryShard(request.store(), this::inOneStore));
        }
        FreshColumns.await(inspector, request.store(), realNames());
        MovePlanner.Groundwork groundwork = new MovePlanner(inspector, request, target).groundwork();
        return MisfitList.joined(
                inspector.onEveryShard(target, (session, shard) -> inAMove(groundwork, target, session, shard)));
    }

    private Misfits inOneStore(Session session, int shard) {
        Rehearsal.Outcome rehearsed = Rehearsal.run(session, question.plan());
        Batches source = new Batches.Shadowed(session, realNames(), rehearsed);
        int sampled = rehearsed.sample().records();
        return tryAll(session, rehearsed.blueprint(), question.plan().store(), shard, source, sampled);
    }

    private Misfits inAMove(MovePlanner.Groundwork groundwork, StoreSpec target, Session session, int shard) {
        Blueprint blueprint = Objects.requireNonNull(
                groundwork.rehearse(session, shard, List.of()).blueprint());
        // This transaction is idle while an old shard answers.
        session.execute("SET LOCAL idle_in_transaction_session_timeout = '1min'");
        Batches source = new Batches.Fetched(
                inspector,
                question.plan().store(),
                realNames(),
                groundwork.slicing(),
                shard,
                SampledRecords.of(
                        blueprint.keys().names(),
                        groundwork.slicing().keyColumns(),
                        groundwork.origins().getFirst()));
        return tryAll(session, blueprint, target, shard, source, 0);
    }

    private Misfits tryAll(
            Session session, Blueprint blueprint, StoreSpec store, int shard, Batches source, long sampled) {
        long began = System.nanoTime();
        Names scratch = blueprint.keys().names();
        session.execute(blueprint.template().render("shard/misfits#try_function"));
        List<String> locked = lockedAgainstWriters(session, store, shard);
        int most = MisfitList.shareOf(store.shards().size());
        long tried = sampled;
        String incomplete = null;
        for (Optional<Batches.Batch> batch = source.next(); batch.isPresent(); batch = source.next()) {
            if (!locked.isEmpty()) {
                incomplete = "going on would hold up the writers of " + String.join(", ", locked)
                        + ", which the plan's SQL locks";
                break;
            }
            if (System.nanoTime() - began >= question.lookAhead().toNanos()) {
                incomplete = OUT_OF_TIME;
                break;
            }
            OwnZone.execute(session, scratch, batch.get().statements());
            tried += batch.get().size();
            if (session.number("SELECT " + scratch.code() + ".try_records()") > most) {
                break;
            }
        }
        for (ForeignKey key :
                Objects.requireNonNull(blueprint.migration()).expansion().heldBack()) {
            session.execute(noteViolators(blueprint, key, source.parentOf(key), most + 1));
        }
        return MisfitList.read(
                session, store.shardName(shard), scratch.state() + ".misfits", "true", most, tried, incomplete);
    }

    /** Within one store the new tables' foreign keys are added after the copy, so storing a record does not try them. */
    private static String noteViolators(Blueprint blueprint, ForeignKey key, String parent, int limit) {
        Expansion expansion = Objects.requireNonNull(blueprint.migration()).expansion();
        return blueprint
                .template()
                .with("reason", Sql.literal("it violates foreign key constraint \"" + key.name() + "\""))
                .with(
                        "key",
                        blueprint
                                .keys()
                                .of(
                                        "t.",
                                        Objects.requireNonNull(
                                                expansion.recordKeys().get(key.table()))))
                .with("table", key.table())
                .with("columns", Sql.columns("t.", key.columns()))
                .with("parent", parent)
                .with("parentColumns", Sql.columns("p.", key.parentColumns()))
                .with("limit", limit)
                .render("shard/misfits#note_violators");
    }

    private Names realNames() {
        return Names.of(question.plan().plan().dataset());
    }

    /** Another session sees only the tables that the rehearsal did not make. */
    private List<String> lockedAgainstWriters(Session session, StoreSpec store, int shard) {
        Object held = session.texts(new SqlTemplate().render("shard/misfits#locked_against_writers"))
                .toArray(String[]::new);
        return inspector.onShard(
                store, shard, (other, _) -> other.texts(new SqlTemplate().render("shard/misfits#tables_among"), held));
    }
}
