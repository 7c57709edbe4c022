package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.Watch;
import dev.switchback.stores.postgres.jdbc.Pulse;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.jdbc.Subjects;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Has a database's {@link Pulse} cover what one dataset's looks read there. */
public final class PostgresWatch implements Watch {
    private final Site site;
    private final Pulse pulse;
    private final @Nullable String glance;
    private Pulse.@Nullable Listener listener;

    /** {@code glance} is as in {@link Pulse#listen}. */
    public PostgresWatch(Site site, Pulse pulse, @Nullable String glance) {
        this.site = site;
        this.pulse = pulse;
        this.glance = glance;
    }

    /** With no migration, our own tables change only by orders and restarts. */
    public static Watch ofShard(Site site, Pulse pulse, @Nullable MigrationOrders migration) {
        return new PostgresWatch(
                site,
                pulse,
                migration == null
                        ? null
                        : site.names()
                                .scope()
                                .with("quietMillis", Looker.quietSeconds(migration.plan()) * 1000)
                                .render("jdbc/pulse#glance_at_mirror"));
    }

    public static Watch ofLink(Site site, Pulse pulse, int link) {
        return new PostgresWatch(
                site, pulse, site.names().scope().with("link", link).render("jdbc/pulse#glance_at_link"));
    }

    @Override
    public boolean cover(Runnable changed) {
        Optional<Subjects> found = glance == null ? site.server().routineLooks().inTurn(this::subjects) : subjects();
        if (found.isPresent() && (listener == null || !listener.subjects().equals(found.get()))) {
            close();
            listener = pulse.listen(found.get(), glance, changed);
        }
        return found.isPresent();
    }

    private Optional<Subjects> subjects() {
        Names names = site.names();
        String schemas = Sql.textArray(List.of(names.state(), names.code(), names.sql(), names.move(), names.feed()));
        try (Session session = site.server().brief()) {
            return session
                    .records(names.scope().with("schemas", schemas).render("jdbc/pulse#subjects"), Subjects.class)
                    .stream()
                    .findFirst()
                    .filter(_ -> !LookStart.hasWorkLeft(session, names));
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
