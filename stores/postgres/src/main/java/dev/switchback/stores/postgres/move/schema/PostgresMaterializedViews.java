package dev.switchback.stores.postgres.move.schema;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.MaterializedViews;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;

/** Runs move_refreshes.sql. */
public record PostgresMaterializedViews(DatasetShard datasetShard, boolean isOld) implements MaterializedViews {
    private static final String QUERIES = "move/move_refreshes#";

    @Override
    public List<Age> ages() {
        String move = datasetShard.names().move();
        try (Session session = datasetShard.server().foreground()) {
            if (!isOld && !session.isTrue("SELECT built FROM " + move + ".move")) {
                return List.of();
            }
            session.execute(query("count"));
            return session.records(query("ages"), Age.class);
        }
    }

    @Override
    public boolean catchUpWith(Age other, boolean hasAllRecords) {
        try (Session session = datasetShard.server().background()) {
            session.begin("").texts(query("lock"), other.name()).forEach(session::execute);
            if (!session.isTrue(query("has_all_records"), hasAllRecords)) {
                throw StoreException.notReady("a materialized view waits for its store's readmit");
            }
            if (!isOld && !hasAllRecords && session.isTrue(query("is_unfit_mirror"))) {
                // It stays behind until its records are right, and the store declines any cutover until then.
                return false;
            }
            session.records(query("ages"), Age.class).stream()
                    .filter(own -> own.name().equals(other.name()) && own.isBehind(other))
                    .forEach(own -> repeat(session, own, other));
            session.commit("");
            return true;
        }
    }

    private void repeat(Session session, Age own, Age other) {
        boolean concurrently = other.filled() && session.isTrue(query("may_refresh_concurrently"), own.name());
        Optional<String> failure = refresh(session, own.name(), concurrently, other.filled());
        if (failure.isPresent() && !session.isTrue(query("is_the_applications"), own.name())) {
            noteFailure(session, own.name(), failure.get());
        } else {
            session.texts(
                    query("note"),
                    Math.max(own.ofOld(), other.ofOld()),
                    Math.max(own.ofNew(), other.ofNew()),
                    own.name());
        }
    }

    /** Rows that came since may fail its query. That must not keep both stores closed, so it only says why. */
    Optional<String> refresh(Session session, String view, boolean concurrently, boolean filled) {
        session.execute(query("as_plain_sql") + "; SAVEPOINT refreshing");
        try {
            session.execute("REFRESH MATERIALIZED VIEW " + (concurrently ? "CONCURRENTLY " : "") + view
                    + (filled ? "" : " WITH NO DATA"));
            return Optional.empty();
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.FAILED && e.kind() != StoreException.Kind.REJECTED) {
                throw e;
            }
            session.execute("ROLLBACK TO refreshing");
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** It may be behind, and is emptied, so that its readers fail and are not shown earlier rows than they have seen. */
    void noteFailure(Session session, String view, String why) {
        var _ = refresh(session, view, false, false);
        session.texts(query("note_failure"), why, view);
    }

    @Override
    public Optional<Blocker> fault() {
        try (Session session = datasetShard.server().brief()) {
            return fault(session);
        }
    }

    public Optional<Blocker> fault(Session session) {
        return session.texts(query("failures")).stream()
                .findFirst()
                .map(failure -> Blocker.of(
                        "view_not_refreshed",
                        "the " + (isOld ? "old" : "new") + " store cannot refresh the materialized view " + failure,
                        "mend the rows that fail its query, or refresh it there yourself; an agent keeps trying"));
    }

    @Override
    public void learnLastAges(List<Age> ofNew, Epoch detach) {
        try (Session session = datasetShard.server().brief()) {
            ofNew.forEach(age ->
                    session.texts(query("vouch"), age.filled(), age.ofOld(), age.ofNew(), age.name(), detach.value()));
        }
    }

    @Override
    public Doubtful holdDoubtful() {
        return DoubtfulViews.hold(this);
    }

    String query(String name) {
        return template().render(QUERIES + name);
    }

    SqlTemplate template() {
        SqlTemplate template = datasetShard.names().template().with("isOld", isOld);
        return template.with("views", template.render(QUERIES + "views"));
    }
}
