package dev.switchback.stores.postgres.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads SQL word by word, for what the catalog does not record. It errs towards finding a name. */
public final class SqlText {
    private static final String NAME = "(?:\"[^\"]*+\")++|[\\p{L}_][\\p{L}\\p{N}_$]*+";
    private static final String LITERAL = "\\b[eE]'(?:[^'\\\\]++|\\\\.|'')*+'|(?:'[^']*+')++";
    private static final Pattern TOKEN = Pattern.compile(
            "--[^\\n]*+|/\\*.*?\\*/|(?<literal>%s)|(?:(?<schema>%s)\\s*+\\.\\s*+)?(?<name>%2$s)(?<call>\\s*+\\()?"
                    .formatted(LITERAL, NAME),
            Pattern.DOTALL);
    private static final Pattern LEXEME = Pattern.compile(
            "--[^\\n\\r]*+|/\\*|%s|%s|(?<tag>\\$[\\p{L}\\p{N}_]*+\\$).*?\\k<tag>|\\S".formatted(LITERAL, NAME),
            Pattern.DOTALL);
    private static final Pattern COMMENT_EDGE = Pattern.compile("/\\*|\\*/");
    private static final Pattern QUOTED = Pattern.compile("\"[^\"]*+\"|'[^']*+'");
    private static final Pattern COMPUTED_STATEMENT =
            Pattern.compile("(?i)\\bexecute\\s++(?!'(?:[^']++|'')*+'\\s*+(?:;|using\\b|into\\b|loop\\b))");
    private static final Pattern TRIGGER_CALL = Pattern.compile("(?s) EXECUTE FUNCTION [^(]++\\((.*)\\)");
    private static final Pattern RUNS_TEXT = Pattern.compile("(?i)\\bEXECUTE\\b(?!\\s+(?:FUNCTION|PROCEDURE|ON)\\b)");
    private static final Pattern CREATION = Pattern.compile(
            "(?i)\\bCREATE\\s+(?:OR\\s+REPLACE\\s+)?(?:FUNCTION|PROCEDURE|TYPE|DOMAIN|SEQUENCE|COLLATION|TABLE|VIEW)\\s+"
                    + "(?:IF\\s+NOT\\s+EXISTS\\s+)?(?:(?:%s)\\.)?(%1$s)".formatted(NAME));
    private static final Pattern ALTERATION = Pattern.compile(
            "(?is)\\b(?:ALTER\\s+TABLE(?:\\s+IF\\s+EXISTS)?|CREATE\\s+(?:UNIQUE\\s+)?INDEX\\b.*?\\sON)\\s+(?:ONLY\\s+)?"
                    + "((?:(?:%s)\\s*\\.\\s*)?(?:%1$s))".formatted(NAME));
    private static final Set<String> SEQUENCE_FUNCTIONS = Set.of("nextval", "currval", "setval");

    /** A name as the catalog would spell it. It is {@code called} if a parenthesis follows. */
    public record Mention(@Nullable String schema, String name, boolean called) {}

    private SqlText() {}

    /** Comments never count. Strings count where they name a sequence, or the text could run them. */
    public static Set<Mention> mentions(String sql) {
        boolean runsText = RUNS_TEXT.matcher(sql).find();
        Set<Mention> mentions = new LinkedHashSet<>();
        String previous = "";
        for (Matcher token = TOKEN.matcher(sql); token.find(); ) {
            String literal = token.group("literal");
            if (literal != null && (runsText || SEQUENCE_FUNCTIONS.contains(previous))) {
                mentions.addAll(mentions(literal.substring(literal.indexOf('\'') + 1, literal.length() - 1)
                        .replace("''", "'")));
            } else if (token.group("name") != null) {
                String schema = token.group("schema") == null ? null : Table.spelled(token.group("schema"));
                previous = Table.spelled(token.group("name"));
                mentions.add(new Mention(schema, previous, token.group("call") != null));
                if (schema != null) {
                    // It may be a table, as in employees.id%TYPE.
                    mentions.add(new Mention(null, schema, false));
                }
            }
        }
        return mentions;
    }

    /** Whether a function's body runs a statement that is more than one string. */
    public static boolean computesStatements(String body) {
        return COMPUTED_STATEMENT.matcher(body.replaceAll("--.*", "")).find();
    }

    /** The names in a trigger's arguments, if one of these bodies may put them into a statement. */
    static Set<Mention> inArguments(String createTrigger, List<String> bodies) {
        Matcher call = TRIGGER_CALL.matcher(createTrigger);
        return bodies.stream().anyMatch(body -> body.toLowerCase(Locale.ROOT).contains("tg_argv"))
                        && bodies.stream().anyMatch(SqlText::computesStatements)
                        && call.find()
                ? mentions(call.group(1).replace('\'', ' '))
                : Set.of();
    }

    /** Where the first word of each statement is. */
    public static List<Integer> statementStarts(String sql) {
        return statements(sql).stream().map(each -> each.getFirst().start()).toList();
    }

    /** The words, strings and signs of each statement that has any, without comments and semicolons. */
    public static List<List<MatchResult>> statements(String sql) {
        List<List<MatchResult>> statements = new ArrayList<>();
        Matcher lexeme = LEXEME.matcher(sql);
        boolean isFirst = true;
        for (int at = 0; lexeme.find(at); ) {
            boolean opensComment = lexeme.group().equals("/*");
            at = opensComment ? endOfComment(sql, lexeme.start()) : lexeme.end();
            if (lexeme.group().equals(";")) {
                isFirst = true;
            } else if (!opensComment && !lexeme.group().startsWith("--")) {
                if (isFirst) {
                    statements.add(new ArrayList<>());
                }
                statements.getLast().add(lexeme.toMatchResult());
                isFirst = false;
            }
        }
        return statements;
    }

    /** These lexemes, with one space wherever the text has white space or a comment between two. */
    public static String joined(List<MatchResult> lexemes) {
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < lexemes.size(); i++) {
            text.append(i > 0 && lexemes.get(i - 1).end() < lexemes.get(i).start() ? " " : "")
                    .append(lexemes.get(i).group());
        }
        return text.toString();
    }

    /** Such comments nest. */
    private static int endOfComment(String sql, int start) {
        Matcher edge = COMMENT_EDGE.matcher(sql).region(start, sql.length());
        for (int depth = 0; edge.find(); ) {
            depth += edge.group().equals("/*") ? 1 : -1;
            if (depth == 0) {
                return edge.end();
            }
        }
        return sql.length();
    }

    /** The names, without their schemas, of what the statements create. */
    public static Set<String> created(String sql) {
        return CREATION.matcher(sql)
                .results()
                .map(match -> Table.spelled(match.group(1)))
                .collect(Collectors.toSet());
    }

    /** The tables that ALTER TABLE and CREATE INDEX statements name, as they are written. */
    public static List<String> alteredTables(String sql) {
        return ALTERATION.matcher(sql).results().map(match -> match.group(1)).toList();
    }

    /** Puts each value in the place of its key, which is a name with a schema. Strings and comments stay as they are. */
    public static String renamed(String sql, Map<String, String> names) {
        Map<Mention, String> replacements = new HashMap<>();
        names.forEach(
                (name, other) -> replacements.put(mentions(name).iterator().next(), other));
        return TOKEN.matcher(sql).replaceAll(token -> {
            String other = token.group("schema") == null
                    ? null
                    : replacements.get(new Mention(
                            Table.spelled(token.group("schema")), Table.spelled(token.group("name")), false));
            return Matcher.quoteReplacement(
                    other == null ? token.group() : other + Objects.requireNonNullElse(token.group("call"), ""));
        });
    }

    /** Rewrites the name after each REFERENCES. Strings and comments stay as they are. */
    public static String withParents(String sql, UnaryOperator<String> rewrite) {
        StringBuilder rewritten = new StringBuilder();
        Matcher token = TOKEN.matcher(sql);
        for (boolean isParent = false; token.find(); isParent = token.group().equalsIgnoreCase("REFERENCES")) {
            if (isParent && token.group("name") != null) {
                String parent = rewrite.apply(sql.substring(token.start(), token.end("name")));
                token.appendReplacement(
                        rewritten,
                        Matcher.quoteReplacement(parent + Objects.requireNonNullElse(token.group("call"), "")));
            }
        }
        return token.appendTail(rewritten).toString();
    }

    /** A statement that the server wrote, with each quoted part blanked, so that a search finds only keywords. */
    public static String keywordsOnly(String sql) {
        return QUOTED.matcher(sql).replaceAll(SqlText::blank);
    }

    private static String blank(MatchResult quoted) {
        return "_".repeat(quoted.group().length());
    }
}
