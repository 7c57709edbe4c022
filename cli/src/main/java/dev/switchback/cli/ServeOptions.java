package dev.switchback.cli;

import dev.switchback.fleet.LoneProcess;
import dev.switchback.node.NodeTls;
import dev.switchback.router.sql.PasswordFile;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where {@code serve} listens. Its folder keeps what it is told, so that a restart with no flags changes nothing. */
final class ServeOptions {
    @Option(
            names = "--sql-listen",
            paramLabel = "HOST:PORT",
            description = "Where it takes PostgreSQL connections. Beyond loopback it needs TLS.")
    private @Nullable String sql;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Where it takes commands, and shows the console.")
    private @Nullable String controller;

    @Option(names = "--router-listen", paramLabel = "HOST:PORT", description = "Where it serves the record API.")
    private @Nullable String router;

    @Option(
            names = "--sql-passwords",
            paramLabel = "FILE",
            description = "Lines of \"role\" \"password\", as in PgBouncer's auth_file. These roles log in by SCRAM.")
    private @Nullable Path sqlPasswords;

    @Mixin
    private TlsOptions tlsOptions;

    /** One certificate must do for every address, so under TLS those that were not given go to the host of one that was. */
    LoneProcess.Addresses appliedTo(LoneProcess.Addresses kept, Verb verb) {
        List<String> files =
                tlsOptions.files(verb).stream().map(ServeOptions::absolute).toList();
        LoneProcess.Tls tls =
                files.isEmpty() ? kept.tls() : new LoneProcess.Tls(files.get(0), files.get(1), files.get(2));
        Optional<String> host = Stream.of(controller, router, sql)
                .filter(given -> given != null && tls != null)
                .findFirst()
                .map(given -> verb.root().nodeUrl(given).getHost());
        UnaryOperator<String> moved = address ->
                host.map(to -> to + address.substring(address.lastIndexOf(':'))).orElse(address);
        UnaryOperator<String> parsed = given -> verb.root().nodeUrl(given).getAuthority();
        LoneProcess.Addresses next = new LoneProcess.Addresses(
                kept.format(),
                controller == null ? moved.apply(kept.controller()) : parsed.apply(controller),
                kept.raft(),
                moved.apply(kept.agent()),
                router == null ? moved.apply(kept.router()) : parsed.apply(router),
                sql == null ? moved.apply(kept.sql()) : parsed.apply(sql),
                tls,
                sqlPasswords == null ? kept.sqlPasswords() : absolute(sqlPasswords));
        requireFit(next, verb);
        return next;
    }

    static @Nullable NodeTls tlsOf(LoneProcess.Addresses at) {
        LoneProcess.Tls files = at.tls();
        return files == null
                ? null
                : new NodeTls(Path.of(files.certificate()), Path.of(files.key()), Path.of(files.authorities()));
    }

    static Map<String, String> passwordsOf(LoneProcess.Addresses at) {
        return at.sqlPasswords() == null ? Map.of() : PasswordFile.read(Path.of(at.sqlPasswords()));
    }

    private static void requireFit(LoneProcess.Addresses at, Verb verb) {
        NodeTls tls = tlsOf(at);
        TlsOptions.requireFit(verb, tls, "--sql-listen", URI.create(at.url(at.sql())));
        TlsOptions.requireFit(verb, tls, "--listen", URI.create(at.url(at.controller())));
        TlsOptions.requireFit(verb, tls, "--router-listen", URI.create(at.url(at.router())));
    }

    private static String absolute(Path file) {
        return file.toAbsolutePath().toString();
    }
}
