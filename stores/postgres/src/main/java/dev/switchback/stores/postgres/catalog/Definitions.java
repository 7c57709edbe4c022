package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.Definition.Address;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads definitions from one database. It empties the transaction's search path, until {@link #restoreSearchPath}. */
public final class Definitions {
    private static final SqlTemplate SCOPE = new SqlTemplate()
            .with("ours", new SqlTemplate().render("catalog/definitions#ours"))
            .with("comments", new SqlTemplate().render("catalog/definitions#comments"))
            .with("aggregate", new SqlTemplate().render("catalog/definitions#aggregate"))
            .with("needs", new SqlTemplate().render("catalog/definitions#needs"));

    private final Session session;
    private final String tableIds;
    private final List<DropTarget> doomed;
    private final String searchPath;
    private final List<String> searched;
    private final Map<Address, Definition> known = new HashMap<>();
    private final Map<Definition, List<Definition>> mentionsInBody = new HashMap<>();

    /** A sequence that a column owns, and the statement that ties them if it is not an identity. */
    public record OwnedSequence(Address sequence, String column, String sql) {}

    /** Of tables and views only {@code tables} get SQL, which leaves out the {@code doomed} columns. */
    public Definitions(Session session, List<String> tables, List<DropTarget> doomed) {
        this.session = session;
        this.doomed = doomed;
        searchPath = session.texts("SHOW search_path").getFirst();
        searched = session.texts("SELECT unnest(current_schemas(false))");
        session.execute("SET LOCAL search_path = '';" + SCOPE.render("catalog/definitions#pin_formats"));
        tableIds = session.texts("SELECT ?::text[]::regclass[]::oid[]::text", (Object) tables.toArray(String[]::new))
                .getFirst();
    }

    public static SqlTemplate template() {
        return SCOPE;
    }

    /** The type and collation of a column, if they are not built in. It needs the search path that spelled them. */
    public static List<Address> usedBy(Session session, Table.Column column) {
        return session.records(
                SCOPE.render("catalog/definitions#of_column"), Address.class, column.type(), column.collation());
    }

    /** The object, or the one that it is part of. */
    public Definition of(Address address) {
        Definition found = known.computeIfAbsent(
                address,
                _ -> session.records(
                                SCOPE.render("catalog/definitions#object"),
                                Definition.class,
                                address.catalog(),
                                address.id(),
                                tableIds,
                                Json.text(doomed))
                        .getFirst());
        return found.partOf() == null ? found : of(found.partOf());
    }

    public List<Definition> of(List<Address> addresses) {
        return addresses.stream().map(this::of).distinct().toList();
    }

    public Definition ofTable(String table) {
        return of(new Address("pg_class", session.number("SELECT ?::regclass::oid::bigint", table)));
    }

    /** This database's object of the same kind and name as one from another database. */
    public Optional<Definition> namesake(Definition other) {
        // The lookup has no way to say "none" but an error.
        session.execute("SAVEPOINT lookup");
        List<Address> found;
        try {
            found = session.records(
                    SCOPE.render("catalog/definitions#find"),
                    Address.class,
                    other.type(),
                    other.names().toArray(String[]::new),
                    other.arguments().toArray(String[]::new));
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.FAILED) {
                throw e;
            }
            found = List.of();
        }
        session.execute("ROLLBACK TO lookup; RELEASE lookup");
        return found.stream().findFirst().map(this::of);
    }

    /** The table, then its partitions, each after its parent. */
    public List<String> withPartitions(String table) {
        return session.texts(SCOPE.render("catalog/definitions#with_partitions"), table);
    }

    /** Those of the table and its partitions, in that order. */
    public List<Attachment> attachments(String table) {
        return withPartitions(table).stream()
                .flatMap(relation ->
                        session
                                .records(SCOPE.render("catalog/definitions#attachments"), Attachment.class, relation)
                                .stream())
                .toList();
    }

    public List<OwnedSequence> ownedSequences(String table) {
        return session.records(SCOPE.render("catalog/definitions#owned_sequences"), OwnedSequence.class, table);
    }

    /** What the names in a piece of SQL could mean. */
    public List<Definition> mentioned(Collection<SqlText.Mention> mentions, @Nullable String homeSchema) {
        return of(session.records(
                SCOPE.render("catalog/definitions#mentioned"),
                Address.class,
                Json.text(mentions),
                Stream.concat(searched.stream(), Stream.ofNullable(homeSchema)).toArray(String[]::new)));
    }

    /** These objects and all that they use. It looks inside a table only if that is one of them. */
    public Set<Definition> closure(Collection<Definition> roots) {
        Set<Definition> reached = new LinkedHashSet<>(roots);
        Deque<Definition> unread = new ArrayDeque<>(reached);
        while (!unread.isEmpty()) {
            for (Definition used : uses(unread.remove())) {
                if (reached.add(used) && !used.holdsRows()) {
                    unread.add(used);
                }
            }
        }
        return reached;
    }

    /** The tables and views that a trigger or a policy reaches. */
    public List<String> tablesReachedBy(Attachment attachment) {
        List<Definition> used = of(attachment.needs());
        Set<Definition> reached =
                closure(used.stream().filter(each -> !each.holdsRows()).toList());
        List<String> bodies =
                reached.stream().flatMap(each -> Stream.ofNullable(each.body())).toList();
        return Stream.of(used, reached, mentioned(SqlText.inArguments(attachment.sql(), bodies), null))
                .flatMap(Collection::stream)
                .filter(Definition::holdsRows)
                .map(table -> Objects.requireNonNullElse(table.partitionOf(), table.identity()))
                .distinct()
                .sorted()
                .toList();
    }

    /** Each after what it uses. Bodies may name each other in a circle, and there only recorded needs count. */
    public List<Definition> inCreationOrder(Collection<Definition> objects) {
        SequencedSet<Definition> left = new TreeSet<>(Comparator.comparing(Definition::label));
        left.addAll(objects);
        List<Definition> ordered = new ArrayList<>();
        while (!left.isEmpty()) {
            Definition next = firstFree(left, this::uses)
                    .or(() -> firstFree(left, each -> of(each.needs())))
                    .orElse(left.getFirst());
            left.remove(next);
            ordered.add(next);
        }
        return ordered;
    }

    private static Optional<Definition> firstFree(Set<Definition> left, Function<Definition, List<Definition>> needs) {
        return left.stream()
                .filter(each -> needs.apply(each).stream().allMatch(need -> need.equals(each) || !left.contains(need)))
                .findFirst();
    }

    private List<Definition> uses(Definition object) {
        String body = object.body();
        if (object.sql() == null) {
            return List.of();
        }
        List<Definition> named = body == null
                ? List.of()
                : mentionsInBody.computeIfAbsent(object, _ -> mentioned(SqlText.mentions(body), object.schema()));
        return Stream.concat(of(object.needs()).stream(), named.stream()).toList();
    }

    public void restoreSearchPath() {
        session.texts("SELECT set_config('search_path', ?, true)", searchPath);
    }
}
