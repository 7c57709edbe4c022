package dev.switchback.stores.postgres.deploy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.stores.api.Deploys;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.codegen.SpentCode;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.jdbc.Standbys;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.plan.LaterRelease;
import dev.switchback.stores.postgres.shard.Builder;
import dev.switchback.stores.postgres.shard.DatasetShard;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Runs move_deploy_steps.sql in one store. */
public record PostgresDeploys(DatasetShard datasetShard, boolean isOld, Server newServer) implements Deploys {
    static final String STEPS = "move/move_deploy_steps#";

    /** Of a script. */
    private record Heading(String id, int follows, String holder, String run) {}

    private record Standing(boolean isOffered, boolean hasCommitted, boolean hasOwnWrites) {}

    /** Outbox entries, as the texts of three arrays. */
    private record Entries(String keys, String epochs, String counters) {}

    /** As plan_index gives it. */
    private record IndexPlan(String name, String create, Map<String, String> settings) {}

    @Override
    public boolean areKnown() {
        try (Session session = datasetShard.server().brief()) {
            return session.isTrue(step("is_known"));
        }
    }

    @Override
    public boolean offer(String script) {
        Heading heading = Json.read(script, Heading.class);
        try (Session session = datasetShard.server().brief()) {
            session.begin("").texts(step("offer"), heading.id());
            session.commit("");
            return session.isTrue(step("is_still_held"), heading.run(), heading.holder(), heading.id());
        }
    }

    @Override
    public void land(String script, DatasetOrders orders) {
        Heading heading = Json.read(script, Heading.class);
        LaterRelease release;
        try (Session session = newServer.brief()) {
            release = LaterRelease.of(session);
        }
        try (Session session = forStatements()) {
            if (!session.texts(step("claim"), heading.id()).isEmpty()) {
                session.execute(step("lock"));
                commit(
                        session,
                        new DeployLanding(datasetShard, orders, release, session)
                                .run(heading.id(), heading.follows(), script));
            }
        }
    }

    @Override
    public Optional<String> decide(String id) {
        try (Session session = datasetShard.server().background()) {
            Optional<String> record = Optional.ofNullable(
                    session.begin("").texts(step("decide"), id).getFirst());
            session.commit("");
            return record;
        }
    }

    @Override
    public boolean note(String id, String record) {
        try (Session session = datasetShard.server().background()) {
            return session.isTrue(step("note"), record, id, id);
        }
    }

    @Override
    public Optional<Offer> abandonedOffer() {
        try (Session session = datasetShard.server().brief()) {
            if (!session.isTrue(step("is_offered"))) {
                return Optional.empty();
            }
            session.begin("").execute(step("outlast_holder"));
            return session.records(step("offered"), Offer.class).stream().findAny();
        }
    }

    @Override
    public void withdraw(String id) {
        try (Session session = datasetShard.server().brief()) {
            session.texts(step("withdraw"), id);
        }
    }

    @Override
    public int amendment() {
        try (Session session = datasetShard.server().brief()) {
            return CodeVersion.read(session, datasetShard.names()).amendment();
        }
    }

    @Override
    public Optional<String> following(int amendment) {
        try (Session session = datasetShard.server().background()) {
            return session.texts(step("following"), amendment).stream().findAny();
        }
    }

    @Override
    public void takeIn(String record, DatasetOrders orders) {
        DeployRecord deploy = Json.read(record, DeployRecord.class);
        if (isOld) {
            clearWhatHasArrived();
        }
        try (Session session = forStatements()) {
            session.execute(step("lock"));
            if (CodeVersion.read(session, datasetShard.names()).amendment() != deploy.follows()) {
                return;
            }
            Standing standing = session.records(step("standing"), Standing.class, deploy.id())
                    .getFirst();
            if (!standing.hasCommitted()) {
                repeat(session, deploy, standing);
            }
            session.texts(datasetShard.names().template().render("move/move_keys#announce_order"), deploy.keyOrder());
            new DeploySwap(datasetShard, isOld, orders, session)
                    .run(deploy.script(), deploy.result(), standing.isOffered());
            commit(session, deploy);
        }
    }

    /** A backup has the entries that were in flight, and cannot send them before it has the deploy. */
    private void clearWhatHasArrived() {
        for (Optional<Entries> page = inFlight(); page.filter(this::hasArrived).isPresent(); page = inFlight()) {
            Entries arrived = page.get();
            try (Session session = datasetShard.server().background()) {
                session.texts(call("clear(0, NULL, ?, ?, ?)"), arrived.keys(), arrived.epochs(), arrived.counters());
            }
        }
    }

    private Optional<Entries> inFlight() {
        try (Session session = datasetShard.server().background()) {
            return session.records(step("in_flight"), Entries.class).stream().findAny();
        }
    }

    private boolean hasArrived(Entries entries) {
        try (Session session = newServer.brief()) {
            return !session.isTrue(step("lacks_any"), entries.keys(), entries.epochs(), entries.counters());
        }
    }

    /** A disk with the offer has every earlier write. Any other is sent those afterwards, which goes by their keys. */
    private void repeat(Session session, DeployRecord deploy, Standing standing) {
        if (!standing.isOffered()
                && (standing.hasOwnWrites() || !deploy.result().forgotten().isEmpty())) {
            throw new StoreException(
                    StoreException.Kind.FAILED,
                    "old_disk",
                    standing.hasOwnWrites()
                            ? "it has taken writes without that deploy"
                            : "that deploy dropped, renamed or gave another key to "
                                    + String.join(", ", deploy.result().forgotten()),
                    null);
        }
        session.execute(step("prepare_replay"));
        if (deploy.early() != null) {
            session.texts(call("store_early(?)"), deploy.early());
        }
        session.texts(call("replay_deploy(?::jsonb)"), deploy.script());
        if (standing.isOffered()) {
            session.texts(call("restore_places(?::jsonb)"), deploy.script());
            session.execute(step("note_lost"));
        }
    }

    private void commit(Session session, DeployRecord deploy) {
        session.texts(step("keep"), deploy.id(), deploy.follows(), Json.text(deploy));
        session.commit("");
        new SpentCode(datasetShard.names()).empty(session);
    }

    /** A client's statements may leave settings and temporary tables behind, so the session is not a pool's. */
    private Session forStatements() {
        Session session = datasetShard.server().apart();
        try {
            Standbys.awaitPresence(session);
            return session.begin("");
        } catch (StoreException e) {
            session.close();
            throw e;
        }
    }

    @Override
    public void buildIndex(String plan) {
        IndexPlan index = Json.read(plan, IndexPlan.class);
        try (Session session = datasetShard.server().building()) {
            // Behind a pooler they would stay with another's session.
            Map<String, String> own = session.isPooled() ? Map.of() : exchange(session, index.settings());
            try {
                Builder.build(session, new MoveSchema.Index(index.name(), index.create()));
            } finally {
                exchange(session, own);
            }
        }
    }

    /** Gives the settings that it has replaced. */
    private static Map<String, String> exchange(Session session, Map<String, String> settings) {
        Map<String, String> earlier = new HashMap<>();
        settings.forEach((name, value) -> earlier.put(
                name,
                session.texts(
                                "SELECT pg_catalog.current_setting(?), pg_catalog.set_config(?, ?, false)",
                                name,
                                name,
                                value)
                        .getFirst()));
        return earlier;
    }

    @Override
    public void dropIndex(String plan) {
        try (Session session = datasetShard.server().building()) {
            session.execute("DROP INDEX CONCURRENTLY IF EXISTS "
                    + Json.read(plan, IndexPlan.class).name());
        }
    }

    private String call(String function) {
        return "SELECT " + datasetShard.names().code() + "." + function;
    }

    private String step(String name) {
        return datasetShard.names().template().render(STEPS + name);
    }
}
