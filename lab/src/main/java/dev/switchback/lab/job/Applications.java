package dev.switchback.lab.job;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.LeaveTables;
import dev.switchback.lab.data.Resources;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The example's monolith and leave service, each a process of its own. They are stopped on close, and on Ctrl-C. */
public final class Applications implements AutoCloseable {
    private static final String PACKAGE = "dev.switchback.examples.quillmark.";
    private static final String LISTENING = "Listening on ";

    private final Map<String, Process> processes = new ConcurrentHashMap<>();
    private final Map<String, String> urls = new HashMap<>();
    private final OnExit onExit = new OnExit(this::kill);

    private Applications() {}

    /** Returns once both listen. Their logs go to the folder. */
    public static Applications start(FleetInfo fleet, Path logs) {
        Applications applications = new Applications();
        applications.onExit.arm();
        try {
            applications.launch("Monolith", DirectShards.MAIN, fleet, logs);
            applications.launch("LeaveService", LeaveTables.NEW_STORE, fleet, logs);
            for (var started : applications.processes.entrySet()) {
                applications.urls.put(started.getKey(), awaitUrl(started.getValue(), logs));
            }
            return applications;
        } catch (IOException e) {
            applications.close();
            throw new UncheckedIOException(e);
        }
    }

    /** The base URL of the program that works on the store. */
    public String url(String store) {
        return Objects.requireNonNull(urls.get(store), store);
    }

    /** The example's route file, with these two as its backends. */
    public String routeFile() {
        String file = Resources.example("quillmark/leave-route.yaml");
        for (String store : urls.keySet()) {
            file = file.replaceFirst(store + ": http\\S+", store + ": " + url(store));
        }
        return file;
    }

    /** By the store that each works on. */
    public Map<String, Long> pids() {
        return processes.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, program -> program.getValue().pid()));
    }

    /** Names the programs that have ended, each with its exit code. */
    public List<String> ended() {
        return processes.entrySet().stream()
                .filter(program -> !program.getValue().isAlive())
                .map(program -> "the application on " + program.getKey() + ", with "
                        + program.getValue().exitValue())
                .toList();
    }

    @Override
    public void close() {
        kill();
        onExit.cancel();
    }

    private void launch(String program, String store, FleetInfo fleet, Path logs) throws IOException {
        DirectShards leave =
                DirectShards.onPort(fleet, "leave_requests", DirectShards.links(fleet, LeaveTables.NEW_STORE));
        ProcessBuilder command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        PACKAGE + program)
                .redirectError(ProcessBuilder.Redirect.appendTo(
                        logs.resolve(program + ".log").toFile()));
        command.environment()
                .putAll(Map.of(
                        "PORT", "0",
                        "DATABASE_URLS", String.join(",", DirectShards.of(fleet).urls()),
                        "LEAVE_URLS", String.join(",", leave.urls()),
                        "SWITCHBACK_ROUTERS", String.join(",", fleet.routers()),
                        "SWITCHBACK_TOKEN_FILE", fleet.tokenFile()));
        processes.put(store, command.start());
    }

    private static String awaitUrl(Process process, Path logs) throws IOException {
        BufferedReader output = process.inputReader();
        for (String line = output.readLine(); line != null; line = output.readLine()) {
            if (line.startsWith(LISTENING)) {
                return line.substring(LISTENING.length());
            }
        }
        throw new IOException("an application ended before it listened; its log is in " + logs);
    }

    private void kill() {
        processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    }
}
