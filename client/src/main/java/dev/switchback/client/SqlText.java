package dev.switchback.client;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the statements that act behind the connection's back: on its transaction, which would skip settling, or on its session. */
final class SqlText {
    private static final Pattern TOKEN = Pattern.compile(
            "--[^\\r\\n]*+|/\\*|[eE]'|'[^']*+'|\"[^\"]*+\"|\\$(?:[\\p{L}_][\\p{L}\\d_]*+)?+\\$|[\\p{L}_][\\p{L}\\d_$]*+|\\?\\?|\\S");
    private static final Pattern COMMENT_EDGE = Pattern.compile("/\\*|\\*/");
    private static final Pattern ESCAPE_OR_QUOTE = Pattern.compile("\\\\.|''|'", Pattern.DOTALL);
    private static final Set<String> CONTROL = Set.of("begin", "start", "commit", "end", "abort");
    private static final Pattern SET_ISOLATION =
            Pattern.compile("(?i)\\s*+SET\\s++(?:LOCAL\\s++)?TRANSACTION\\s[^;]{0,40}?"
                    + "(ISOLATION\\s++LEVEL\\s++(?:SERIALIZABLE|REPEATABLE\\s++READ|READ\\s++(?:UN)?COMMITTED))");
    private static final Pattern SET_CONFIG = Pattern.compile(
            "(?i)set_config\\s*+\\(\\s*+'([^']++)'(?!\\s*+,\\s*+(?:\\?|'[^']*+')\\s*+,\\s*+true\\s*+\\))");
    private static final Pattern SESSION_LOCK = Pattern.compile("(?i)advisory_(?:un)?lock");
    private static final Map<String, List<String>> SPELLED_OTHERWISE = Map.of(
            "time", List.of("timezone"),
            "schema", List.of("search_path"),
            "xml", List.of("xmloption"),
            "authorization", List.of("session_authorization"),
            "characteristics",
                    List.of(
                            "default_transaction_isolation",
                            "default_transaction_read_only",
                            "default_transaction_deferrable"),
            "local", List.of(),
            "transaction", List.of(),
            "constraints", List.of());
    private static final int TELLING_WORDS = 8;

    /**
     * What SQL may do to its session. It errs on the side of saying too much, which costs a round trip.
     *
     * @param anchors it may take or let go of a session lock or a channel
     * @param untraceable it may make a setting whose name is not known
     */
    record Effects(Set<String> variables, boolean resetsAll, boolean anchors, boolean untraceable) {
        static final Effects NONE = new Effects(Set.of(), false, false, false);
        static final Effects ANCHORS = new Effects(Set.of(), false, true, false);
        static final Effects RESETS_ALL = new Effects(Set.of(), true, false, false);
        static final Effects UNTRACEABLE = new Effects(Set.of(), false, false, true);

        static Effects on(String variable) {
            return new Effects(Set.of(variable), false, false, false);
        }

        Effects and(Effects other) {
            if (other.equals(NONE)) {
                return this;
            }
            Set<String> both = new LinkedHashSet<>(variables);
            both.addAll(other.variables);
            return new Effects(
                    both, resetsAll || other.resetsAll, anchors || other.anchors, untraceable || other.untraceable);
        }
    }

    private SqlText() {}

    /** Refuses control of the transaction. */
    static Effects vet(String sql) throws SQLException {
        Effects effects = SESSION_LOCK.matcher(sql).find() ? Effects.ANCHORS : Effects.NONE;
        for (Matcher call = SET_CONFIG.matcher(sql); call.find(); ) {
            effects = effects.and(Effects.on(call.group(1).toLowerCase(Locale.ROOT)));
        }
        List<String> words = new ArrayList<>();
        for (String word : words(sql, sql.indexOf(';') >= 0 ? Integer.MAX_VALUE : TELLING_WORDS)) {
            if (word.equals(";")) {
                effects = effects.and(vet(words));
                words.clear();
            } else if (words.size() < TELLING_WORDS) {
                words.add(word);
            }
        }
        return effects.and(vet(words));
    }

    /** In lower case, and without comments. The driver's {@code ??}, which is no parameter, is one word. */
    static List<String> words(String sql, int limit) {
        List<String> words = new ArrayList<>();
        Matcher token = TOKEN.matcher(sql);
        int at = 0;
        while (words.size() < limit && token.find(at)) {
            String text = token.group();
            at = endOf(text, sql, token.end());
            if (!text.startsWith("--") && !text.equals("/*")) {
                words.add(text.toLowerCase(Locale.ROOT));
            }
        }
        return words;
    }

    /** The {@code ISOLATION LEVEL} clause of a leading {@code SET TRANSACTION}. */
    static @Nullable String isolationSetBy(String sql) {
        Matcher set = SET_ISOLATION.matcher(sql);
        return set.lookingAt() ? set.group(1) : null;
    }

    /** Skips the rest of a comment or a string that the token opens. */
    private static int endOf(String token, String sql, int from) {
        if (token.equals("/*")) {
            Matcher edge = COMMENT_EDGE.matcher(sql).region(from, sql.length());
            for (int depth = 1; edge.find(); ) {
                depth += edge.group().equals("/*") ? 1 : -1;
                if (depth == 0) {
                    return edge.end();
                }
            }
            return sql.length();
        }
        if (token.equalsIgnoreCase("e'")) {
            Matcher mark = ESCAPE_OR_QUOTE.matcher(sql).region(from, sql.length());
            while (mark.find()) {
                if (mark.group().equals("'")) {
                    return mark.end();
                }
            }
            return sql.length();
        }
        if (token.length() > 1 && token.startsWith("$")) {
            int close = sql.indexOf(token, from);
            return close < 0 ? sql.length() : close + token.length();
        }
        return from;
    }

    private static Effects vet(List<String> words) throws SQLException {
        String first = words.isEmpty() ? "" : words.get(0);
        if (CONTROL.contains(first)
                || (first.equals("rollback") && !words.contains("to"))
                || (first.equals("prepare") && words.indexOf("transaction") == 1)) {
            throw SqlFailures.unsupported(first.toUpperCase(Locale.ROOT)
                    + " cannot be sent as SQL; use the connection's setAutoCommit, commit and rollback");
        }
        return switch (first) {
            case "set", "reset" -> words.size() > 1 ? settingNamedBy(words) : Effects.NONE;
            case "listen", "unlisten" -> Effects.ANCHORS;
            default -> Effects.NONE;
        };
    }

    private static Effects settingNamedBy(List<String> words) {
        int at = 1;
        while (at + 1 < words.size()
                && words.get(at).equals("session")
                && !words.get(at + 1).equals(".")) {
            at++;
        }
        StringBuilder dotted = new StringBuilder(words.get(at));
        for (; at + 2 < words.size() && words.get(at + 1).equals("."); at += 2) {
            dotted.append('.').append(words.get(at + 2));
        }
        String name = dotted.toString().replace("\"", "");
        return name.equals("all")
                ? Effects.RESETS_ALL
                : new Effects(Set.copyOf(SPELLED_OTHERWISE.getOrDefault(name, List.of(name))), false, false, false);
    }
}
