package dev.switchback.client;

import dev.switchback.protocol.Backoff;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.SqlTicket;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the server for one transaction. It tries where the routes point, then the other stores, and goes round again
 * while a handoff or readmit has all of them closed.
 */
final class Search {
    // A store that the routes do not point to may be dead, and must not hold up the one that they do.
    static final Duration GLANCE = Duration.ofMillis(10);
    private static final Duration ROUTES_AGE_IN_A_MOVE = Duration.ofSeconds(1);

    private final Stores stores;
    private final @Nullable String placementValue;
    private final Settings settings;
    private final @Nullable Beginning beginning;
    private final Backoff backoff;
    private final Map<Server, CompletableFuture<Session>> sessions = new HashMap<>();
    private final Map<String, SQLException> refusals = new LinkedHashMap<>();
    private List<Session> held = List.of();

    record Found(Session session, @Nullable SqlTicket ticket) {}

    /**
     * How a transaction is to begin.
     *
     * @param modes clauses of SET TRANSACTION
     * @param autoCommit the application's, or null if it is the pools'
     */
    record Beginning(List<String> modes, @Nullable Boolean autoCommit) {}

    /** With no {@code beginning}, any server that can be reached will do. */
    Search(Stores stores, @Nullable String placementValue, Settings settings, @Nullable Beginning beginning) {
        this.stores = stores;
        this.placementValue = placementValue;
        this.settings = settings;
        this.beginning = beginning;
        this.backoff = new Backoff(stores.patience());
    }

    /** Inside a transaction that the driver has begun by itself, and so on no other server. */
    Found joinOn(Session session) throws SQLException {
        return new Found(session, beginOn(session.connection(), new Beginning(List.of(), false)));
    }

    /** One of {@code own} is used if it will do. They stay the caller's to retire. */
    Found run(List<Session> own) throws SQLException {
        held = own;
        stores.routes().awaitFirst();
        try {
            while (true) {
                for (Server server : candidates()) {
                    Found found = attempt(server);
                    if (found != null) {
                        sessions.remove(server);
                        return found;
                    }
                    stores.routes().refresh();
                }
                giveUpIfInVain();
                if (backoff.isOver() || !Routers.pause(backoff)) {
                    throw outOfTime();
                }
            }
        } finally {
            sessions.forEach(Server::abandon);
        }
    }

    private List<Server> candidates() throws SQLException {
        Scope scope = stores.scope(placementValue);
        Set<String> authorities = scope == null ? Set.of() : scope.authorities();
        List<Server> candidates = new ArrayList<>();
        stores.servers().forEach((store, shards) -> {
            OptionalInt shard =
                    shards.size() == 1 ? OptionalInt.of(0) : scope == null ? OptionalInt.empty() : scope.shardIn(store);
            if (shard.isPresent() && (scope == null || isComplete(store, scope))) {
                candidates.add(authorities.contains(store) ? 0 : candidates.size(), shards.get(shard.getAsInt()));
            }
        });
        return candidates;
    }

    private boolean isComplete(String store, Scope scope) {
        return !scope.stores().contains(store)
                || scope.shardsOf(store)
                        == stores.servers().getOrDefault(store, List.of()).size();
    }

    private @Nullable Found attempt(Server server) throws SQLException {
        Session session = null;
        try {
            session = session(server);
            Found found = open(session);
            // The watch may have cut it just as it answered, going by routes that were behind.
            if (session.isBroken()) {
                throw SqlFailures.noStore("it answered too late", null);
            }
            return found;
        } catch (SQLException refused) {
            refusals.put(server.store(), refused);
            if (session != null && session.isBroken() && sessions.remove(server) != null) {
                session.retire();
            }
            if (SqlFailures.is(refused, SqlTicket.WRONG_SHARD) && !pointsAwayFrom(server)) {
                throw SqlFailures.misuse(
                        "a data source of " + server.store()
                                + " leads to the wrong shard, so give one for each shard, in the"
                                + " order of the store's definition: " + refused.getMessage(),
                        "08004");
            }
            // Bad data, credentials, rights or settings: waiting would change nothing.
            if (SqlFailures.is(refused, "22", "28", "42501", "0A", "25") && !pointsAwayFrom(server)) {
                throw refused;
            }
            return null;
        }
    }

    private Session session(Server server) throws SQLException {
        for (Session own : held) {
            if (own.server() == server && !own.isBroken()) {
                return own;
            }
        }
        CompletableFuture<Session> connecting =
                sessions.computeIfAbsent(server, each -> each.connect(stores.routes(), () -> isInVain(each)));
        boolean unsure = stores.routes().latest() == null;
        while (!Background.await(connecting, unsure || pointsAwayFrom(server) ? GLANCE : Watch.INTERVAL)) {
            stores.routes().refresh();
            if (unsure || isInVain(server) || Thread.currentThread().isInterrupted()) {
                throw SqlFailures.noStore("it has not taken a connection", null);
            }
        }
        try {
            return connecting.join();
        } catch (CompletionException failed) {
            sessions.remove(server);
            throw failed.getCause() instanceof SQLException known
                    ? known
                    : SqlFailures.noStore(String.valueOf(failed.getCause()), failed.getCause());
        }
    }

    private Found open(Session session) throws SQLException {
        try (Watch unused = new Watch(session, stores.routes(), () -> isInVain(session.server()))) {
            try {
                stores.autoCommit().complete(session.poolAutoCommit());
                session.server().meet(session);
                settings.bringUp(session);
                return new Found(session, beginning == null ? null : beginOn(session.connection(), beginning));
            } catch (SQLException refused) {
                session.rollBack();
                throw refused;
            }
        }
    }

    private @Nullable SqlTicket beginOn(Connection connection, Beginning how) throws SQLException {
        if (connection.isReadOnly() && Objects.requireNonNullElseGet(how.autoCommit(), stores.autoCommit()::join)) {
            // The driver would begin it READ ONLY, which it does not make a statement in auto-commit mode.
            send(connection, "BEGIN");
        }
        connection.setAutoCommit(false);
        if (!how.modes().isEmpty()) {
            // The begin statement is a query, and after one the level can only be set to what it already is.
            send(connection, "SET TRANSACTION " + String.join(", ", how.modes()));
        }
        String json;
        try (PreparedStatement statement = connection.prepareStatement(SqlTicket.beginStatement(stores.dataset()))) {
            statement.setString(1, placementValue);
            try (ResultSet row = statement.executeQuery()) {
                json = row.next() ? row.getString(1) : null;
            }
        }
        if (json == null) {
            return null;
        }
        SqlTicket ticket = Json.read(json, SqlTicket.class);
        var unused = stores.routes().refreshIfOlderThan(ROUTES_AGE_IN_A_MOVE);
        Scope scope = stores.scope(placementValue);
        if (scope != null && scope.supersedes(ticket)) {
            throw new NotAuthorityException("it has been detached", null);
        }
        return ticket;
    }

    private static void send(Connection connection, String sql) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.execute();
        }
    }

    private boolean isInVain(Server server) throws SQLException {
        return backoff.isOver() || pointsAwayFrom(server);
    }

    private boolean pointsAwayFrom(Server server) throws SQLException {
        return stores.pointAwayFrom(server, placementValue);
    }

    private void giveUpIfInVain() throws SQLException {
        if (obstacle() == null) {
            stores.routes().refresh();
            return;
        }
        stores.routes().awaitRefresh();
        SQLException obstacle = obstacle();
        // A caller that needs no transaction yet can wait for a store that is merely slow to connect.
        if (obstacle != null
                && (beginning != null || sessions.isEmpty() || backoff.elapsed().compareTo(Watch.INTERVAL) > 0)) {
            throw obstacle;
        }
    }

    /** Why this data source cannot use the store that the routes point to. */
    private @Nullable SQLException obstacle() throws SQLException {
        Scope scope = stores.scope(placementValue);
        if (scope == null) {
            return null;
        }
        for (String store : scope.authorities()) {
            int shards = scope.shardsOf(store);
            if (!stores.servers().containsKey(store)) {
                return new NotAuthorityException(
                        "the authority is the store " + store + ", which this data source was not given", null);
            } else if (!isComplete(store, scope)) {
                return SqlFailures.misuse(
                        "give a data source for each of the " + shards + " shards of " + store, "08004");
            } else if (shards > 1 && placementValue == null) {
                return SqlFailures.misuse(
                        "the store " + store + " has " + shards + " shards, so a connection needs a placement value",
                        "08004");
            }
        }
        return null;
    }

    private SQLException outOfTime() throws SQLException {
        Scope scope = stores.scope(placementValue);
        StringBuilder why = new StringBuilder("no store opened as the authority for " + stores.dataset() + " within "
                + backoff.elapsed().toMillis() + " ms");
        if (scope != null && scope.authorities().size() > 1) {
            why.append("; a canary divides its records, so a connection needs a placement value");
        }
        refusals.forEach(
                (store, refusal) -> why.append("; ").append(store).append(": ").append(refusal.getMessage()));
        RuntimeException routesFailure = stores.routes().failure();
        if (routesFailure != null) {
            why.append("; routes: ").append(routesFailure.getMessage());
        }
        SQLException cause = refusals.values().stream().findFirst().orElse(null);
        // The routes may be behind a handoff to a store that this data source was not given.
        boolean maybeElsewhere = scope != null
                && !stores.servers().keySet().containsAll(scope.stores())
                && refusals.values().stream().allMatch(refusal -> SqlFailures.is(refusal, SqlTicket.NOT_AUTHORITY));
        return maybeElsewhere
                ? new NotAuthorityException(why.toString(), cause)
                : SqlFailures.noStore(why.toString(), cause);
    }
}
