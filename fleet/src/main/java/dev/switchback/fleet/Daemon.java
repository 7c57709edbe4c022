package dev.switchback.fleet;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A detached process, which may have ended since. Process ids are reused, so it is also known by when it was born.
 *
 * @param birth the machine's boot id and the clock tick at which the process started
 */
record Daemon(long pid, String birth) {
    // Positions in /proc/PID/stat, counted from the field after the command's name.
    private static final int STATE = 0;
    private static final int THREADS = 17;
    private static final int START_TICK = 19;

    enum State {
        RUNNING,
        PAUSED,
        GONE
    }

    /** Starts it in a session of its own, so that neither Ctrl-C nor a closed terminal reaches it. */
    static Daemon launch(Folder folder, String name, ProcessBuilder command) throws IOException {
        List<String> words = new ArrayList<>(List.of("setsid"));
        words.addAll(command.command());
        long pid = command.command(words)
                .directory(new File("/"))
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(folder.log(name).toFile()))
                .start()
                .pid();
        Daemon daemon = of(pid);
        daemon.recordAs(folder, name);
        return daemon;
    }

    void recordAs(Folder folder, String name) throws IOException {
        Files.writeString(folder.pidFile(name), pid + "\n" + birth + "\n");
    }

    static Daemon of(long pid) {
        return new Daemon(pid, stat(pid).map(Daemon::birthIn).orElse("unknown"));
    }

    /** The last process that was launched under this name. */
    static Optional<Daemon> recorded(Folder folder, String name) {
        return read(folder.pidFile(name).toString())
                .map(text -> text.lines().toList())
                .filter(lines -> lines.size() == 2)
                .map(lines -> new Daemon(Long.parseLong(lines.getFirst()), lines.getLast()));
    }

    static Optional<Daemon> alive(Folder folder, String name) {
        return recorded(folder, name).filter(daemon -> daemon.state() != State.GONE);
    }

    State state() {
        return stat(pid)
                .filter(fields -> birthIn(fields).equals(birth))
                .map(fields -> switch (fields.get(STATE)) {
                    case "T", "t" -> State.PAUSED;
                    // A zombie's ports and locks are free only once its last thread has ended.
                    case "Z", "X" -> Integer.parseInt(fields.get(THREADS)) > 1 ? State.RUNNING : State.GONE;
                    default -> State.RUNNING;
                })
                .orElse(State.GONE);
    }

    /** This process and those that it started, such as a server's sessions. */
    Stream<Long> family() {
        return Stream.concat(
                Stream.of(pid),
                ProcessHandle.of(pid).stream()
                        .flatMap(ProcessHandle::descendants)
                        .map(ProcessHandle::pid));
    }

    private static Optional<List<String>> stat(long pid) {
        return read("/proc/" + pid + "/stat")
                .filter(line -> line.contains(") "))
                .map(line -> List.of(line.substring(line.lastIndexOf(") ") + 2).split(" ", -1)));
    }

    private static String birthIn(List<String> stat) {
        return read("/proc/sys/kernel/random/boot_id").orElse("").strip() + "/" + stat.get(START_TICK);
    }

    private static Optional<String> read(String file) {
        try (InputStream in = Files.newInputStream(Path.of(file))) {
            return Optional.of(new String(in.readAllBytes(), StandardCharsets.ISO_8859_1));
        } catch (IOException absent) {
            return Optional.empty();
        }
    }
}
