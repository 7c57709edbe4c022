package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.api.Environment;
import dev.switchback.stores.postgres.catalog.DatabaseTraits;
import dev.switchback.stores.postgres.catalog.Declaration;
import dev.switchback.stores.postgres.catalog.Environments;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.codegen.blueprint.OwnZone;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Remarks;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;

/** What a shard's database gives to the tables in it. That does not move with them, so a move compares it. */
record Surroundings(String shard, DatabaseTraits database, Environment environment) {
    private static final String ZONE = Environments.subjectOf("timezone");

    record Reader(Inspector inspector, Names names, Environments environments) {
        Surroundings read(StoreSpec store, int shard, Session session, boolean isOld) {
            String zone = OwnZone.ofServer(session, inspector.servers().apply(store, shard), names);
            return new Surroundings(
                    store.shardName(shard), DatabaseTraits.read(session), environments.read(session, isOld, zone));
        }

        List<Surroundings> ofEveryShard(StoreSpec store, boolean isOld) {
            return inspector.onEveryShard(store, (session, shard) -> read(store, shard, session, isOld));
        }
    }

    static List<String> varyingAmong(List<Surroundings> shards) {
        return Environment.varyingAmong(
                shards.stream().map(Surroundings::environment).toList());
    }

    static void compareEnvironments(List<Surroundings> inOld, List<Surroundings> inNew, Refusals refusals) {
        List<String> varying = varyingAmong(inOld);
        for (Surroundings next : inNew) {
            boolean hasAnOldZone = inOld.stream().anyMatch(old -> old.environment.agreesWith(next.environment, ZONE));
            List<String> free = varying.stream()
                    .filter(subject -> hasAnOldZone || !subject.equals(ZONE))
                    .toList();
            inOld.stream()
                    .flatMap(old -> old.environment.varyingIn(free).differencesIn(next.environment).stream())
                    .distinct()
                    .forEach(each -> refusals.add(each.code(), next.shard + ": " + each.message(), each.next()));
        }
    }

    /** {@code keys} are those that sort by the database's default collation. */
    static void compareDatabases(
            List<Surroundings> inOld, List<Surroundings> inNew, List<String> keys, Refusals refusals, Remarks remarks) {
        for (Surroundings shard : inNew) {
            String name = shard.shard();
            DatabaseTraits next = shard.database();
            inOld.stream()
                    .map(Surroundings::database)
                    .filter(old -> !old.encoding().equals(next.encoding())
                            || !old.collation().equals(next.collation())
                            || !old.collationVersion().equals(next.collationVersion())
                            || !old.ordering().equals(next.ordering()))
                    .findFirst()
                    .ifPresent(old -> explainDifference(name, old, next, keys, refusals, remarks));
        }
    }

    /** Another order changes what queries return, which may be the move's purpose. With such {@code keys} it is refused anyway. */
    static void requireOrderOrDeclaration(
            List<Surroundings> inOld, List<Surroundings> inNew, List<String> keys, Refusals refusals) {
        for (Surroundings shard : keys.isEmpty() ? inNew : List.<Surroundings>of()) {
            DatabaseTraits next = shard.database();
            Declaration declaration = new Declaration("DATABASE " + next.name(), "any order will do");
            inOld.stream()
                    .map(Surroundings::database)
                    .filter(old -> old.encoding().equals(next.encoding())
                            && !old.ordering().equals(next.ordering())
                            && !declaration.isIn(next.comment()))
                    .findFirst()
                    .ifPresent(old -> refusals.add(
                            Declaration.CODE,
                            shard.shard() + " sorts text by " + next.collationAndVersion() + ", and the old store by "
                                    + old.collationAndVersion()
                                    + ", so queries would order and compare text differently after cutover",
                            "create its database with the same locale and library or, if that is meant, declare so there: "
                                    + declaration.statement()));
        }
    }

    private static void explainDifference(
            String shard,
            DatabaseTraits old,
            DatabaseTraits next,
            List<String> keys,
            Refusals refusals,
            Remarks remarks) {
        String collations = shard + " sorts text by " + next.collation() + ", and the old store by " + old.collation();
        if (!old.encoding().equals(next.encoding())) {
            refusals.add(
                    "unfit_server",
                    shard + " has the encoding " + next.encoding() + ", and the old store " + old.encoding(),
                    "create its database with ENCODING " + Sql.literal(old.encoding()));
        } else if (old.collation().equals(next.collation())
                && !old.ordering().equals(next.ordering())
                && !keys.isEmpty()) {
            refusals.add(
                    "unfit_server",
                    shard + " has a version of the collation " + next.collation()
                            + " that sorts otherwise than the old store's, so the key " + String.join(", ", keys)
                            + " would not have the same order in both",
                    "use the same library in both stores, or first give the key COLLATE \"C\"");
        } else if (old.collation().equals(next.collation())) {
            remarks.warn(
                    "collation",
                    shard + " has version " + next.collationVersion() + " of the collation " + next.collation()
                            + ", and the old store " + old.collationVersion() + ", so some text may sort differently",
                    "use the same library in both stores if keys are text");
        } else if (keys.isEmpty()) {
            remarks.warn(
                    "collation",
                    collations + ", so queries may order and compare text differently",
                    "create its database with the same locale if that matters");
        } else {
            refusals.add(
                    "unfit_server",
                    collations + ", so the key " + String.join(", ", keys) + " would not have the same order in both",
                    "create its database with the same locale, which gives it that collation");
        }
    }
}
