package dev.switchback.router;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * {@code If-Match} and {@code If-None-Match}, each absent, or {@code *}, or the versions that its tags can match.
 */
record Conditions(@Nullable List<String> ifMatch, @Nullable List<String> ifNoneMatch) {
    static final Conditions NONE = new Conditions(null, null);
    private static final List<String> ANY = List.of("*");
    // Quotes are optional, because a shell strips them and a batch's results show versions without them.
    private static final Pattern TAG =
            Pattern.compile("[\\s,]*+(W/)?+(?:\"([^\"]*+)\"|([^\\s,\"*]++))\\s*+(?:,[\\s,]*+|$)");
    private static final Pattern VERSION = Pattern.compile("(0|[1-9][0-9]{0,17})\\.(0|[1-9][0-9]{0,17})");

    static Conditions parse(@Nullable String ifMatch, @Nullable String ifNoneMatch) {
        // RFC 9110: If-Match compares strongly, so a weak tag matches nothing; If-None-Match compares weakly.
        List<String> required = ifMatch == null ? null : versions("If-Match", ifMatch, false);
        List<String> excluded = ifNoneMatch == null ? List.of() : versions("If-None-Match", ifNoneMatch, true);
        if (required != null && required.isEmpty()) {
            throw failed("If-Match names no version that a record can have; send the ETag as it came");
        }
        return new Conditions(required, excluded.isEmpty() ? null : excluded);
    }

    /** For a read, which the router judges itself. Fails with 412 if {@code If-Match} does not hold. */
    boolean isNotModified(Version version) {
        if (ifMatch != null && !matches(ifMatch, version)) {
            throw failed(
                    version.equals(Version.UNTOLD)
                            ? "the record may read differently than it did"
                            : "the record is at version " + version);
        }
        return ifNoneMatch != null && matches(ifNoneMatch, version);
    }

    private static boolean matches(List<String> versions, Version version) {
        return versions.equals(ANY) || versions.contains(version.toString());
    }

    private static List<String> versions(String name, String value, boolean weakCounts) {
        if (value.strip().equals("*")) {
            return ANY;
        }
        List<String> versions = new ArrayList<>();
        Matcher tag = TAG.matcher(value);
        do {
            if (!tag.lookingAt()) {
                throw new ProblemException(
                        400, "bad_condition", name + " must be * or a list of tags such as \"3.17\"");
            }
            String opaque = Objects.requireNonNullElse(tag.group(2), tag.group(3));
            if ((weakCounts || tag.group(1) == null) && VERSION.matcher(opaque).matches()) {
                versions.add(opaque);
            }
        } while (tag.region(tag.end(), value.length()).regionStart() < value.length());
        return versions;
    }

    private static ProblemException failed(String detail) {
        return new ProblemException(412, "precondition_failed", detail);
    }
}
