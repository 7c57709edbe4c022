package dev.switchback.router.sql.text;

import dev.switchback.protocol.sql.SqlLexer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Is shown each token of one text, and takes its {@link SessionClues}. A SET that it cannot read makes the session untraceable. */
public final class ClueScan {
    private static final int DEEPEST_BODY = 4;
    private static final int WORDS_OF_A_SET = 16;
    private static final int WORDS_OF_A_CALL = 200;

    // These match tokens that are joined by spaces.
    private static final String PART = "(?:[\\w$\\P{ASCII}]+|\"[^\" ]+\")";
    private static final Pattern NAME = Pattern.compile(PART + "(?: \\. " + PART + ")*");
    private static final Pattern CALL = Pattern.compile("(?:\\w+ \\. )?(\\w+) \\(");
    private static final Pattern SET_OF_TRANSACTION =
            Pattern.compile("(?:local|transaction|constraints)(?:$| (?!\\.))");
    private static final Pattern SET_BY_NAME =
            Pattern.compile("(?:session |local )?(" + NAME + ") (?:=|to|from)(?:$| )");
    private static final Pattern SET_IN_WORDS = Pattern.compile(
            "(?:session )*(?:time zone|role|authorization|characteristics|transaction|schema|names|xml option)(?:$| (?!\\.))");
    private static final Pattern BY_NUMBER = Pattern.compile("(?:absolute|first) ");
    private static final Pattern PROSE = Pattern.compile("(?!session )\\w+ [\\w']");
    private static final Pattern PLAIN_ARGUMENT =
            Pattern.compile("(?:\\( )*e?(?:'([^']*)'|\\$(\\d{1,5}))(?: \\)| : : \\w+)*");
    private static final Pattern COMMAND = Pattern.compile(
            "select|insert|update|delete|merge|with|call|copy|explain|lock|notify|set|reset|prepare|deallocate"
                    + "|create|alter|drop|truncate|grant|revoke|comment|analyze|refresh|reindex");
    private static final Pattern BRACKETED_QUERY = Pattern.compile("(?:\\( )*(?:select|with)\\b");
    private static final Pattern NO_TABLES_NAME = Pattern.compile("$|(?:[,.(]|from|using|values|select)(?:$| )");
    private static final Pattern ESCAPE = Pattern.compile("''|\\\\[nrt'\\\\]");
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

    /** What a routine may do to the session that runs it. */
    public enum Effect {
        NONE,
        /** It may take something that the server lists, or run SQL that no text shows. */
        MAY_CHANGE_IT,
        MAKES_SETTINGS;

        public Effect or(Effect other) {
            return this == NONE || other == MAKES_SETTINGS ? other : this;
        }
    }

    /** What one routine's body and the strings in it have shown. */
    private static final class Routine {
        final boolean wasCalled;
        /** The functions that spell a statement for their caller to run. */
        final Set<String> builders;

        boolean executes;
        /** How many of its EXECUTEs run something other than a builder's result. */
        int ownExecutes;

        boolean makesSettings;
        /** One of its strings begins as a statement does. */
        boolean spellsCommand;
        /** One of them begins with a SET whose name is missing. */
        boolean hasLooseSet;
        /** One of them is an UPDATE or an ALTER that such a SET may go on with. */
        boolean awaitsSet;

        Routine(boolean wasCalled, Set<String> builders) {
            this.builders = builders;
            this.wasCalled = wasCalled;
        }

        boolean isOpaque() {
            return ownExecutes > 0 && !spellsCommand;
        }
    }

    private final SessionClues clues;
    private final CharSequence sql;
    private final boolean standardStrings;
    /** The client's own text is at 0, a routine's body at 1, and the strings in that are deeper. */
    private final int depth;

    private final Routine routine;
    /** It is the string with which a routine's EXECUTE begins. */
    private boolean isExecuted;

    private List<Integer> settingParameters = List.of();
    private boolean changes;
    private boolean hasCall;
    private boolean stringsAreCode;
    private boolean namesNewObject;
    private boolean awaitsSet;
    private boolean followsExecute;
    /** In this statement that word is a right, or a part of a trigger. */
    private boolean hasOtherExecute;
    /** PL/pgSQL would take that word for its own here. Elsewhere it is a name. */
    private boolean admitsExecute;

    private boolean followsConcatenation;
    /** The strings so far leave an UPDATE or an ALTER without its SET. */
    private boolean stringsAwaitSet;
    /** This text is joined to such strings, and its first token has not passed. */
    private boolean continuesUpdate;

    private int wordStart = -1;
    private int wordEnd;

    private ClueScan(SessionClues clues, CharSequence sql, boolean standardStrings, int depth, Routine routine) {
        this.clues = clues;
        this.sql = sql;
        this.standardStrings = standardStrings;
        this.depth = depth;
        this.routine = routine;
    }

    static ClueScan ofClient(SessionClues clues, CharSequence sql, boolean standardStrings) {
        return new ClueScan(clues, sql, standardStrings, 0, new Routine(true, Set.of()));
    }

    /**
     * Takes the clues of a routine that may have run.
     *
     * @param wasCalled the session called it, and so may have handed it any SQL. A trigger counts for every session.
     */
    public static Effect ofRoutine(
            SessionClues clues, String body, boolean standardStrings, boolean wasCalled, Set<String> builders) {
        Routine routine = new Routine(wasCalled, builders);
        boolean changes = new ClueScan(clues, body, standardStrings, 1, routine).all();
        if (routine.executes) {
            clues.noteDynamicSql();
        }
        if ((routine.executes && routine.hasLooseSet && !routine.awaitsSet) || (wasCalled && routine.isOpaque())) {
            clues.noteUntraceable();
            return Effect.MAKES_SETTINGS;
        }
        if (routine.makesSettings) {
            return Effect.MAKES_SETTINGS;
        }
        return changes || routine.isOpaque() || (wasCalled && routine.executes) ? Effect.MAY_CHANGE_IT : Effect.NONE;
    }

    /** Whether a function's own strings show what kind of statement it returns. It also takes their clues. */
    public static boolean isBuilder(SessionClues clues, String body) {
        Routine routine = new Routine(false, Set.of());
        boolean changes = new ClueScan(clues, body, true, 1, routine).all();
        return routine.spellsCommand && !changes && !routine.executes && !routine.hasLooseSet;
    }

    void see(SqlLexer token, boolean beginsStatement) {
        if (beginsStatement) {
            seeFirst(token);
        }
        SqlLexer.Kind kind = token.kind();
        if (wordStart >= 0 && token.is('(')) {
            seeCall(StatementCutter.name(SqlLexer.folded(text(wordStart, wordEnd))), token.end());
        } else if (kind == SqlLexer.Kind.WORD || kind == SqlLexer.Kind.QUOTED_NAME) {
            seeWord(token);
        } else if (stringsAreCode && (kind == SqlLexer.Kind.STRING || kind == SqlLexer.Kind.DOLLAR_STRING)) {
            seeCode(content(token.text()));
        }
        wordStart = kind == SqlLexer.Kind.WORD || kind == SqlLexer.Kind.QUOTED_NAME ? token.start() : -1;
        wordEnd = token.end();
        admitsExecute = depth == 1 && (token.is("query") || token.is("in") || token.is("for"));
        followsConcatenation = depth > 0 && sql.charAt(token.end() - 1) == '|';
        continuesUpdate = false;
        followsExecute =
                depth > 0 && (token.is("execute") || (followsExecute && (token.is("format") || token.is('('))));
    }

    private void seeWord(SqlLexer token) {
        changes |= names(token, "pg_temp")
                || (awaitsSet && names(token, "pg_settings"))
                || (namesNewObject && (token.is("temp") || token.is("temporary")) && !isVariable(token))
                || (depth > 1 && token.is("hold"));
        namesNewObject = token.is("into")
                || token.is("create")
                || (namesNewObject
                        && (token.is("or") || token.is("replace") || token.is("local") || token.is("global")));
        awaitsSet = token.is("update") || token.is("alter") || (awaitsSet && !token.is("set"));
        if (depth == 1
                && !hasOtherExecute
                && token.is("execute")
                && (admitsExecute || wordsAfter(token).startsWith("("))) {
            routine.executes = true;
            routine.ownExecutes += callsBuilder(wordsAfter(token)) ? 0 : 1;
            stringsAwaitSet = false;
        }
    }

    private boolean callsBuilder(String words) {
        Matcher call = CALL.matcher(words);
        return call.lookingAt() && routine.builders.contains(call.group(1));
    }

    private boolean isVariable(SqlLexer temp) {
        return depth == 1 && NO_TABLES_NAME.matcher(wordsAfter(temp)).lookingAt();
    }

    private static boolean names(SqlLexer token, String name) {
        return token.is(name)
                || (token.kind() == SqlLexer.Kind.QUOTED_NAME
                        && token.end() - token.start() == name.length() + 2
                        && token.text().startsWith(name, 1));
    }

    private void seeCode(String code) {
        if (depth == 0) {
            changes |= ofRoutine(clues, code, standardStrings, true, Set.of()) != Effect.NONE;
        } else if (depth < DEEPEST_BODY) {
            ClueScan inner = new ClueScan(clues, code, standardStrings, depth + 1, routine);
            inner.isExecuted = followsExecute;
            inner.continuesUpdate = inner.awaitsSet = stringsAwaitSet && followsConcatenation;
            changes |= inner.all();
            stringsAwaitSet = inner.awaitsSet && !code.contains(";") && !code.equalsIgnoreCase("update");
            routine.awaitsSet |= inner.awaitsSet;
        }
    }

    private void seeFirst(SqlLexer token) {
        stringsAreCode = depth > 0 ? !token.is("raise") : token.is("do");
        namesNewObject = false;
        admitsExecute = true;
        hasOtherExecute = token.is("create") || token.is("alter") || token.is("grant") || token.is("revoke");
        routine.spellsCommand |= depth > 1
                && (COMMAND.matcher(token.lowerCase()).matches()
                        || (token.is('(')
                                && BRACKETED_QUERY.matcher(wordsAfter(token)).lookingAt()));
        if (token.is("set")) {
            seeSet(wordsAfter(token));
        } else if ((token.is("fetch") || token.is("move"))
                && BY_NUMBER.matcher(wordsAfter(token)).lookingAt()) {
            clues.noteFetchByNumber();
        } else if (token.is("notify")) {
            clues.noteNotify();
        } else if (token.is("show") || token.is("reset")) {
            Matcher name = NAME.matcher(wordsAfter(token));
            if (name.matches()) {
                clues.noteMention(unquoted(name.group()));
            }
        }
        routine.makesSettings |= token.is("reset");
        changes |= token.is("reset")
                || token.is("discard")
                || token.is("listen")
                || token.is("unlisten")
                || token.is("prepare")
                || (depth > 0
                        ? token.is("deallocate")
                        : token.is("declare")
                                || token.is("fetch")
                                || token.is("move")
                                || token.is("close")
                                || token.is("drop"));
    }

    private String wordsAfter(SqlLexer token) {
        return String.join(" ", tokensFrom(token.end(), WORDS_OF_A_SET));
    }

    private static String unquoted(String name) {
        return name.replace(" ", "").replace("\"", "");
    }

    private void seeSet(String rest) {
        Matcher name = SET_BY_NAME.matcher(rest);
        boolean isNamed = name.lookingAt();
        if ((continuesUpdate && isNamed) || SET_OF_TRANSACTION.matcher(rest).lookingAt()) {
            if (isNamed) {
                clues.noteMention(unquoted(name.group(1)));
            }
        } else if (isNamed) {
            noteSettingMade();
            clues.noteSetting(unquoted(name.group(1)));
        } else if (SET_IN_WORDS.matcher(rest).lookingAt()) {
            noteSettingMade();
        } else if (!PROSE.matcher(rest).lookingAt()) {
            seeSetWithNoName();
        }
    }

    private void seeSetWithNoName() {
        if (depth <= 1 || isExecuted) {
            noteSettingMade();
            clues.noteUntraceable();
        } else {
            // The bare word is more likely the name of an operation.
            routine.hasLooseSet |= sql.length() > "set".length();
        }
    }

    private void noteSettingMade() {
        changes = routine.makesSettings = true;
    }

    private void seeCall(String function, int argumentsStart) {
        hasCall |= !MERELY_READING.contains(function);
        if (function.equals("set_config")) {
            seeSetConfig(arguments(argumentsStart));
        } else if (function.equals("setseed") && routine.wasCalled) {
            changes = true;
            clues.noteSeed();
        } else if (function.equals("pg_notify")) {
            clues.noteNotify();
        } else if (function.equals("current_setting")) {
            seeMention(arguments(argumentsStart).getFirst());
        } else if (function.startsWith("pg_")
                && LOCK_OF_SESSION.matcher(function).matches()) {
            changes = true;
        } else if (routine.wasCalled) {
            clues.noteCall(function);
        }
    }

    private void seeMention(String argument) {
        Matcher name = PLAIN_ARGUMENT.matcher(argument);
        if (name.matches() && name.group(1) != null) {
            clues.noteMention(name.group(1));
        }
    }

    private void seeSetConfig(List<String> arguments) {
        if (arguments.size() == 3 && TRUE.matcher(arguments.get(2)).matches()) {
            seeMention(arguments.getFirst());
            return;
        }
        noteSettingMade();
        Matcher name = PLAIN_ARGUMENT.matcher(arguments.getFirst());
        if (name.matches() && name.group(1) != null) {
            clues.noteSetting(name.group(1));
        } else if (name.matches() && depth == 0 && settingParameters.size() < SessionClues.MOST_NAMES) {
            settingParameters = new ArrayList<>(settingParameters);
            settingParameters.add(Integer.parseInt(name.group(2)));
        } else {
            clues.noteUntraceable();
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
            tokens.add(ahead.end() - ahead.start() > SessionClues.LONGEST_NAME ? "?" : ahead.lowerCase());
        }
        return tokens;
    }

    private String text(int start, int end) {
        return sql.subSequence(start, end).toString();
    }

    public static String content(String string) {
        if (string.startsWith("$")) {
            int tag = string.indexOf('$', 1) + 1;
            return string.substring(tag, string.length() - tag);
        }
        String quoted = string.substring(string.indexOf('\'') + 1, string.length() - 1);
        return Character.toLowerCase(string.charAt(0)) == 'e'
                ? ESCAPE.matcher(quoted)
                        .replaceAll(escape -> Matcher.quoteReplacement(
                                escape.group().equals("''")
                                        ? "'"
                                        : escape.group().translateEscapes()))
                : quoted.replace("''", "'");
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
