package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.DumpAndPublicationRights;
import dev.switchback.stores.postgres.catalog.Group;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.LayoutResolver;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.Owners;
import dev.switchback.stores.postgres.catalog.SameDatabase;
import dev.switchback.stores.postgres.catalog.SearchPath;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Set;

/** Checks that a shard's tables are what a dataset file says, and changes nothing. */
public record DatasetCheck(DatasetSpec dataset, StoreSpec store) {
    /** What must be equal on every shard. */
    public record Shape(Slicing slicing, List<String> columns) {}

    static Keys keysOf(Session session, Names names, Slicing slicing, TableSpec root) {
        return new Keys(
                names,
                slicing,
                root.source() == TableSpec.Source.GROUP
                        ? Group.KEY
                        : root.recordKey().stream()
                                .map(Table.require(session, root.name())::column)
                                .toList());
    }

    /** Ranges of keys must mean the same in every table. */
    static void requireComparableKey(Keys keys, MappedTable table, Refusals refusals) {
        for (int i = 0; i < table.key().size(); i++) {
            String wanted = Keys.typeOf(keys.columns().get(i));
            Column column = table.table().column(table.key().get(i));
            if (!Keys.typeOf(column).equals(wanted)) {
                refusals.add(
                        "bad_record_key",
                        table.table().shortName() + "." + column.name() + " is " + column.type() + column.collate()
                                + ", and the record's key is " + wanted,
                        "give it a type of the same family, with the same collation");
            }
        }
    }

    public static void requireFitServer(Session session) {
        if (!session.isTrue(
                "SELECT current_setting('server_version_num')::integer >= 150000 AND has_database_privilege(current_database(), 'CREATE')")) {
            throw ProblemException.refused(
                    "unfit_server",
                    "the server must be PostgreSQL 15 or later, and our role must be able to create schemas",
                    "GRANT CREATE ON DATABASE to it");
        }
    }

    public Shape check(Session session, int shard) {
        Names names = Names.of(dataset.name());
        if (Installed.exists(session, names)) {
            throw ProblemException.refused(
                    "already_adopted",
                    "the schema " + names.state() + " exists, so another cluster has this dataset",
                    "release it there first; if a restore of the controllers has lost it, see docs/controller-recovery.md");
        }
        session.begin("");
        requireFitServer(session);
        Refusals.throwIfAny(DumpAndPublicationRights.subscribersAtRisk(session, List.of(), List.of()));
        session.execute("CREATE SCHEMA " + names.state());
        TableSpec rootSpec = dataset.tables().getFirst();
        Layout layout = Layout.adopted(new LayoutId(0), dataset);
        Slicing slicing = layout.holdsAGroup()
                ? slicingOfGroup(session, layout)
                : slicingOf(Table.require(session, rootSpec.name()), rootSpec);
        Keys keys = keysOf(session, names, slicing, rootSpec);
        Mapping mapping =
                LayoutResolver.plain(session, names, slicing.keyColumns()).resolve(layout, null);
        SearchPath.requireSafe(session, mapping.tableNames());
        Owners.of(session, mapping.tableNames()).requireNoGain(session, mapping.tableNames());

        Refusals refusals = new Refusals();
        if (!layout.holdsAGroup()
                && !mapping.root().table().isUniqueOn(mapping.root().key())) {
            refusals.add(
                    "no_key",
                    "no table of the layout has exactly one row for each record",
                    "put every column of the primary key of "
                            + mapping.root().table().shortName() + " in its record_key");
        }
        if (!keys.columns().stream().allMatch(Column::notNull)
                || (!layout.holdsAGroup()
                        && Set.copyOf(mapping.tableNames()).size()
                                < dataset.tables().size())) {
            refusals.add(
                    "bad_record_key",
                    "the record_key of " + mapping.root().table().shortName()
                            + " can be null, or a table is listed twice",
                    "use the primary key, and list each table once");
        }
        for (MappedTable table : mapping.tables()) {
            if (!layout.holdsAGroup()) {
                requireComparableKey(keys, table, refusals);
            }
            if (table.table().belongsToADataset()) {
                refusals.add(
                        "already_adopted",
                        table.table().shortName() + " belongs to another dataset",
                        "release that one first");
            }
        }
        refusals.throwIfAny();
        requirePlacement(session, mapping.root().table(), slicing, shard);
        return new Shape(
                slicing,
                mapping.tables().stream()
                        .flatMap(table -> table.table().columns().stream()
                                .map(column -> table.name() + "." + column.definition()))
                        .sorted()
                        .toList());
    }

    private Slicing slicingOfGroup(Session session, Layout layout) {
        if (store.shards().size() > 1) {
            throw badPlacement(
                    "the store " + store.name() + " has " + store.shards().size() + " shards, and a group lies on one",
                    "define a store for each shard, and adopt a group in each");
        }
        new Group(layout).requireMovable(session);
        return Slicing.OF_A_GROUP;
    }

    private Slicing slicingOf(Table root, TableSpec spec) {
        List<Column> key = spec.recordKey().stream().map(root::column).toList();
        int shards = store.shards().size();
        Placement placement = dataset.placement();
        if (placement == null && shards > 1) {
            throw badPlacement(
                    "the store " + store.name() + " has " + shards + " shards, and the dataset has no placement",
                    "add placement: {column: ..., rule: modulo, hash or ranges}");
        }
        int column = placement == null ? 0 : key.indexOf(root.column(placement.column()));
        if (column < 0) {
            throw badPlacement(
                    "the placement column is not part of the record_key, so a key would not say where its record is",
                    "add it to the record_key");
        }
        Slicing.ValueType type = Keys.valueTypeOf(key.get(column));
        Placement.Rule rule = placement != null
                ? placement.rule()
                : type == Slicing.ValueType.INTEGER ? Placement.Rule.MODULO : Placement.Rule.HASH;
        List<Long> bounds = placement == null ? List.of() : placement.bounds();
        return requirePlaceable(
                new Slicing(Table.names(key), column, type, rule, bounds, shards, null),
                "a column of type " + key.get(column).type());
    }

    /** {@code column} describes the placement column. */
    public static Slicing requirePlaceable(Slicing slicing, String column) {
        Slicing.ValueType type = slicing.type();
        Placement.Rule rule = slicing.rule();
        List<Long> bounds = slicing.bounds();
        int shards = slicing.shards();
        if (type != Slicing.ValueType.INTEGER
                && (rule != Placement.Rule.HASH || (type == Slicing.ValueType.OPAQUE && shards > 1))) {
            throw badPlacement(
                    "that rule cannot place " + column,
                    "modulo and ranges take integers; hash takes integers, text and uuid");
        }
        if (rule == Placement.Rule.RANGES
                && (bounds.size() != shards - 1
                        || !bounds.stream().distinct().sorted().toList().equals(bounds))) {
            throw badPlacement(
                    "ranges needs " + (shards - 1) + " ascending bounds for " + shards + " shards",
                    "give the lowest value of each shard after the first");
        }
        return slicing;
    }

    static void requirePlacement(Session session, Table root, Slicing slicing, int shard) {
        if (slicing.shards() == 1) {
            return;
        }
        List<String> misplaced = session.texts(new SqlTemplate()
                .with("table", root.name())
                .with("key", Sql.columns("t.", slicing.keyColumns()))
                .with(
                        "shard",
                        Keys.shardOf(
                                slicing,
                                "t." + Sql.identifier(slicing.keyColumns().get(slicing.column()))))
                .with("index", shard)
                .render("shard/shard#misplaced"));
        if (!misplaced.isEmpty()) {
            throw new ProblemException(
                    Problem.refused(
                            List.of(
                                    new Blocker(
                                            "bad_placement",
                                            "it holds records that the placement rule puts on other shards",
                                            misplaced,
                                            "move those records to their shards; or give the rule that the shards follow, and list them in its order"))));
        }
    }

    private static ProblemException badPlacement(String message, String next) {
        return ProblemException.refused("bad_placement", message, next);
    }

    public static void requireDistinctShards(Inspector inspector, StoreSpec store) {
        inspector.onEveryShard(store, (session, shard) -> {
            requireFitServer(session);
            return shard;
        });
        SameDatabase.refuse(inspector, store);
    }
}
