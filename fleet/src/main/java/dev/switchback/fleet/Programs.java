package dev.switchback.fleet;

import com.sun.security.auth.module.UnixSystem;
import dev.switchback.protocol.ProblemException;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Runs short programs to their end. */
final class Programs {
    static final boolean ROOT = new UnixSystem().getUid() == 0;

    private Programs() {}

    /** The words with which root runs a program as a folder's owner. */
    static List<String> asOwnerOf(Path folder) throws IOException {
        return List.of(
                "setpriv",
                "--reuid=" + Files.getAttribute(folder, "unix:uid"),
                "--regid=" + Files.getAttribute(folder, "unix:gid"),
                "--clear-groups");
    }

    /** Returns the output, which is also the explanation if the program fails. */
    static String run(List<String> command, String input) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command)
                .directory(new File("/"))
                .redirectErrorStream(true)
                .start();
        try (OutputStream stdin = process.getOutputStream()) {
            stdin.write(input.getBytes(StandardCharsets.UTF_8));
        } catch (IOException endedEarly) {
            // Its output and exit code say why.
        }
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        if (process.waitFor() != 0) {
            throw new ProblemException(500, "program_failed", String.join(" ", command) + " failed: " + output);
        }
        return output;
    }

    static String run(String... command) throws IOException, InterruptedException {
        return run(List.of(command), "");
    }

    /** Java itself can send only TERM and KILL. A process that has just ended is no failure. */
    static void signal(String signal, List<Long> pids) throws IOException, InterruptedException {
        if (!pids.isEmpty()) {
            String targets = pids.stream().map(String::valueOf).collect(Collectors.joining(" "));
            run("sh", "-c", "kill -s " + signal + " " + targets + " || true");
        }
    }
}
