package dev.switchback.cli;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.access.TokenList;
import dev.switchback.protocol.access.UnconfirmedRouters;
import dev.switchback.protocol.operator.Command;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Named tokens. */
@CommandLine.Command(
        name = "tokens",
        description = "List the named tokens, or add, rotate or revoke one.",
        subcommands = {TokenVerbs.Add.class, TokenVerbs.Rotate.class, TokenVerbs.Revoke.class})
final class TokenVerbs extends Verb {
    private static final Duration POLL = Duration.ofMillis(250);

    @Override
    ExitCode run() {
        TokenList list = controllers().get(TokenList.PATH, TokenList.class);
        output().result(() -> list.tokens().isEmpty() ? "no named tokens" : table(list), list);
        return ExitCode.DONE;
    }

    private static String table(TokenList list) {
        TextTable table = new TextTable("TOKEN", "ROLES", "OLD SECRET WORKS UNTIL");
        for (TokenList.Entry token : list.tokens()) {
            table.row(
                    token.name(),
                    token.roles().stream().map(Role::label).collect(Collectors.joining(",")),
                    token.oldSecretUntil() == null
                            ? "-"
                            : token.oldSecretUntil()
                                    .truncatedTo(ChronoUnit.SECONDS)
                                    .toString());
        }
        return table.toString();
    }

    /** A router that watches a failing controller needs some seconds to turn to another. */
    private static void requireEveryRouter(Verb verb, ChangingVerb.Receipt receipt) {
        Deadline giveUp = Deadline.after(verb.root().surroundings.patience().election());
        List<String> routers = unconfirmedRouters(verb);
        while (!routers.isEmpty() && !giveUp.hasPassed()) {
            Controllers.pause(POLL);
            routers = unconfirmedRouters(verb);
        }
        if (!routers.isEmpty()) {
            throw new ProblemException(
                    504,
                    "router_unconfirmed",
                    receipt.message() + ", but " + String.join(", ", routers)
                            + " has not confirmed that, and may honour the old secret; reconnect it, or stop it and run: "
                            + "switchback routers retire " + routers.getFirst());
        }
    }

    private static List<String> unconfirmedRouters(Verb verb) {
        return verb.controllers()
                .get(UnconfirmedRouters.PATH, UnconfirmedRouters.class)
                .routers();
    }

    /** Makes the secret here and sends only its hash, so stdout is the one place that ever has it. */
    abstract static class Issuing extends ChangingVerb {
        final String secret = Token.newSecret();

        @Parameters(paramLabel = "NAME", description = "The person or application that holds it.")
        String name;

        @Override
        final ExitCode print(Receipt receipt) {
            if (dryRun) {
                return super.print(receipt);
            }
            output().note(receipt.message() + "; its secret is shown only this once");
            output().result(() -> secret, receipt, Map.of("secret", secret));
            return ExitCode.DONE;
        }
    }

    @CommandLine.Command(name = "add", description = "Add a token, and print its secret.")
    static final class Add extends Issuing {
        @Option(
                names = "--role",
                required = true,
                split = ",",
                paramLabel = "ROLE",
                description = "application, viewer, operator or approver; or several.")
        private List<Role> roles;

        @Override
        Command command() {
            return new Command.AddToken(name, roles, Token.hashOf(secret));
        }
    }

    @CommandLine.Command(name = "rotate", description = "Give a token a new secret, and print it.")
    static final class Rotate extends Issuing {
        @Option(names = "--grace", paramLabel = "TIME", description = "How long the old secret works on. Default: 1h.")
        private Duration grace = Duration.ofHours(1);

        @Override
        Command command() {
            return new Command.RotateToken(name, Token.hashOf(secret), grace);
        }

        /** The secret is printed first, since it works whatever the routers say. */
        @Override
        ExitCode follow(Receipt receipt) {
            ExitCode printed = print(receipt);
            requireEveryRouter(this, receipt);
            return printed;
        }

        @Override
        boolean waitsByDefault() {
            return grace.isZero();
        }
    }

    @CommandLine.Command(name = "revoke", description = "End a token, with all of its secrets.")
    static final class Revoke extends ChangingVerb {
        @Parameters(paramLabel = "NAME", description = "The token.")
        private String name;

        @Override
        Command command() {
            return new Command.RevokeToken(name);
        }

        @Override
        ExitCode follow(Receipt receipt) {
            requireEveryRouter(this, receipt);
            return print(receipt);
        }

        @Override
        boolean waitsByDefault() {
            return true;
        }
    }
}
