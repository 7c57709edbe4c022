package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.Watch;
import dev.switchback.stores.postgres.jdbc.ChangePoller;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.jdbc.SharedCall;
import dev.switchback.stores.postgres.jdbc.Subjects;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Has a database's {@link ChangePoller} cover what one dataset's looks read there. */
public final class PostgresWatch implements Watch {
    private final DatasetShard datasetShard;
    private final ChangePoller pulse;
    private final @Nullable String glance;
    private final boolean followsRights;
    private final Function<Supplier<Optional<Subjects>>, Optional<Subjects>> reading;
    private ChangePoller.@Nullable Listener listener;

    /** {@code glance} is as in {@link ChangePoller#listen}. */
    public static Watch ofIndex(DatasetShard datasetShard, ChangePoller pulse, String glance) {
        return new PostgresWatch(datasetShard, pulse, glance, false, Supplier::get);
    }

    private PostgresWatch(DatasetShard datasetShard, ChangePoller pulse, @Nullable String glance) {
        this(
                datasetShard,
                pulse,
                glance,
                true,
                glance == null ? datasetShard.server().routineLooks()::inTurn : Supplier::get);
    }

    private PostgresWatch(
            DatasetShard datasetShard,
            ChangePoller pulse,
            @Nullable String glance,
            boolean followsRights,
            Function<Supplier<Optional<Subjects>>, Optional<Subjects>> reading) {
        this.reading = reading;
        this.followsRights = followsRights;
        this.datasetShard = datasetShard;
        this.pulse = pulse;
        this.glance = glance;
    }

    /** With no migration, our own tables change only by orders and restarts. */
    public static Watch ofShard(DatasetShard datasetShard, ChangePoller pulse, @Nullable MigrationOrders migration) {
        return new PostgresWatch(
                datasetShard,
                pulse,
                migration == null
                        ? null
                        : datasetShard
                                .names()
                                .template()
                                .with("quietMillis", Looker.quietSeconds(migration.plan()) * 1000)
                                .render("jdbc/pulse#glance_at_mirror"));
    }

    /** A server's links rest on the same subjects, and share the call that reads them. */
    public static Watch ofLink(
            DatasetShard datasetShard, ChangePoller pulse, SharedCall<Object, Optional<Subjects>> shared) {
        return new PostgresWatch(
                datasetShard,
                pulse,
                datasetShard.names().template().render("jdbc/pulse#glance_at_links"),
                true,
                read -> shared.ask(datasetShard.names(), read));
    }

    @Override
    public boolean cover(Runnable changed) {
        Optional<Subjects> found = reading.apply(this::subjects);
        if (found.isPresent() && (listener == null || !listener.subjects().equals(found.get()))) {
            close();
            listener = pulse.listen(found.get(), glance, changed);
        }
        return found.isPresent();
    }

    private Optional<Subjects> subjects() {
        Names names = datasetShard.names();
        String schemas = Sql.textArray(List.of(names.state(), names.code(), names.sql(), names.move(), names.feed()));
        try (Session session = datasetShard.server().brief()) {
            return session
                    .records(names.template().with("schemas", schemas).render("jdbc/pulse#subjects"), Subjects.class)
                    .stream()
                    .findFirst()
                    .filter(_ -> !LookStart.hasWorkLeft(session, names, followsRights));
        } catch (StoreException _) {
            // The next look tells what is wrong, unless a step was only replacing the functions.
            return Optional.empty();
        }
    }

    @Override
    public boolean takeChange() {
        return listener != null && listener.takeChange();
    }

    @Override
    public void close() {
        if (listener != null) {
            listener.close();
            listener = null;
        }
    }
}
