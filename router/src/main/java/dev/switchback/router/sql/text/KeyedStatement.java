package dev.switchback.router.sql.text;

import dev.switchback.protocol.sql.SqlLexer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A SELECT or an UPDATE of one table, which picks its rows by one column's value, and whose text has no call and no other query.
 * Only the store knows whether that makes it a statement about one row.
 *
 * @param table as its text spells it
 * @param value a literal's content, if {@code parameter} is 0
 * @param names all that must be columns of the table
 */
public record KeyedStatement(
        String table, String column, String value, int parameter, Set<String> names, boolean writes) {
    private static final int LONGEST = 8 << 10;
    private static final Pattern NAME = Pattern.compile("\\w+");
    private static final Pattern NUMBER = Pattern.compile("0|[1-9]\\d*");

    /** No setting changes what this means. */
    private static final Pattern STRING = Pattern.compile("'[ -&(-\\[\\]-~]*'");

    private static final Pattern PARAMETER = Pattern.compile("\\$[1-9]\\d{0,3}");
    private static final Set<String> EXACT_CASTS =
            Set.of("smallint", "int", "integer", "bigint", "int2", "int4", "int8", "uuid");
    private static final Set<String> NO_NAMES = Set.of("null", "true", "false");

    /** A table may have columns of these names, but never without quotes. */
    private static final Set<String> CLAUSES = Set.of("select", "table", "from", "where", "into", "only", "default");

    public static Optional<KeyedStatement> of(CharSequence sql, boolean standardStrings) {
        return sql.length() > LONGEST
                ? Optional.empty()
                : Optional.ofNullable(new Reading(new SqlLexer(sql, standardStrings)).statement());
    }

    private record Token(SqlLexer.Kind kind, String text) {
        static final Token END = new Token(SqlLexer.Kind.SIGN, ";");

        boolean isName() {
            return kind == SqlLexer.Kind.QUOTED_NAME || (kind == SqlLexer.Kind.WORD && !CLAUSES.contains(text));
        }
    }

    private static final class Reading {
        private final SqlLexer lexer;
        private final Set<String> names = new LinkedHashSet<>();
        private Token token = Token.END;

        Reading(SqlLexer lexer) {
            this.lexer = lexer;
            pass();
        }

        @Nullable
        KeyedStatement statement() {
            boolean writes = takes("update");
            if (!writes && !(takes("select") && passValues() && takes("from"))) {
                return null;
            }
            List<String> table = dottedName();
            if (table.isEmpty() || !passAlias() || (writes && !(takes("set") && passValues())) || !takes("where")) {
                return null;
            }
            boolean isBracketed = takes("(");
            List<String> column = dottedName();
            if (column.isEmpty() || !takes("=")) {
                return null;
            }
            Token value = pass();
            boolean isPlain = (!takes(":") || (takes(":") && EXACT_CASTS.contains(pass().text())))
                    && (!isBracketed || takes(")"))
                    && passLastClauses(writes);
            String key = StatementCutter.name(column.getLast());
            names.add(key);
            return isPlain && names.stream().allMatch(NAME.asMatchPredicate())
                    ? withValue(String.join(".", table), key, value, writes)
                    : null;
        }

        private @Nullable KeyedStatement withValue(String table, String column, Token value, boolean writes) {
            String text = value.text();
            if (PARAMETER.matcher(text).matches()) {
                return new KeyedStatement(table, column, "", Integer.parseInt(text.substring(1)), names, writes);
            } else if (STRING.matcher(text).matches()) {
                return new KeyedStatement(table, column, text.substring(1, text.length() - 1), 0, names, writes);
            }
            return NUMBER.matcher(text).matches() ? new KeyedStatement(table, column, text, 0, names, writes) : null;
        }

        private boolean passAlias() {
            boolean isAnnounced = takes("as");
            boolean hasOne = token.isName() && !is("set");
            if (hasOne) {
                pass();
            }
            return hasOne || !isAnnounced;
        }

        private boolean passLastClauses(boolean writes) {
            if (writes && takes("returning") && !passValues()) {
                return false;
            }
            if (takes("limit") && !isConstant(pass())) {
                return false;
            }
            if (takes("for") && !takes("update")) {
                return false;
            }
            return is(";") && !lexer.next();
        }

        /** Columns, constants and arithmetic, up to the next clause. */
        private boolean passValues() {
            while (!is("from") && !is("where") && !is(";")) {
                if (takes("as")) {
                    pass();
                } else if (isConstant(token)
                        || (token.kind() == SqlLexer.Kind.SIGN && ",.*+-=".contains(token.text()))) {
                    pass();
                } else if (token.isName()) {
                    String name = StatementCutter.name(pass().text());
                    if (!is(".")) {
                        names.add(name);
                    }
                } else {
                    return false;
                }
            }
            return true;
        }

        private static boolean isConstant(Token token) {
            return switch (token.kind()) {
                case STRING, NUMBER, PARAMETER -> true;
                case WORD -> NO_NAMES.contains(token.text());
                default -> false;
            };
        }

        /** Empty unless it is whole. */
        private List<String> dottedName() {
            List<String> parts = new ArrayList<>(2);
            do {
                if (!token.isName() || parts.size() == 2) {
                    return List.of();
                }
                parts.add(pass().text());
            } while (takes("."));
            return parts;
        }

        private boolean is(String text) {
            return token.text().equals(text);
        }

        private boolean takes(String text) {
            boolean isThere = is(text);
            if (isThere) {
                pass();
            }
            return isThere;
        }

        private Token pass() {
            Token passed = token;
            token = !lexer.next()
                    ? Token.END
                    : new Token(lexer.kind(), lexer.kind() == SqlLexer.Kind.WORD ? lexer.lowerCase() : lexer.text());
            return passed;
        }
    }
}
