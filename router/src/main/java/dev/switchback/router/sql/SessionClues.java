package dev.switchback.router.sql;

import dev.switchback.protocol.sql.SqlLexer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a session's SQL shows of its state that the server will not list: the names of custom settings, and the functions
 * that may have made some. A clue too many costs one look at the server, and nothing else.
 */
final class SessionClues {
    private static final int MOST_NAMES = 500;
    private static final int LONGEST_NAME = 200;
    private static final int BYTES_PER_NAME = 80;
    private static final int DEEPEST_BODY = 3;
    private static final int WORDS_OF_A_SET = 12;
    private static final int WORDS_OF_A_CALL = 200;

    // These match tokens that are joined by spaces.
    private static final Pattern SET_OF_TRANSACTION = Pattern.compile("(?:local|transaction|constraints) (?!\\.).*");
    private static final Pattern SET_OF_CUSTOM =
            Pattern.compile("(?:session )?([^ .%]+(?: \\. [^ .%]+)*)(?! \\.)(?: .*)?");
    private static final Pattern PLAIN_ARGUMENT =
            Pattern.compile("(?:\\( )*e?(?:'([^']*)'|\\$(\\d{1,5}))(?: \\)| : : \\w+)*");
    private static final Pattern TRUE = Pattern.compile("(?:\\( )*(?:true|'t'|'true')(?: \\)| : : \\w+)*");
    private static final Pattern LOCK_OF_SESSION = Pattern.compile("pg_(?:try_)?advisory_(?:un)?lock\\w*");

    /** What most often stands before a bracket. One that is missing here costs a round trip before a move's cutover. */
    private static final Set<String> MERELY_READING = Set.of(
            "select",
            "from",
            "join",
            "on",
            "using",
            "where",
            "and",
            "or",
            "not",
            "in",
            "any",
            "exists",
            "values",
            "as",
            "cast",
            "coalesce",
            "count",
            "sum",
            "min",
            "max",
            "avg",
            "lower",
            "upper",
            "now");

    private final Set<String> settings = new HashSet<>();
    private final Set<String> calls = new HashSet<>();
    private int heldBytes;
    private boolean untraceable;

    Set<String> settings() {
        return settings;
    }

    Set<String> calls() {
        return calls;
    }

    boolean mayHaveCalledAny() {
        return calls.size() >= MOST_NAMES;
    }

    /** Whether a setting may have been made under a name that only the server saw. */
    boolean isUntraceable() {
        return untraceable;
    }

    int heldBytes() {
        return heldBytes;
    }

    void noteSetting(String name) {
        if (name.contains(".") && !keep(settings, SqlLexer.folded(name))) {
            untraceable = true;
        }
    }

    void noteUntraceable() {
        untraceable = true;
    }

    void noteAllDiscarded() {
        untraceable = false;
    }

    private boolean keep(Set<String> names, String name) {
        if (names.size() < MOST_NAMES && name.length() <= LONGEST_NAME && names.add(name)) {
            heldBytes += BYTES_PER_NAME + name.length();
        }
        return names.contains(name);
    }

    Scan scan(CharSequence sql, boolean standardStrings) {
        return new Scan(sql, standardStrings, 0, false);
    }

    /** Takes the clues of a function that may have run, and says whether it changes a session. */
    boolean scanBody(String body) {
        return new Scan(body, true, 1, false).all();
    }

    /** Is shown each token of one text. */
    final class Scan {
        private final CharSequence sql;
        private final boolean standardStrings;
        /** How many bodies of routines it is inside. */
        private final int depth;
        /** It is the string with which a routine's EXECUTE begins. */
        private final boolean isExecuted;

        private List<Integer> settingParameters = List.of();
        private boolean changes;
        private boolean hasCall;
        private boolean stringsAreCode;
        private boolean namesNewObject;
        private boolean followsExecute;
        private int wordStart = -1;
        private int wordEnd;

        private Scan(CharSequence sql, boolean standardStrings, int depth, boolean isExecuted) {
            this.sql = sql;
            this.standardStrings = standardStrings;
            this.depth = depth;
            this.isExecuted = isExecuted;
        }

        void see(SqlLexer token, boolean beginsStatement) {
            if (beginsStatement) {
                seeFirst(token);
            }
            SqlLexer.Kind kind = token.kind();
            if (wordStart >= 0 && token.is('(')) {
                seeCall(StatementCutter.name(SqlLexer.folded(text(wordStart, wordEnd))), token.end());
            } else if (kind == SqlLexer.Kind.WORD) {
                changes |= token.is("pg_temp") || (namesNewObject && (token.is("temp") || token.is("temporary")));
                namesNewObject |= token.is("into");
            } else if (stringsAreCode && (kind == SqlLexer.Kind.STRING || kind == SqlLexer.Kind.DOLLAR_STRING)) {
                changes |= depth < DEEPEST_BODY
                        && new Scan(content(token.text()), standardStrings, depth + 1, followsExecute).all();
            }
            wordStart = kind == SqlLexer.Kind.WORD || kind == SqlLexer.Kind.QUOTED_NAME ? token.start() : -1;
            wordEnd = token.end();
            followsExecute =
                    depth > 0 && (token.is("execute") || (followsExecute && (token.is("format") || token.is('('))));
        }

        private void seeFirst(SqlLexer token) {
            stringsAreCode = depth > 0 || token.is("do");
            namesNewObject = token.is("create");
            if (token.is("set")) {
                seeSet(String.join(" ", tokensFrom(token.end(), WORDS_OF_A_SET)));
            }
            changes |= token.is("reset")
                    || token.is("discard")
                    || token.is("listen")
                    || token.is("unlisten")
                    || (depth == 0
                            && (token.is("prepare")
                                    || token.is("declare")
                                    || token.is("fetch")
                                    || token.is("move")
                                    || token.is("close")
                                    || token.is("drop")));
        }

        private void seeSet(String rest) {
            if (SET_OF_TRANSACTION.matcher(rest).matches()) {
                return;
            }
            changes = true;
            Matcher name = SET_OF_CUSTOM.matcher(rest);
            if (name.matches()) {
                noteSetting(name.group(1).replaceAll("[ \"]", ""));
            } else if (isExecuted || (depth > 0 && rest.contains(" ."))) {
                // A routine puts the name together. Elsewhere, a string that begins so may be a part of an UPDATE.
                untraceable = true;
            }
        }

        private void seeCall(String function, int argumentsStart) {
            hasCall |= !MERELY_READING.contains(function);
            if (function.equals("set_config")) {
                seeSetConfig(arguments(argumentsStart));
            } else if (function.startsWith("pg_")
                    && LOCK_OF_SESSION.matcher(function).matches()) {
                changes = true;
            } else {
                keep(calls, function);
            }
        }

        private void seeSetConfig(List<String> arguments) {
            if (arguments.size() == 3 && TRUE.matcher(arguments.get(2)).matches()) {
                return;
            }
            changes = true;
            Matcher name = PLAIN_ARGUMENT.matcher(arguments.getFirst());
            if (name.matches() && name.group(1) != null) {
                noteSetting(name.group(1));
            } else if (name.matches() && depth == 0 && settingParameters.size() < MOST_NAMES) {
                settingParameters = new ArrayList<>(settingParameters);
                settingParameters.add(Integer.parseInt(name.group(2)));
            } else {
                untraceable = true;
            }
        }

        private List<String> arguments(int start) {
            List<String> arguments = new ArrayList<>();
            List<String> words = new ArrayList<>();
            int open = 0;
            for (String word : tokensFrom(start, WORDS_OF_A_CALL)) {
                if (open == 0 && word.equals(")")) {
                    break;
                }
                open += word.equals("(") || word.equals("[") ? 1 : word.equals(")") || word.equals("]") ? -1 : 0;
                if (open == 0 && word.equals(",")) {
                    arguments.add(String.join(" ", words));
                    words.clear();
                } else {
                    words.add(word);
                }
            }
            arguments.add(String.join(" ", words));
            return arguments;
        }

        /** A token too long to be a name is left out, so that no text is copied twice. */
        private List<String> tokensFrom(int start, int most) {
            SqlLexer ahead = new SqlLexer(CharBuffer.wrap(sql, start, sql.length()), standardStrings);
            List<String> tokens = new ArrayList<>();
            while (tokens.size() < most && ahead.next() && !ahead.is(';')) {
                tokens.add(ahead.end() - ahead.start() > LONGEST_NAME ? "?" : ahead.lowerCase());
            }
            return tokens;
        }

        private String text(int start, int end) {
            return sql.subSequence(start, end).toString();
        }

        private static String content(String string) {
            if (string.startsWith("$")) {
                int tag = string.indexOf('$', 1) + 1;
                return string.substring(tag, string.length() - tag);
            }
            return string.substring(string.indexOf('\'') + 1, string.length() - 1)
                    .replace("''", "'");
        }

        /** For a routine's body, in which a statement also begins after some keywords. */
        private boolean all() {
            SqlLexer token = new SqlLexer(sql, standardStrings);
            boolean beginsStatement = true;
            while (token.next()) {
                see(token, beginsStatement);
                beginsStatement = token.is(';')
                        || token.is("begin")
                        || token.is("atomic")
                        || token.is("then")
                        || token.is("else")
                        || token.is("loop");
            }
            return changes;
        }

        /** Whether what it has seen since the last call may change the session. */
        boolean takeChanges() {
            boolean seen = changes;
            changes = false;
            return seen;
        }

        boolean takeCalls() {
            boolean seen = hasCall;
            hasCall = false;
            return seen;
        }

        List<Integer> takeSettingParameters() {
            List<Integer> seen = settingParameters;
            settingParameters = List.of();
            return seen;
        }
    }
}
