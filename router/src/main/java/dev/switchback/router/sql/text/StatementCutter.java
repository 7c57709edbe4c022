package dev.switchback.router.sql.text;

import dev.switchback.protocol.sql.SqlLexer;
import dev.switchback.router.sql.numbers.BinaryCopy;
import dev.switchback.router.sql.text.Statement.Kind;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Cuts SQL at the statements that begin or end a transaction. If it misses a commit, a move's new store refuses that. It also
 * cuts around a PREPARE and a {@link BinaryCopy}, so that the server can be asked about those, and ahead of the first statement about a savepoint.
 */
public final class StatementCutter {
    /** The longest BEGIN that repeats no mode has twelve. */
    private static final int OPENING_WORDS = 16;

    /** Of prepared statements in one piece, whose names would otherwise take several times the room of its text. */
    private static final int MOST_NAMES = 256;

    private static final Pattern MODE = Pattern.compile(
            "(?:isolation level (?:serializable|repeatable read|read (?:un)?committed)|read (?:write|only)|(?:not )?deferrable)");
    private static final String MODES = " " + MODE + "(?: (?:, )?" + MODE + ")*";
    private static final Pattern BEGIN =
            Pattern.compile("(?:begin(?: work| transaction)?|start transaction)(?:" + MODES + ")?");
    private static final Pattern SET_TRANSACTION = Pattern.compile("set transaction" + MODES);
    private static final Set<String> ENCODINGS_THAT_HIDE_ASCII =
            Set.of("SJIS", "SHIFT_JIS_2004", "BIG5", "GBK", "GB18030", "UHC", "JOHAB");
    private static final Set<String> MAY_EXECUTE = Set.of("execute", "explain", "create");
    private static final Set<String> OF_CURSORS = Set.of("fetch", "move", "close");
    private static final Set<String> PLAIN_WRITES = Set.of("insert", "update", "delete");
    private static final Pattern END = Pattern.compile("\\w+(?: work| transaction)?(?: and(?: no)? chain)?");

    /** A stretch of the text, which starts where the one before it ended. */
    public record Piece(Statement statement, int end) {}

    private final CharSequence sql;
    private final CharSequence readable;
    private final boolean standardStrings;
    private final SqlLexer lexer;
    private final int length;
    private final ClueScan clues;
    private final List<String> words = new ArrayList<>(4);
    private int statementStart;
    private int position;
    private @Nullable String executed;
    private boolean copiesOut;
    private boolean namesBinary;
    private boolean returns;

    // Of the piece so far.
    private @Nullable Kind kind;
    private String savepointTag = "";
    private List<String> modes = List.of();
    private boolean mustPrecedeSnapshot;
    private boolean mayGiveRows;
    private boolean goesBeyondCursors;
    private List<String> deallocates = List.of();
    private List<String> executes = List.of();
    private List<SavepointStep> savepoints = List.of();

    public StatementCutter(CharSequence sql, String encoding, boolean standardStrings, SessionClues clues) {
        this.sql = sql;
        this.readable = withTrueBackslashesOnly(sql, encoding);
        this.standardStrings = standardStrings;
        this.lexer = new SqlLexer(readable, standardStrings);
        this.length = sql.length();
        this.clues = ClueScan.ofClient(clues, readable, standardStrings);
    }

    /** In a few encodings a character's second byte can be that of a backslash. It gives the text with those replaced. */
    private static CharSequence withTrueBackslashesOnly(CharSequence sql, String encoding) {
        if (!ENCODINGS_THAT_HIDE_ASCII.contains(encoding)) {
            return sql;
        }
        StringBuilder text = new StringBuilder(sql);
        int at = 0;
        while (at + 1 < text.length()) {
            char first = text.charAt(at);
            boolean isKatakana = encoding.contains("JIS") && first >= 0xA1 && first <= 0xDF;
            boolean isPair = first >= 0x80 && !isKatakana;
            if (isPair && text.charAt(at + 1) == '\\') {
                text.setCharAt(at + 1, first);
            }
            at += isPair ? 2 : 1;
        }
        return text;
    }

    /** The pieces come one by one, since a script may have very many. Null once all have come. Empty text has none. */
    public @Nullable Piece next() {
        while (!words.isEmpty() || readStatement()) {
            Statement control = control();
            boolean prepares = words.getFirst().equals("prepare");
            boolean standsAlone = prepares || (copiesOut && namesBinary);
            boolean isFirstAboutSavepoint =
                    savepointTag.isEmpty() && !ownSavepointTag().isEmpty();
            if (kind != null && (control != null || standsAlone || isFirstAboutSavepoint)) {
                return finishRun(statementStart, null);
            }
            if (control != null) {
                words.clear();
                return new Piece(control, position);
            }
            addToRun();
            words.clear();
            if (standsAlone || executes.size() + deallocates.size() + savepoints.size() >= MOST_NAMES) {
                return finishRun(position, prepares ? preparation() : null);
            }
        }
        return kind == null ? null : finishRun(length, null);
    }

    /** Whether something that a server has to parse follows a commit. It reads the text by itself. */
    public boolean commitsMidway() {
        StatementCutter ahead = new StatementCutter(readable, "", standardStrings, new SessionClues(Map.of()));
        boolean hasCommitted = false;
        for (Piece piece = ahead.next(); piece != null; piece = ahead.next()) {
            Kind next = piece.statement().kind();
            if (hasCommitted && !next.isControl()) {
                return true;
            }
            hasCommitted |= next.commits();
        }
        return false;
    }

    private @Nullable SqlPrepare preparation() {
        SqlLexer again = new SqlLexer(CharBuffer.wrap(readable, statementStart, position), standardStrings);
        return SqlPrepare.in(CharBuffer.wrap(sql, statementStart, position), again, null)
                .orElse(null);
    }

    /** Passes the next statement that is not empty, and keeps as many of its first words as matter. */
    private boolean readStatement() {
        statementStart = position;
        executed = null;
        copiesOut = namesBinary = returns = false;
        boolean followsExecute = false;
        int wanted = 1;
        while (lexer.next()) {
            position = lexer.end();
            if (!lexer.endsStatement()) {
                clues.see(lexer, words.isEmpty());
                if (words.size() < wanted) {
                    words.add(word());
                    wanted = wordsWanted(words.getFirst());
                }
                if (words.getFirst().equals("copy")) {
                    copiesOut |= lexer.is("to");
                    namesBinary |= BinaryCopy.mayNameFormat(lexer.lowerCase());
                }
                returns |= lexer.is("returning");
                executed = followsExecute && executed == null ? nameAt(lexer) : executed;
                followsExecute = lexer.is("execute") && MAY_EXECUTE.contains(words.getFirst());
            } else if (!words.isEmpty()) {
                return true;
            }
        }
        position = length;
        return !words.isEmpty();
    }

    private String word() {
        return switch (lexer.kind()) {
            case WORD, SIGN -> lexer.lowerCase();
            case QUOTED_NAME -> lexer.text();
            default -> "'";
        };
    }

    private static int wordsWanted(String first) {
        return switch (first) {
            case "begin", "start", "commit", "end", "rollback", "abort", "set" -> OPENING_WORDS;
            case "prepare", "deallocate", "discard", "savepoint", "release" -> 3;
            default -> 1;
        };
    }

    /** What fits no grammar here goes to the server, which finds the syntax error. */
    private @Nullable Statement control() {
        return switch (words.getFirst()) {
            case "begin" -> beginning("BEGIN");
            case "start" -> beginning("START TRANSACTION");
            case "commit", "end" -> ending(Kind.COMMIT, Kind.COMMIT_AND_CHAIN);
            case "rollback", "abort" -> ending(Kind.ROLLBACK, Kind.ROLLBACK_AND_CHAIN);
            case "prepare" -> preparesTransaction() ? Statement.of(Kind.UNSUPPORTED) : null;
            default -> null;
        };
    }

    /** A prepared statement may be named "transaction" too. */
    private boolean preparesTransaction() {
        return words.size() > 2
                && words.get(1).equals("transaction")
                && !List.of("as", "(").contains(words.get(2));
    }

    private @Nullable Statement beginning(String tag) {
        return words.equals(List.of("begin"))
                        || BEGIN.matcher(String.join(" ", words)).matches()
                ? Statement.ofBegin(tag, modes())
                : null;
    }

    private List<String> modes() {
        return words.size() == 1
                ? List.of()
                : MODE.matcher(String.join(" ", words))
                        .results()
                        .map(MatchResult::group)
                        .toList();
    }

    private @Nullable Statement ending(Kind plain, Kind chained) {
        if (words.size() == 1 || END.matcher(String.join(" ", words)).matches()) {
            return Statement.of(words.contains("chain") && !words.contains("no") ? chained : plain);
        }
        return words.get(1).equals("prepared") ? Statement.of(Kind.UNSUPPORTED) : null;
    }

    private void addToRun() {
        Kind own = kindOfStatement();
        mayGiveRows |= returns || !PLAIN_WRITES.contains(words.getFirst());
        goesBeyondCursors |= !OF_CURSORS.contains(words.getFirst());
        mustPrecedeSnapshot |= own == Kind.SETUP
                && words.stream().anyMatch(word -> word.equals("lock") || word.startsWith("transaction"))
                && ownSavepointTag().isEmpty();
        if (kind == null) {
            kind = own;
            savepointTag = ownSavepointTag();
            boolean setsModes = own == Kind.SETUP
                    && SET_TRANSACTION.matcher(String.join(" ", words)).matches();
            modes = setsModes ? modes() : List.of();
        } else if (kind == Kind.COPY || own == Kind.COPY) {
            kind = Kind.COPY;
        } else if (kind != Kind.READ || own != Kind.READ) {
            kind = kind.takesSnapshot() || own.takesSnapshot() ? Kind.WRITE : Kind.OTHER;
        }
        if (!ownSavepointTag().isEmpty()) {
            savepoints = savepoints.isEmpty() ? new ArrayList<>(1) : savepoints;
            savepoints.add(new SavepointStep(
                    SavepointStep.Verb.valueOf(words.getFirst().toUpperCase(Locale.ROOT)), name(words.getLast())));
        }
        if (own == Kind.DEALLOCATE || words.equals(List.of("discard", "all"))) {
            deallocates = with(deallocates, words.getLast().equals("all") ? Statement.ALL : name(words.getLast()));
        } else if (executed != null) {
            executes = with(executes, executed);
        }
    }

    private String ownSavepointTag() {
        return switch (words.getFirst()) {
            case "savepoint" -> "SAVEPOINT";
            case "release" -> "RELEASE SAVEPOINT";
            case "rollback" -> words.contains("to") ? "ROLLBACK TO SAVEPOINT" : "";
            default -> "";
        };
    }

    private Kind kindOfStatement() {
        return switch (words.getFirst()) {
            case "select", "values", "table", "fetch", "(" -> Kind.READ;
            case "insert", "update", "delete", "merge", "with", "execute" -> Kind.WRITE;
            case "copy" -> Kind.COPY;
            case "deallocate" -> words.size() > 1 ? Kind.DEALLOCATE : Kind.OTHER;
            case "vacuum", "discard" -> Kind.BARE;
            case "savepoint", "release", "rollback", "lock", "set", "show" -> Kind.SETUP;
            default -> Kind.OTHER;
        };
    }

    private static List<String> with(List<String> names, String name) {
        List<String> more = names.isEmpty() ? new ArrayList<>() : names;
        if (!more.contains(name)) {
            more.add(name);
        }
        return more;
    }

    /** Of a word in lower case, or a quoted name. */
    static String name(String word) {
        return word.startsWith("\"") ? word.substring(1, word.length() - 1).replace("\"\"", "\"") : word;
    }

    public static String nameAt(SqlLexer token) {
        return token.kind() == SqlLexer.Kind.QUOTED_NAME ? name(token.text()) : token.lowerCase();
    }

    private Piece finishRun(int end, @Nullable SqlPrepare prepares) {
        Statement run = new Statement(
                kind == null ? Kind.OTHER : kind,
                savepointTag,
                kind == Kind.SETUP ? modes : List.of(),
                mustPrecedeSnapshot,
                clues.takeChanges() || prepares != null,
                clues.takeCalls(),
                kind == Kind.WRITE && !mayGiveRows,
                !goesBeyondCursors,
                clues.takeSettingParameters(),
                deallocates,
                executes,
                savepoints,
                prepares);
        kind = null;
        savepointTag = "";
        mustPrecedeSnapshot = mayGiveRows = goesBeyondCursors = false;
        deallocates = List.of();
        executes = List.of();
        savepoints = List.of();
        return new Piece(run.equals(Statement.READ) ? Statement.READ : run, end);
    }
}
