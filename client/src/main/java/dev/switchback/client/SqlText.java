package dev.switchback.client;

import dev.switchback.client.Effects.Kind;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the statements that act behind the connection's back: on its transaction, which would skip settling, or on its session. */
final class SqlText {
    private static final String DOLLAR_QUOTE = "\\$(?:[\\p{L}_][\\p{L}\\d_]*+)?+\\$";
    private static final Pattern TOKEN = Pattern.compile(
            "--[^\\r\\n]*+|/\\*|[eE]'|'[^']*+'|\"[^\"]*+\"|" + DOLLAR_QUOTE + "|[\\p{L}_][\\p{L}\\d_$]*+|\\?\\?|\\S");
    private static final Pattern COMMENT_EDGE = Pattern.compile("/\\*|\\*/");
    private static final Pattern ESCAPE_OR_QUOTE = Pattern.compile("\\\\.|''|'", Pattern.DOTALL);
    private static final Set<String> CONTROL = Set.of("begin", "start", "commit", "end", "abort");
    private static final Pattern SET_ISOLATION =
            Pattern.compile("(?i)\\s*+SET\\s++(?:LOCAL\\s++)?TRANSACTION\\s[^;]{0,40}?"
                    + "(ISOLATION\\s++LEVEL\\s++(?:SERIALIZABLE|REPEATABLE\\s++READ|READ\\s++(?:UN)?COMMITTED))");
    private static final String MODE =
            "(?:isolation level (?:serializable|repeatable read|read (?:un)?committed)|read (?:only|write)|(?:not )?deferrable)";
    private static final Pattern SET_MODES =
            Pattern.compile("set (?:local )?transaction (" + MODE + "(?: (?:, )?" + MODE + ")*+)(?: ;)?");
    private static final Pattern MAKES_A_ROUTINE = Pattern.compile("create (?:or replace )?(?:function|procedure) ");
    private static final Pattern SET_CONFIG = Pattern.compile("(?i)set_config\"?+\\s*+\\(\\s*+'++([\\w.]++)'");
    private static final Pattern SESSION_LOCK = Pattern.compile("(?i)advisory_(?:un)?lock");
    private static final String NAME = "(?:\"[^\"]{1,63}+\"|(?<![\\p{L}\\d_$])[\\p{L}\\d_$]++)";
    private static final Pattern CALL =
            Pattern.compile("(?i)\\bcall\\s++(?:" + NAME + "\\.)?+(" + NAME + ")|(" + NAME + ")\\s*+\\(");
    private static final Pattern SET_IN_A_BODY = Pattern.compile(
            "(?i)\\bset\\s++(?:session\\s++)?(?:role\\b(?!\\s*+=)|time\\s++zone|authorization|[\\w.\"]++(?=\\s*+(?:=|to\\b)))");
    private static final Pattern COMPUTED_SET = Pattern.compile(
            "(?i)\\bexecute\\s++(?:format\\s*+\\(\\s*+)?e?'\\s*+set\\s++(?:session\\s++)?[\\w.]*+(?:%|'\\s*+\\|\\|)");
    private static final Pattern ANCHOR_IN_A_BODY = Pattern.compile("(?i)\\b(?:listen|temp(?:orary)?\\s++table)\\s");
    private static final Set<String> OFTEN_SET = Set.of("role", "session_authorization", "search_path", "timezone");
    private static final Set<String> TEMPORARY = Set.of("temp", "temporary", "pg_temp");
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

    private SqlText() {}

    /** Refuses control of the transaction. */
    static Effects vet(String sql) throws SQLException {
        List<List<String>> statements = statements(sql, false);
        Optional<String> control = controlIn(statements);
        if (control.isPresent()) {
            throw SqlFailures.unsupported(control.get().toUpperCase(Locale.ROOT)
                    + " cannot be sent as SQL; use the connection's setAutoCommit, commit and rollback");
        }
        Effects effects = Effects.NONE;
        for (List<String> statement : statements) {
            effects = effects.and(effectsOf(statement, sql));
        }
        if (sql.indexOf('\\') >= 0 && controlIn(statements(sql, true)).isPresent()) {
            effects = effects.and(Effects.of(Kind.HIDES_CONTROL));
        }
        return effects.and(ofCallsIn(sql));
    }

    /** Of procedural code, in which a statement may also stand in a string. Some of the variables may be columns. */
    static Effects ofBody(String body) {
        Effects effects = Effects.NONE;
        for (String code : List.of(body, body.replaceAll(DOLLAR_QUOTE, " "))) {
            effects = effects.and(ofCallsIn(code)).and(SettingNames.in(code).given(parameter -> null));
        }
        for (Matcher set = SET_IN_A_BODY.matcher(body); set.find(); ) {
            effects = effects.and(settingNamedBy(words(set.group(), Integer.MAX_VALUE)));
        }
        if (COMPUTED_SET.matcher(body.replaceAll(DOLLAR_QUOTE, "'")).find()) {
            effects = effects.and(Effects.of(Kind.UNTRACEABLE));
        }
        return ANCHOR_IN_A_BODY.matcher(body).find() ? effects.and(Effects.of(Kind.ANCHORS)) : effects;
    }

    /** In lower case, and without comments. The driver's {@code ??}, which is no parameter, is one word. */
    static List<String> words(String sql, int limit) {
        return words(sql, limit, false);
    }

    /** The {@code ISOLATION LEVEL} clause of a leading {@code SET TRANSACTION}. */
    static @Nullable String isolationSetBy(String sql) {
        Matcher set = SET_ISOLATION.matcher(leadingSet(sql));
        return set.lookingAt() ? set.group(1) : null;
    }

    /** All the modes of a lone {@code SET TRANSACTION}. */
    static @Nullable String modesSetBy(String sql) {
        Matcher set = SET_MODES.matcher(leadingSet(sql));
        return set.matches() ? set.group(1) : null;
    }

    private static String leadingSet(String sql) {
        return words(sql, 1).contains("set") ? String.join(" ", words(sql, Integer.MAX_VALUE)) : "";
    }

    private static Effects ofCallsIn(String sql) {
        Set<String> calls = new HashSet<>();
        for (Matcher call = CALL.matcher(sql); call.find(); ) {
            calls.add(
                    call.group(call.group(1) == null ? 2 : 1).replace("\"", "").toLowerCase(Locale.ROOT));
        }
        Effects effects = Effects.calling(calls);
        for (Matcher call = SET_CONFIG.matcher(sql); call.find(); ) {
            if (!SettingNames.isLocal(sql.substring(sql.indexOf('(', call.start()) + 1))) {
                effects = effects.and(Effects.on(call.group(1).toLowerCase(Locale.ROOT)));
            }
        }
        return SESSION_LOCK.matcher(sql).find() ? effects.and(Effects.of(Kind.ANCHORS)) : effects;
    }

    /** The first words of each. */
    private static List<List<String>> statements(String sql, boolean backslashesEscape) {
        List<List<String>> statements = new ArrayList<>();
        List<String> statement = new ArrayList<>();
        List<String> first = words(sql, TELLING_WORDS, backslashesEscape);
        boolean inBody = false;
        String last = "";
        for (String word : sql.indexOf(';') >= 0 || namesASetting(first)
                ? words(sql, Integer.MAX_VALUE, backslashesEscape)
                : first) {
            // The statements of a routine's atomic body are part of the one that makes it.
            inBody = inBody
                    ? !(word.equals("end") && (last.equals(";") || last.equals("atomic")))
                    : word.equals("atomic") && last.equals("begin") && makesARoutine(statement);
            last = word;
            if (word.equals(";") && !inBody) {
                statement = new ArrayList<>();
            } else if (statement.size() < TELLING_WORDS || namesASetting(statement)) {
                if (statement.isEmpty()) {
                    statements.add(statement);
                }
                statement.add(word);
            }
        }
        return statements;
    }

    private static boolean makesARoutine(List<String> statement) {
        return MAKES_A_ROUTINE.matcher(String.join(" ", statement)).lookingAt();
    }

    /** Its name may have any number of parts. */
    private static boolean namesASetting(List<String> statement) {
        return !statement.isEmpty() && Set.of("set", "reset").contains(statement.get(0));
    }

    private static List<String> words(String sql, int limit, boolean backslashesEscape) {
        List<String> words = new ArrayList<>();
        Matcher token = TOKEN.matcher(sql);
        int at = 0;
        while (words.size() < limit && token.find(at)) {
            String text = token.group();
            at = backslashesEscape && text.startsWith("'")
                    ? endOf("e'", sql, token.start() + 1)
                    : endOf(text, sql, token.end());
            if (!text.startsWith("--") && !text.equals("/*")) {
                words.add(text.toLowerCase(Locale.ROOT));
            }
        }
        return words;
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

    private static Optional<String> controlIn(List<List<String>> statements) {
        return statements.stream()
                .filter(words -> CONTROL.contains(words.get(0))
                        || (words.get(0).equals("rollback") && !words.contains("to"))
                        || (words.get(0).equals("prepare") && words.indexOf("transaction") == 1))
                .map(words -> words.get(0))
                .findFirst();
    }

    /** Of one statement of the SQL. */
    private static Effects effectsOf(List<String> words, String sql) {
        Effects queries = Effects.of(Kind.QUERIES);
        return switch (words.get(0)) {
            case "set", "reset" -> words.size() > 1 ? settingNamedBy(words) : Effects.NONE;
            case "listen", "unlisten" -> Effects.of(Kind.ANCHORS);
            case "lock" -> Effects.of(Kind.LOCKS_FIRST);
            case "show", "notify", "savepoint", "release", "rollback" -> Effects.NONE;
            case "do" -> queries.and(ofBlock(sql));
            case "create", "discard" ->
                Collections.disjoint(words, TEMPORARY) ? queries : queries.and(Effects.of(Kind.ANCHORS));
            default -> queries;
        };
    }

    /** Another plain name after SET is more likely a column's. If it is a setting's, the session tells so when it is left. */
    private static Effects ofBlock(String sql) {
        return ofBody(sql).keeping(name -> name.contains(".") || OFTEN_SET.contains(name));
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
                ? Effects.of(Kind.RESETS_ALL)
                : Effects.on(SPELLED_OTHERWISE.getOrDefault(name, List.of(name)));
    }
}
