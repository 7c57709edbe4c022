package dev.switchback.router.sql;

import dev.switchback.protocol.ProblemException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The roles for which the port itself offers SCRAM, in the form of PgBouncer's {@code auth_file}. */
public final class PasswordFile {
    private static final String QUOTED = "\"((?:[^\"]|\"\")++)\"";
    private static final Pattern ENTRY = Pattern.compile(QUOTED + "\\s+" + QUOTED + "(?:\\s.*)?");
    private static final Pattern HASH = Pattern.compile("SCRAM-SHA-256\\$.*|md5[0-9a-f]{32}");

    private PasswordFile() {}

    /** Fails with a 400 that names the line, and never quotes it. */
    public static Map<String, String> read(Path file) {
        List<String> lines;
        try {
            lines = Files.readString(file).replace("\uFEFF", "").lines().toList();
        } catch (IOException unreadable) {
            throw refused("cannot read " + file + " as UTF-8: " + (Files.exists(file) ? unreadable : "no such file"));
        }
        Map<String, String> passwords = new HashMap<>();
        for (int at = 0; at < lines.size(); at++) {
            String line = lines.get(at).strip();
            if (line.isEmpty() || line.startsWith(";") || line.startsWith("#")) {
                continue;
            }
            String place = file + ", line " + (at + 1);
            Matcher entry = ENTRY.matcher(line);
            if (!entry.matches()) {
                throw refused(place + ": write \"role\" \"password\", each in double quotes");
            }
            String password = entry.group(2).replace("\"\"", "\"");
            if (HASH.matcher(password).matches()) {
                throw refused(place + ": give the password itself, since each store hashes it with a salt of its own");
            }
            String earlier = passwords.put(entry.group(1).replace("\"\"", "\""), password);
            if (earlier != null && !earlier.equals(password)) {
                throw refused(place + ": an earlier line gives this role another password");
            }
        }
        return Map.copyOf(passwords);
    }

    private static ProblemException refused(String detail) {
        return new ProblemException(400, "bad_password_file", detail);
    }
}
