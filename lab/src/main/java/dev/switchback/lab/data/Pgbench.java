package dev.switchback.lab.data;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A run of PostgreSQL's own pgbench. */
public record Pgbench(Process process) implements AutoCloseable {
    private static final Pattern COUNTS =
            Pattern.compile("actually processed: (\\d+).*?number of failed transactions: (\\d+)", Pattern.DOTALL);

    /** Those that {@code failed} did so with a serialization failure or a deadlock. Any other error ends the run. */
    public record Counts(long committed, long failed) {}

    /** The program that came with the server. */
    public static String program(Shards asSuperuser) {
        try (Connection connection = asSuperuser.connect(0);
                Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("SELECT setting FROM pg_config WHERE name = 'BINDIR'")) {
            row.next();
            return row.getString(1) + "/pgbench";
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    public static Pgbench start(String program, Shards database, String... options) {
        try {
            return new Pgbench(new ProcessBuilder(Stream.of(List.of(program), List.of(options), database.urls())
                            .flatMap(List::stream)
                            .toList())
                    .redirectErrorStream(true)
                    .start());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Waits for its end, and gives what it printed. Fails if a client did. */
    public String report() {
        try {
            String report = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0 || report.contains("error")) {
                throw new IllegalStateException("pgbench failed: " + report);
            }
            return report;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ends a timed run as its timer would, so that clients finish their transactions. */
    public Counts stop() {
        try {
            new ProcessBuilder("sh", "-c", "kill -ALRM " + process.pid())
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        String report = report();
        Matcher count = COUNTS.matcher(report);
        if (!count.find()) {
            throw new IllegalStateException("pgbench gave no count: " + report);
        }
        return new Counts(Long.parseLong(count.group(1)), Long.parseLong(count.group(2)));
    }

    @Override
    public void close() {
        process.destroy();
    }
}
