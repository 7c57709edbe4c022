package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.sql.SqlLexer;
import dev.switchback.protocol.sql.SqlLexer.Kind;
import dev.switchback.stores.postgres.sql.Sql;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads SQL word by word, for what the catalog does not record. It errs towards finding a name. */
public final class SqlText {
    private static final Pattern CAST_LIST = Pattern.compile(
            "(ANY|ALL) \\(\\((ARRAY\\[(?:(?:'[^']*+')++::character varying(?:, )?)++\\])\\)::text\\[\\]\\)");
    private static final String NAME = "(?:\"[^\"]*+\")++|[\\p{L}_][\\p{L}\\p{N}_$]*+";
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

    /** A word, a string or a sign, and where it is in the text. */
    public record Lexeme(Kind kind, int start, int end, String text) {
        boolean isName() {
            return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
        }
    }

    /** A string, or a name together with its schema. */
    private record Term(Lexeme first, Lexeme last, String before, String after) {
        Mention mention(boolean called) {
            return new Mention(
                    first.equals(last) ? null : Table.spelled(first.text()), Table.spelled(last.text()), called);
        }
    }

    private SqlText() {}

    /** Comments never count. Strings count where they name a sequence, or the text could run them. */
    public static Set<Mention> mentions(String sql) {
        boolean runsText = RUNS_TEXT.matcher(sql).find();
        Set<Mention> mentions = new LinkedHashSet<>();
        String previous = "";
        for (Term term : terms(sql)) {
            if (term.first().isName()) {
                Mention mention = term.mention(term.after().equals("("));
                previous = mention.name();
                mentions.add(mention);
                if (mention.schema() != null) {
                    // It may be a table, as in employees.id%TYPE.
                    mentions.add(new Mention(null, mention.schema(), false));
                }
            } else if (runsText || SEQUENCE_FUNCTIONS.contains(previous)) {
                String literal = term.first().text();
                mentions.addAll(mentions(literal.substring(literal.indexOf('\'') + 1, literal.length() - 1)
                        .replace("''", "'")));
            }
        }
        return mentions;
    }

    private static List<Term> terms(String sql) {
        List<Lexeme> code = new ArrayList<>();
        addCode(sql, 0, sql.length(), code);
        List<Term> terms = new ArrayList<>();
        for (int first = 0; first < code.size(); ) {
            Lexeme lexeme = code.get(first);
            boolean hasSchema = lexeme.isName()
                    && first + 2 < code.size()
                    && code.get(first + 1).text().equals(".")
                    && code.get(first + 2).isName();
            int last = hasSchema ? first + 2 : first;
            if (lexeme.isName() || lexeme.kind() == Kind.STRING) {
                terms.add(new Term(lexeme, code.get(last), textAt(code, first - 1), textAt(code, last + 1)));
            }
            first = last + 1;
        }
        return terms;
    }

    private static String textAt(List<Lexeme> code, int place) {
        return place >= 0 && place < code.size() ? code.get(place).text() : "";
    }

    /** What is in dollar quotes counts as code, since it is mostly a routine's body. So does a fragment behind a lone quote. */
    private static void addCode(String sql, int from, int to, List<Lexeme> code) {
        for (int at = from; at < to; ) {
            SqlLexer lexer = new SqlLexer(CharBuffer.wrap(sql, at, to));
            int offset = at;
            at = to;
            while (lexer.next()) {
                int start = offset + lexer.start();
                int end = offset + lexer.end();
                if (lexer.kind() == Kind.DOLLAR_STRING) {
                    int tagLength = sql.indexOf('$', start + 1) + 1 - start;
                    addCode(sql, start + tagLength, end - tagLength, code);
                } else if (lexer.kind() == Kind.UNFINISHED) {
                    at = start + 1;
                } else {
                    code.add(new Lexeme(lexer.kind(), start, end, lexer.text()));
                }
            }
        }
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
    public static List<List<Lexeme>> statements(String sql) {
        List<List<Lexeme>> statements = new ArrayList<>();
        boolean isFirst = true;
        for (SqlLexer lexer = new SqlLexer(sql); lexer.next(); isFirst = lexer.is(';')) {
            if (!lexer.is(';')) {
                if (isFirst) {
                    statements.add(new ArrayList<>());
                }
                statements.getLast().add(new Lexeme(lexer.kind(), lexer.start(), lexer.end(), lexer.text()));
            }
        }
        return statements;
    }

    /** These lexemes, with one space wherever the text has white space or a comment between two. */
    public static String joined(List<Lexeme> lexemes) {
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < lexemes.size(); i++) {
            text.append(i > 0 && lexemes.get(i - 1).end() < lexemes.get(i).start() ? " " : "")
                    .append(lexemes.get(i).text());
        }
        return text.toString();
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
        return rewritten(sql, term -> term.first().equals(term.last()) ? null : replacements.get(term.mention(false)));
    }

    /** Quotes each of these names, in SQL that a server has printed. That has its keywords in capitals, but for the names of types. */
    public static String quoting(String sql, Set<String> names) {
        return rewritten(
                sql,
                term -> term.first().kind() == Kind.WORD
                                && names.contains(term.first().text())
                        ? Sql.identifier(term.first().text())
                                + sql.substring(term.first().end(), term.last().end())
                        : null);
    }

    /**
     * A server prints a varchar's IN list with a cast, which it would read back as a cast of each value, and then print so. Left out,
     * the cast is added as it was at first.
     */
    public static String keepingLists(String sql) {
        return CAST_LIST
                .matcher(sql)
                .replaceAll(list ->
                        terms(sql).stream().anyMatch(term -> term.first().start() == list.start()) ? "$1 ($2)" : "$0");
    }

    /** Rewrites the name after each REFERENCES. Strings and comments stay as they are. */
    public static String withParents(String sql, UnaryOperator<String> rewrite) {
        return rewritten(
                sql,
                term -> term.first().isName() && term.before().equalsIgnoreCase("REFERENCES")
                        ? rewrite.apply(
                                sql.substring(term.first().start(), term.last().end()))
                        : null);
    }

    private static String rewritten(String sql, Function<Term, @Nullable String> replacement) {
        StringBuilder text = new StringBuilder();
        int copied = 0;
        for (Term term : terms(sql)) {
            String other = replacement.apply(term);
            if (other != null) {
                text.append(sql, copied, term.first().start()).append(other);
                copied = term.last().end();
            }
        }
        return text.append(sql, copied, sql.length()).toString();
    }

    /** A statement that the server wrote, with each quoted part blanked, so that a search finds only keywords. */
    public static String keywordsOnly(String sql) {
        char[] text = sql.toCharArray();
        for (SqlLexer lexer = new SqlLexer(sql); lexer.next(); ) {
            if (lexer.kind() == Kind.STRING || lexer.kind() == Kind.QUOTED_NAME) {
                Arrays.fill(text, lexer.start(), lexer.end(), '_');
            }
        }
        return new String(text);
    }
}
