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
    private static final Pattern PROCESSED = Pattern.compile("actually processed: (\\d+)");
    private static final Pattern FAILURE = Pattern.compile("error|failed transactions: [1-9]");

    /** The program that came with the server. */
    public static String program(DirectShards asSuperuser) {
        try (Connection connection = asSuperuser.connect(0);
                Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("SELECT setting FROM pg_config WHERE name = 'BINDIR'")) {
            row.next();
            return row.getString(1) + "/pgbench";
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    public static Pgbench start(String program, DirectShards database, String... options) {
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

    /** Waits for its end, and gives what it printed. Fails if a client or a transaction did. */
    public String report() {
        try {
            String report = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0
                    || FAILURE.matcher(report).find()) {
                throw new IllegalStateException("pgbench failed: " + report);
            }
            return report;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ends a timed run as its timer would, so that clients finish their transactions. Gives how many there were. */
    public long stop() {
        try {
            new ProcessBuilder("sh", "-c", "kill -ALRM " + process.pid())
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return transactions();
    }

    /** Waits for its end, and gives how many it made. */
    public long transactions() {
        String report = report();
        Matcher count = PROCESSED.matcher(report);
        if (!count.find()) {
            throw new IllegalStateException("pgbench gave no count: " + report);
        }
        return Long.parseLong(count.group(1));
    }

    @Override
    public void close() {
        process.destroy();
    }
}
