package dev.switchback.controller.api;

import dev.switchback.controller.decide.Quorum;
import dev.switchback.controller.raft.Replica;
import dev.switchback.core.state.State;
import dev.switchback.node.Door;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.access.Keyring;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandRequest;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who may call a controller. It stands before every route: a read needs a viewer, and anything else an operator. A
 * route that needs more says so with {@link #require}, {@link #requireOwner} or {@link Door#nodesOnly}.
 */
public final class Access implements Handler<RoutingContext> {
    private static final String CALLER = "caller";

    private final NodeServer server;
    private final Replica replica;
    private final Quorum quorum;
    private final TokenShares shares = new TokenShares();

    /** {@code token} is absent for the cluster's own token. */
    private record Caller(@Nullable Token token) {}

    public Access(NodeServer server, Replica replica, Quorum quorum) {
        this.server = server;
        this.replica = replica;
        this.quorum = quorum;
    }

    @Override
    public void handle(RoutingContext context) {
        String secret = Door.secretOf(context.request());
        if (server.door().isClusterToken(secret)) {
            context.put(CALLER, new Caller(null)).next();
            return;
        }
        if (!secret.startsWith(Token.SECRET_PREFIX)) {
            throw Door.unauthorized();
        }
        shares.take(Token.hashOf(secret), context);
        server.beforeTheBody(context, () -> {
            Token token = find(secret);
            Door.require(token, roleFor(context, token));
            context.put(CALLER, new Caller(token));
        });
    }

    /** Only the log can deny a token, because this controller may be behind. */
    private @Nullable Token find(String secret) {
        Token known = quorum.caughtUp() ? find(replica.state(), secret) : null;
        return known != null ? known : find(quorum.read(null), secret);
    }

    private static @Nullable Token find(State state, String secret) {
        return new Keyring(state.policy().tokens().values()).find(secret);
    }

    /** Which of the two roles a command needs depends on its body, so {@link #requireFor} checks that. */
    private static Role roleFor(RoutingContext context, @Nullable Token token) {
        HttpMethod method = context.request().method();
        if (method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD)) {
            return Role.VIEWER;
        }
        boolean mayApprove = token != null
                && token.has(Role.APPROVER)
                && context.normalizedPath().equals(CommandRequest.PATH);
        return mayApprove ? Role.APPROVER : Role.OPERATOR;
    }

    static boolean isOwner(RoutingContext context) {
        return namedToken(context).isEmpty();
    }

    static List<Role> rolesOf(RoutingContext context) {
        return Stream.of(Role.values())
                .filter(role ->
                        namedToken(context).map(token -> token.has(role)).orElse(true))
                .toList();
    }

    static void requireFor(RoutingContext context, Command command) {
        switch (command) {
            case Command.AddToken _,
                    Command.RotateToken _,
                    Command.ConfirmToken _,
                    Command.RevokeToken _,
                    Command.RevokeCertificate _ -> requireOwner(context);
            case Command.Approve _, Command.LiftFreeze _ -> require(context, Role.APPROVER);
            default -> require(context, Role.OPERATOR);
        }
    }

    static void require(RoutingContext context, Role role) {
        namedToken(context).ifPresent(token -> Door.require(token, role));
    }

    /** For what would let a named token raise its own rights. */
    static void requireOwner(RoutingContext context) {
        if (!isOwner(context)) {
            throw new ProblemException(
                    403, "forbidden", "this needs the cluster's own token, and no named one will do");
        }
    }

    /** The name for the audit log. Only the cluster's own token may say who holds it, and never as a named token. */
    static String actor(RoutingContext context, @Nullable String claimed) {
        return namedToken(context)
                .map(token -> Token.ACTOR_PREFIX + token.name())
                .orElse(claimed == null || claimed.startsWith(Token.ACTOR_PREFIX) ? "owner" : claimed);
    }

    private static Optional<Token> namedToken(RoutingContext context) {
        return Optional.ofNullable(context.<Caller>get(CALLER).token());
    }
}
