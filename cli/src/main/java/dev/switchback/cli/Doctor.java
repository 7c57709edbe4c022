package dev.switchback.cli;

import dev.switchback.cli.files.DatasetFile;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.doctor.Checkup;
import dev.switchback.protocol.doctor.Finding;
import dev.switchback.protocol.doctor.Finding.Level;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks the cluster and its stores, and changes nothing. */
@CommandLine.Command(
        name = "doctor",
        description = "Check rights, settings, disk and reachability, and say how to fix each.")
final class Doctor extends Verb {
    private static final Duration CONTROLLER_WAIT = Duration.ofSeconds(3);

    @Parameters(
            paramLabel = "FILE",
            arity = "0..1",
            description = "A dataset file, to check its store and tables before adopt.")
    private @Nullable Path file;

    @Option(names = "--strict", description = "Exit with 3 for a warning too.")
    private boolean strict;

    @Option(
            names = "--free-disk",
            paramLabel = "SIZE",
            converter = Size.class,
            description = "The free disk of the fullest shard's server, such as 200GB. PostgreSQL does not report it.")
    private @Nullable Long freeDiskBytes;

    /** In powers of 1,024 however the unit is spelled, as PostgreSQL and df count. */
    static final class Size implements CommandLine.ITypeConverter<Long> {
        private static final Pattern FORM = Pattern.compile("(\\d{1,6}(?:\\.\\d+)?) ?([mgt])i?b?");

        @Override
        public Long convert(String text) {
            Matcher size = FORM.matcher(text.strip().toLowerCase(Locale.ROOT));
            if (!size.matches()) {
                throw new CommandLine.TypeConversionException(
                        "'" + text + "' is not a size such as 500MB, 200GB or 1.5TB");
            }
            return Math.round(Double.parseDouble(size.group(1)) * (1L << (20 + 10 * "mgt".indexOf(size.group(2)))));
        }
    }

    @Override
    ExitCode run() {
        DatasetFile dataset = file == null ? null : DatasetFile.read(file);
        Switchback.Cluster cluster = root().cluster();
        List<Finding> findings = new ArrayList<>(cluster.controllers().stream()
                .gather(Gatherers.mapConcurrent(
                        cluster.controllers().size(), url -> controller(url, root().client(List.of(url)))))
                .flatMap(List::stream)
                .toList());
        findings.addAll(others(
                dataset == null
                        ? new Checkup.OfCluster(null, null, freeDiskBytes)
                        : new Checkup.OfCluster(dataset.dataset(), toSend(dataset.store()), freeDiskBytes)));
        findings.sort(Comparator.comparing(Finding::level));
        long failures = count(findings, Level.FAILURE);
        long warnings = count(findings, Level.WARNING);
        output().result(
                        () -> text(findings) + ReadableNumbers.counted(failures, "failure") + ", "
                                + ReadableNumbers.counted(warnings, "warning"),
                        Map.of("failures", failures, "warnings", warnings),
                        new Checkup(findings));
        return failures > 0 || (strict && warnings > 0) ? ExitCode.REFUSED : ExitCode.DONE;
    }

    private static List<Finding> controller(URI url, ApiClient client) {
        try {
            client.requireReady(CONTROLLER_WAIT);
            return client.get(Checkup.OF_CONTROLLER, Checkup.class, CONTROLLER_WAIT)
                    .findings();
        } catch (ProblemException e) {
            return List.of(Finding.warning(
                    url.getAuthority(),
                    "controller",
                    e.problem().detail(),
                    e.problem().status() == 401
                            ? "check --token-file"
                            : "restart it or read its log: control stops if a majority is lost"));
        }
    }

    private List<Finding> others(Checkup.OfCluster request) {
        try {
            return controllers().checkup(request).findings();
        } catch (ProblemException e) {
            return List.of(Finding.failure(
                    "controllers",
                    "quorum",
                    e.problem().detail(),
                    "a majority must answer before agents, routers and stores can be checked"));
        }
    }

    private static long count(List<Finding> findings, Level level) {
        return findings.stream().filter(finding -> finding.level() == level).count();
    }

    private static String text(List<Finding> findings) {
        TextTable table = new TextTable("RESULT", "SUBJECT", "FINDING");
        for (Finding finding : findings) {
            table.row(StatusText.word(finding.level()), finding.subject(), finding.message());
            if (!finding.fix().isEmpty()) {
                table.row("", "", "fix: " + finding.fix());
            }
        }
        return table.toString();
    }
}
