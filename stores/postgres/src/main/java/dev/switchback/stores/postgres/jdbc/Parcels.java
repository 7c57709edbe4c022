package dev.switchback.stores.postgres.jdbc;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How parcels, keys and epochs pass through JDBC. A parcel's parts are those of the SQL type, after its size. */
public final class Parcels {

    /** In a statement, stands for a text that came {@link #wrapped}. */
    public static final String TEXT = new SqlTemplate().render("jdbc/parcels#unwrapped");

    /** In a statement, stands for the parameters that {@link #parameters} makes of one parcel. */
    public static final String ARGUMENT =
            "ROW(?::integer, ?, " + TEXT + ", ?, ?, " + TEXT + ", " + TEXT + ", ?, ?, ?)::${code}.parcel";

    /** In a query that has a {@code parcel}, the columns that {@link #read} takes. */
    public static final String COLUMNS = columns("(parcel).size");

    /** A parcel ends with the record that passes this. An agent holds one for each stream, as text and several times over. */
    public static final int BYTES = 2 << 20;

    private static final int PARTS = 9;
    private static final int PARTS_OF_VERSIONS = 4;

    private Parcels() {}

    public static boolean haveSameRecords(Parcel one, Parcel other) {
        return Objects.equals(one.parts().get(PARTS_OF_VERSIONS), other.parts().get(PARTS_OF_VERSIONS));
    }

    /** The same as {@link #COLUMNS}, for {@link Session#queryWithin}. {@code besides} is a further text that comes with the parcel. */
    public static String columnsIfThereIsRoom(String besides) {
        return columns(ReplyLimit.ifThereIsRoom(
                "(coalesce(octet_length((parcel).records), 0) + coalesce(octet_length((parcel).settled), 0)"
                        + " + coalesce(octet_length(" + besides + "), 0))",
                "(parcel).size"));
    }

    private static String columns(String size) {
        return new SqlTemplate()
                .with("size", size)
                .with("keys", wrapped("(parcel).keys"))
                .with("records", wrapped("(parcel).records"))
                .with("unfit", wrapped("(parcel).unfit"))
                .render("jdbc/parcels#columns");
    }

    /** SQL for the text of an array or a record, in a form that reaches the agent whatever its bytes. */
    public static String wrapped(String text) {
        return new SqlTemplate().with("text", text).render("jdbc/parcels#wrapped");
    }

    public static Parcel read(ResultSet row, int firstColumn) throws SQLException {
        List<@Nullable String> parts = new ArrayList<>(PARTS);
        for (int part = 1; part <= PARTS; part++) {
            parts.add(row.getString(firstColumn + part));
        }
        return new Parcel(row.getInt(firstColumn), parts);
    }

    /** Its stamps, keys, epochs and counters. */
    public static List<@Nullable String> versions(Parcel parcel) {
        return parcel.parts().subList(0, PARTS_OF_VERSIONS);
    }

    /** Spreads out each parcel among the values, and makes an array of each list of texts. */
    public static @Nullable Object[] parameters(@Nullable Object... values) {
        List<@Nullable Object> all = new ArrayList<>();
        for (Object value : values) {
            if (value instanceof Parcel parcel) {
                all.add(parcel.size());
                all.addAll(parcel.parts());
            } else if (value instanceof List<?> texts) {
                all.add(texts.stream().map(String::valueOf).toArray(String[]::new));
            } else {
                all.add(value);
            }
        }
        return all.toArray();
    }

    public static List<String> parts(Collection<List<String>> keys) {
        return keys.stream().flatMap(List::stream).toList();
    }

    public static @Nullable List<String> texts(ResultSet row, int column) throws SQLException {
        java.sql.Array array = row.getArray(column);
        return array == null ? null : List.of((String[]) array.getArray());
    }

    public static List<String> key(ResultSet row) throws SQLException {
        return Objects.requireNonNull(texts(row, 1));
    }

    public static List<Epoch> epochs(ResultSet row, int column) throws SQLException {
        return Stream.of((Long[]) row.getArray(column).getArray())
                .map(Epoch::new)
                .toList();
    }
}
