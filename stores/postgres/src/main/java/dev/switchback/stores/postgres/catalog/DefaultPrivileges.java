package dev.switchback.stores.postgres.catalog;

import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Fills in default_privileges.sql, for objects that are to have another's rights and no more. */
public final class DefaultPrivileges {
    private DefaultPrivileges() {}

    /** Each object is named as GRANT names it, such as {@code TABLE public.staff}. */
    public static String revokeOn(List<String> objects) {
        return objects.isEmpty()
                ? ""
                : new SqlTemplate().with("objects", Sql.textArray(objects)).render("catalog/default_privileges");
    }
}
