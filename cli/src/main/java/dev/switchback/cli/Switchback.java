package dev.switchback.cli;

import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetInfo;
import dev.switchback.fleet.LoneProcess;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Trust;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The root command: the list of verbs, and the options that all of them take. */
@Command(
        name = "switchback",
        description = "Live migrations that can be undone. 'switchback demo' shows three of them, under load.",
        versionProvider = ReleaseVersion.class,
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            Serve.class,
            FleetVerbs.Up.class,
            FleetVerbs.Down.class,
            DefiningVerbs.Store.class,
            Doctor.class,
            DatasetVerbs.Adopt.class,
            DatasetVerbs.Release.class,
            DefiningVerbs.Service.class,
            ReadingVerbs.Preview.class,
            CopyVerbs.Start.class,
            ReadingVerbs.Status.class,
            MisfitsVerb.class,
            CopyVerbs.Pause.class,
            CopyVerbs.Resume.class,
            CopyVerbs.SetThrottle.class,
            CopyVerbs.Verify.class,
            CopyVerbs.Repair.class,
            CopyVerbs.Amend.class,
            Compare.class,
            HandoffVerbs.Cutover.class,
            HandoffVerbs.Rollback.class,
            HandoffVerbs.Approve.class,
            HandoffVerbs.Contract.class,
            ReadingVerbs.AuditLog.class,
            RoutersCommand.class,
            ControllerVerbs.class,
            Readdress.class,
            TokenVerbs.class,
            FreezeVerbs.class,
            FileVerbs.Check.class,
            FileVerbs.Schema.class,
            Completion.class,
            NodeVerbs.Controller.class,
            NodeVerbs.Router.class,
            NodeVerbs.Agent.class
        },
        footerHeading = "%nExit codes:%n",
        footer = "  0 done or already so, 1 error, 2 usage, 3 refused by a gate, 4 differences, 5 outcome unknown")
final class Switchback {
    /** The values of {@code --output}. */
    enum Format {
        TEXT,
        JSON
    }

    /** Where the controllers are, and what they want to hear. */
    record Cluster(List<URI> controllers, String token) {}

    private static final Pattern TOKEN = Pattern.compile("\\p{Graph}{1,4096}");

    final ProcessContext surroundings;
    final Output output;

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            scope = ScopeType.INHERIT,
            description = "The folder of a local fleet, or of 'serve' (SWITCHBACK_DIR).")
    private @Nullable Path dir;

    @Option(
            names = "--controllers",
            paramLabel = "URL,...",
            scope = ScopeType.INHERIT,
            description = "The controllers' addresses (SWITCHBACK_CONTROLLERS).")
    private @Nullable String controllers;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description = "The file with your token (SWITCHBACK_TOKEN_FILE).")
    private @Nullable Path tokenFile;

    @Option(
            names = "--tls-ca",
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description = "The authority of the nodes' certificates, as PEM (SWITCHBACK_TLS_CA).")
    private @Nullable Path authorities;

    /** Declared for the help and the check of its value. {@link #asksForJson} reads it. */
    @Option(
            names = {"-o", "--output"},
            paramLabel = "text|json",
            scope = ScopeType.INHERIT,
            description = "With json, stdout is one JSON document (SWITCHBACK_OUTPUT).")
    @Nullable
    Format format;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Show the release.")
    boolean version;

    Switchback(ProcessContext surroundings, Output output) {
        this.surroundings = surroundings;
        this.output = output;
    }

    /** Looks before the arguments are parsed, so that a usage error comes as JSON too. */
    static boolean asksForJson(String[] args, ProcessContext surroundings) {
        String format = surroundings.variable("SWITCHBACK_OUTPUT").orElse("text");
        for (int i = 0; i < args.length && !args[i].equals("--"); i++) {
            if ((args[i].equals("--output") || args[i].equals("-o")) && i + 1 < args.length) {
                format = args[i + 1];
            } else if (args[i].startsWith("--output=") || args[i].startsWith("-o")) {
                format = args[i].replaceFirst("^(--output|-o)=?", "");
            }
        }
        return format.equalsIgnoreCase("json");
    }

    Optional<Path> dir() {
        return surroundings.file(dir, "SWITCHBACK_DIR");
    }

    /** Where {@code serve} keeps its files unless it is told. */
    Optional<Path> homeDir() {
        return surroundings.variable("HOME").map(home -> Path.of(home, ".switchback"));
    }

    /** As if it had been given as a flag, and no other cluster had been named. */
    void useDir(Path folder) {
        dir = folder;
        controllers = null;
        tokenFile = null;
    }

    Optional<Path> dirInUse() {
        return dir().or(() -> homeDir().filter(LoneProcess::isIn));
    }

    Optional<Path> authorities() {
        return surroundings.file(authorities, "SWITCHBACK_TLS_CA");
    }

    Optional<Path> nodeData(@Nullable Path flag) {
        return surroundings.file(flag, "SWITCHBACK_DATA");
    }

    /** Empty where the JVM's own authorities serve. */
    Optional<SSLContext> trust() {
        return authorities().map(file -> Trust.in(file).context());
    }

    ApiClient client(List<URI> nodes) {
        return new ApiClient(
                nodes,
                cluster().token(),
                trust().map(SSLContext::getSocketFactory).orElse(null));
    }

    /** A flag wins over any variable; at the same level, the controllers' addresses win over a folder. */
    Cluster cluster() {
        Optional<Path> token = Optional.ofNullable(tokenFile);
        Optional<String> addresses = Optional.ofNullable(controllers);
        if (dir == null) {
            addresses = addresses.or(() -> surroundings.variable("SWITCHBACK_CONTROLLERS"));
        }
        if (addresses.isEmpty()) {
            FleetInfo fleet = Fleet.info(dirInUse()
                    .orElseThrow(() -> misuse("name the cluster with --dir, or --controllers and --token-file")));
            return new Cluster(
                    fleet.controllers().stream().map(URI::create).toList(),
                    readToken(token.orElse(Path.of(fleet.tokenFile()))));
        }
        List<URI> urls = Stream.of(addresses.get().split("[,\\s]+"))
                .filter(address -> !address.isEmpty())
                .map(this::nodeUrl)
                .toList();
        if (urls.isEmpty()) {
            throw misuse("--controllers needs at least one address");
        }
        return new Cluster(
                urls,
                readToken(token.or(() ->
                                surroundings.variable("SWITCHBACK_TOKEN_FILE").map(Path::of))
                        .or(() -> dir().map(folder -> Path.of(Fleet.info(folder).tokenFile())))
                        .orElseThrow(() -> misuse("--controllers needs --token-file"))));
    }

    /** {@code host:port} is short for {@code https://host:port} if an authority is given, and else for http. */
    URI nodeUrl(String address) {
        try {
            String usual = authorities().isPresent() ? "https://" : "http://";
            URI url = new URI(address.contains("://") ? address : usual + address).parseServerAuthority();
            String scheme = String.valueOf(url.getScheme()).toLowerCase(Locale.ROOT);
            if (scheme.matches("https?") && url.getPort() > 0 && url.getPort() <= 0xFFFF) {
                return new URI(scheme, null, url.getHost(), url.getPort(), null, null, null);
            }
            throw badAddress(address);
        } catch (URISyntaxException _) {
            throw badAddress(address);
        }
    }

    private ParameterException badAddress(String address) {
        return misuse("'" + address + "' is not an address like http://host:port or https://host:port");
    }

    static String readToken(Path file) {
        try {
            String token = Files.readString(file).replace("\uFEFF", "").strip();
            if (!TOKEN.matcher(token).matches()) {
                throw new ProblemException(400, "bad_token_file", file + " must hold the token, and nothing else");
            }
            return token;
        } catch (IOException unreadable) {
            String cause = Files.exists(file) ? unreadable.toString() : "no such file";
            throw new ProblemException(400, "bad_token_file", "cannot read the token file " + file + ": " + cause);
        }
    }

    private ParameterException misuse(String message) {
        return new ParameterException(spec.commandLine(), message);
    }
}
