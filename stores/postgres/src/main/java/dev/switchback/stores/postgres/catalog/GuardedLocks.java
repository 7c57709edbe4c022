package dev.switchback.stores.postgres.catalog;

import dev.switchback.stores.postgres.sql.DatasetLock;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.stream.Stream;

/** Fills in guarded_locks.sql. */
public record GuardedLocks(Names names) {
    private static final String TEMPLATES = "catalog/guarded_locks#";

    private record Way(DatasetLock lock, boolean shared, boolean waits) {
        String advisoryFunction() {
            return waits
                    ? lock.advisoryFunction(shared)
                    : lock.advisoryFunction(shared).replace("pg_", "pg_try_");
        }

        String function() {
            return (waits ? "" : "try_") + lock.guardedFunction(shared);
        }
    }

    private static final List<Way> WAYS = Stream.concat(
                    Stream.of(DatasetLock.values())
                            .flatMap(lock -> Stream.of(new Way(lock, true, true), new Way(lock, false, true))),
                    Stream.of(new Way(DatasetLock.CARRIER, true, false)))
            .toList();

    /** The statements that follow the making of the dataset's functions. */
    public String install() {
        SqlTemplate template = names.template();
        return String.join(
                "\n",
                Sql.lines(
                        List.of(DatasetLock.values()),
                        lock -> template.with("lock", lock.label()).render(TEMPLATES + "view")),
                Sql.lines(WAYS, way -> function(template, way)),
                template.with("mayUse", template.render(TEMPLATES + "may_use"))
                        .with("calls", Sql.list(WAYS, this::calls))
                        .render(TEMPLATES + "shared"),
                guardNewFunctions());
    }

    /** The locks of a moving server's links, which are among its functions. */
    public String ofLinks(List<Integer> links) {
        return names.template()
                .with("ownLinks", Sql.list(links, String::valueOf))
                .render(TEMPLATES + "of_links");
    }

    /** The statement that follows the making of any other function. */
    public String guardNewFunctions() {
        return names.template().render(TEMPLATES + "guard_if_there");
    }

    private String function(SqlTemplate template, Way way) {
        return template.with("function", way.function())
                .with("lock", way.lock().label())
                .with("key", way.lock().key(names))
                .with("mode", way.shared() ? "ROW SHARE" : "EXCLUSIVE")
                .with("suffix", way.shared() ? "_shared" : "")
                .with("isShared", way.shared())
                .render(TEMPLATES + (way.waits() ? "taker" : "trier"));
    }

    private String calls(Way way) {
        return Sql.textArray(List.of(
                way.advisoryFunction() + "(" + way.lock().key(names) + ")",
                names.state() + "." + way.function() + "()"));
    }
}
