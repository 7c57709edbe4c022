package dev.switchback.router.sql.numbers;

import dev.switchback.router.sql.text.SqlFile;
import dev.switchback.router.sql.text.SqlTokens;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Upstream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code COPY ... TO STDOUT} that may be in binary form. The server does not describe its rows, so it is asked about the query that gives the same.
 *
 * @param wholeTable its name, if the statement lists no columns
 */
public record BinaryCopy(String query, @Nullable String wholeTable) {
    private static final String GENERATED_COLUMNS = SqlFile.named("generated_columns.sql");

    /** Of a token in lower case. The format's name may be quoted in any way, and the server's reply tells whether it was that. */
    public static boolean mayNameFormat(String token) {
        return token.contains("binary");
    }

    /** Empty for any other statement. */
    static Optional<BinaryCopy> in(CharSequence sql) {
        return SqlTokens.of(sql).flatMap(tokens -> in(sql, tokens));
    }

    private static Optional<BinaryCopy> in(CharSequence sql, SqlTokens tokens) {
        int first = 0;
        while (tokens.is(first, ";")) {
            first++;
        }
        int source = first + (tokens.is(first + 1, "binary") ? 2 : 1);
        int opening = -1;
        int to = source;
        for (int depth = 0; to < tokens.size() && !(depth == 0 && leadsToClient(tokens, to)); to++) {
            opening = depth == 0 && tokens.is(to, "(") ? to : opening;
            depth += tokens.nesting(to);
        }
        boolean isBinary = source > first + 1
                || IntStream.range(to, tokens.size()).mapToObj(tokens::word).anyMatch(BinaryCopy::mayNameFormat);
        if (!tokens.is(first, "copy") || !tokens.is(to, "to") || !isBinary) {
            return Optional.empty();
        }
        String table = between(sql, tokens, source - 1, opening < 0 ? to : opening);
        if (opening < 0) {
            return Optional.of(new BinaryCopy("TABLE " + table, nameIn(sql, tokens, source, to)));
        }
        String enclosed = between(sql, tokens, opening, to - 1);
        return Optional.of(
                new BinaryCopy(opening == source ? enclosed : "SELECT " + enclosed + " FROM " + table, null));
    }

    private static boolean leadsToClient(SqlTokens tokens, int place) {
        return tokens.is(place, "to") && (tokens.is(place + 1, "stdout") || tokens.is(place + 1, "stdin"));
    }

    /** Without the comments, which a {@code regclass} may not have. */
    private static String nameIn(CharSequence sql, SqlTokens tokens, int first, int end) {
        return IntStream.range(first, end)
                .mapToObj(tokens::at)
                .map(token -> sql.subSequence(token.start(), token.end()))
                .collect(Collectors.joining());
    }

    private static String between(CharSequence sql, SqlTokens tokens, int before, int after) {
        return sql.subSequence(tokens.at(before).end(), tokens.at(after).start())
                .toString();
    }

    /** Tells those of its columns that may hold types' numbers, just before its rows come. */
    void describe(Upstream server, TypeNumbers types, Consumer<List<NumberedColumn>> then) {
        List<NumberedColumn> columns = new ArrayList<>();
        server.describeOnly(
                query, description -> columns.addAll(NumberedColumn.in(description, TypeQuestion.of(query), types)));
        Answer generated = wholeTable == null
                ? new Answer()
                : server.run(GENERATED_COLUMNS, wholeTable).onFailure(server::failClient);
        server.inTurn(() -> then.accept(without(generated, columns)), null);
    }

    private static List<NumberedColumn> without(Answer generated, List<NumberedColumn> columns) {
        List<Integer> places = generated.textRows().stream()
                .map(row -> Integer.valueOf(Objects.requireNonNull(row.getFirst())))
                .toList();
        return columns.stream()
                .filter(column -> !places.contains(column.place()))
                .map(column -> {
                    long before = places.stream()
                            .filter(place -> place < column.place())
                            .count();
                    return new NumberedColumn(column.place() - (int) before, column.content(), column.type(), true);
                })
                .toList();
    }
}
