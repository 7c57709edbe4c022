package dev.switchback.cli;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Trust;
import dev.switchback.protocol.access.CertificateKeys;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.access.TokenList;
import dev.switchback.protocol.access.UnconfirmedRouters;
import dev.switchback.protocol.operator.Command;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Named tokens. */
@CommandLine.Command(
        name = "tokens",
        description = "List the named tokens, or add, rotate, confirm or revoke one.",
        subcommands = {TokenVerbs.Add.class, TokenVerbs.Rotate.class, TokenVerbs.Confirm.class, TokenVerbs.Revoke.class
        })
final class TokenVerbs extends Verb {
    private static final Duration POLL = Duration.ofMillis(250);

    @Override
    ExitCode run() {
        TokenList list = controllers().get(TokenList.PATH, TokenList.class);
        output().result(() -> text(list), list);
        return ExitCode.DONE;
    }

    private static String text(TokenList list) {
        Stream<String> unconfirmed = list.tokens().stream()
                .filter(TokenList.Entry::unconfirmed)
                .map(token -> token.name()
                        + " is from before a recovery, and works once a running router has confirmed it; or run: switchback tokens confirm "
                        + token.name() + ", or rotate");
        return Stream.of(
                        Stream.of(
                                list.tokens().isEmpty()
                                        ? "no named tokens"
                                        : table(list).stripTrailing()),
                        unconfirmed,
                        list.revokedKeys().stream().map(key -> "revoked: the certificates of key " + key))
                .flatMap(lines -> lines)
                .collect(Collectors.joining("\n"));
    }

    private static String table(TokenList list) {
        TextTable table = new TextTable("TOKEN", "ROLES", "DATASETS", "OLD SECRET WORKS UNTIL");
        for (TokenList.Entry token : list.tokens()) {
            boolean limited = !token.datasets().isEmpty();
            table.row(
                    token.name(),
                    Stream.concat(limited ? Stream.of(Role.APPLICATION) : Stream.empty(), token.roles().stream())
                            .map(Role::label)
                            .collect(Collectors.joining(",")),
                    limited
                            ? String.join(",", token.datasets())
                            : token.roles().contains(Role.APPLICATION) ? "all" : "-",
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

        @Option(
                names = "--dataset",
                split = ",",
                paramLabel = "NAME",
                description = "The only datasets that an application's token opens. Default: all.")
        private List<String> datasets = List.of();

        @Override
        Command command() {
            if (!datasets.isEmpty() && !roles.contains(Role.APPLICATION)) {
                throw misuse("--dataset limits only the role application");
            }
            // Without that role, a controller that knows no such list gives the token too little, and not too much.
            List<Role> whole = roles.stream()
                    .filter(role -> datasets.isEmpty() || role != Role.APPLICATION)
                    .toList();
            return new Command.AddToken(name, whole, Token.hashOf(secret), datasets);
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

    @CommandLine.Command(
            name = "confirm",
            description = "After a recovery: state that a token has not ended since the backup.")
    static final class Confirm extends ChangingVerb {
        @Parameters(paramLabel = "NAME", description = "The token.")
        private String name;

        @Override
        Command command() {
            return new Command.ConfirmToken(name);
        }
    }

    @CommandLine.Command(
            name = "revoke",
            description = "End a token, with all of its secrets, or a node's certificate.")
    static final class Revoke extends ChangingVerb {
        @Parameters(paramLabel = "NAME", arity = "0..1", description = "The token.")
        private @Nullable String name;

        @Option(
                names = "--certificate",
                paramLabel = "FILE",
                description = "End this certificate instead, and any other of its key.")
        private @Nullable Path certificate;

        @Override
        Command command() {
            if (name != null && certificate == null) {
                return new Command.RevokeToken(name);
            }
            if (name != null || certificate == null) {
                throw misuse("give either a token's name or --certificate");
            }
            X509Certificate first = Trust.certificatesIn(certificate).getFirst();
            if (first.getBasicConstraints() >= 0) {
                throw misuse(certificate + " is an authority's; to end that, take it out of each node's --tls-ca");
            }
            return new Command.RevokeCertificate(CertificateKeys.nameOf(first));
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
