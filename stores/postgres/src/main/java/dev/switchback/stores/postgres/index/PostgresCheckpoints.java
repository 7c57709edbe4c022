package dev.switchback.stores.postgres.index;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.stores.api.Checkpoints;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.postgres.catalog.DumpAndPublicationRights;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.FeedFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs the statements of feed_checkpoints.sql. */
record PostgresCheckpoints(DatasetShard datasetShard, LayoutId layout) implements Checkpoints {

    private static final int VERSIONS_AT_ONCE = 20_000;

    @Override
    public Optional<Trust> trust() {
        // Searches wait for it.
        try (Session session = datasetShard.server().foreground()) {
            if (!FeedFormat.exists(session, datasetShard.names())) {
                return Optional.empty();
            }
            return session
                    .query(
                            statement("trust"),
                            row -> new Trust(row.getLong(1), Json.read(row.getString(2), SearchStore.Runs.class)),
                            layout.value())
                    .stream()
                    .findFirst();
        }
    }

    @Override
    public boolean replaceTrust(long lastWitness, Trust next) {
        return update("replace_trust", next.witness(), Json.text(next.runs()), layout.value(), lastWitness);
    }

    @Override
    public Optional<Place> place() {
        try (Session session = datasetShard.server().background()) {
            return FeedFormat.exists(session, datasetShard.names())
                    ? session.records(statement("place"), Place.class, layout.value()).stream()
                            .findFirst()
                    : Optional.empty();
        }
    }

    @Override
    public void keep(Place place, long witness) {
        // On shard 0 the witness changes only together with its runs.
        update("keep", place.horizon(), place.unposted(), datasetShard.index() == 0 ? 0 : witness, layout.value());
    }

    @Override
    public Optional<Long> door() {
        try (Session session = datasetShard.server().background()) {
            return session.query(statement("door"), row -> row.getLong(1), layout.value()).stream()
                    .findFirst();
        }
    }

    @Override
    public void useDoor(long door) {
        update("use_door", door, layout.value());
    }

    @Override
    public void noteRepair() {
        update("note_repair", layout.value());
    }

    @Override
    public boolean writesSuffice() {
        return holds("writes_suffice");
    }

    @Override
    public boolean copied() {
        return holds("copied");
    }

    @Override
    public List<Feed.Stamp> versionsAfter(@Nullable List<String> key, boolean recent) {
        try (Session session = datasetShard.server().background()) {
            return session.query(
                    datasetShard.names().template().fill("SELECT * FROM ${feed}.versions_after(?, ?::text[], ?, ?)"),
                    PostgresFeed::stamp,
                    Parcels.parameters(layout.value(), key, VERSIONS_AT_ONCE, recent));
        }
    }

    @Override
    public void voidVerdict() {
        update("void_verdict", layout.value());
    }

    @Override
    public Optional<String> aliasFilter() {
        try (Session session = datasetShard.server().brief()) {
            return session.hasRelation(datasetShard.names().feed() + ".alias_filters")
                    ? session.texts(statement("alias_filter"), layout.value()).stream()
                            .filter(Objects::nonNull)
                            .findFirst()
                    : Optional.empty();
        }
    }

    @Override
    public void keepAliasFilter(@Nullable String filter) {
        if (!aliasFilter().equals(Optional.ofNullable(filter))) {
            try (Session session = datasetShard.server().brief()) {
                session.begin("").execute(statement("alias_filters"));
                new DumpAndPublicationRights(session, datasetShard.names()).afterCreatingOurs();
                session.texts(statement("keep_alias_filter"), layout.value(), filter);
                session.commit("");
            }
        }
    }

    private boolean holds(String name) {
        try (Session session = datasetShard.server().background()) {
            return session.isTrue(statement(name), layout.value());
        }
    }

    private boolean update(String name, Object... values) {
        try (Session session = datasetShard.server().background()) {
            return !session.query(statement(name), _ -> true, values).isEmpty();
        }
    }

    private String statement(String name) {
        return datasetShard.names().template().render("index/feed_checkpoints#" + name);
    }
}
