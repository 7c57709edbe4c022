package dev.switchback.stores.postgres.catalog;

import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An object that stands alone, such as a type, a function or a bare table, with the SQL that makes it.
 *
 * @param names with {@code type} and {@code arguments}, how {@code pg_get_object_address} finds it
 * @param holdsRows a table or a view
 * @param keyword its kind, as GRANT and ALTER spell it
 * @param sql null if it cannot be carried over
 * @param body a function's text
 * @param owner null if it is our role
 * @param closedToPublic its kind is open to PUBLIC by default, but it has only {@code grants}
 * @param partOf the extension, table or type that makes it
 * @param partitionOf the table at the top, if it is a partition
 */
public record Definition(
        String type,
        String identity,
        @Nullable String schema,
        List<String> names,
        List<String> arguments,
        boolean holdsRows,
        @Nullable String keyword,
        @Nullable String sql,
        @Nullable String body,
        @Nullable String owner,
        @Nullable String comments,
        List<Grant> grants,
        boolean closedToPublic,
        @Nullable Address partOf,
        List<Address> needs,
        @Nullable String partitionOf) {

    /** Valid in one database only. */
    public record Address(String catalog, long id) {}

    /** With no role, it is to PUBLIC. */
    public record Grant(
            @Nullable String role,
            String privilege,
            @Nullable String column,
            boolean grantable) {}

    public String label() {
        return type + " " + identity;
    }

    public Definition rewritten(UnaryOperator<String> rewrite) {
        return new Definition(
                type,
                identity,
                schema,
                names,
                arguments,
                holdsRows,
                keyword,
                sql == null ? null : rewrite.apply(sql),
                body,
                owner,
                comments,
                grants,
                closedToPublic,
                partOf,
                needs,
                partitionOf);
    }

    public boolean isView() {
        return type.endsWith("view");
    }

    public boolean isSequence() {
        return type.equals("sequence");
    }

    /** All that must be equal on every shard. */
    public String fingerprint() {
        return Arrays.asList(sql, owner, grants, closedToPublic).toString();
    }
}
