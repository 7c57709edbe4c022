package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds two shards that are one database, as two spellings of a host or two names at a pooler are. Nothing that a server
 * says of itself tells: copies of one disk image say the same. But only sessions of one database see each other's locks.
 */
public final class SameDatabase {
    private SameDatabase() {}

    public record Shard(String name, Server server) {
        public static Shard of(Inspector inspector, StoreSpec store, int shard) {
            return new Shard(store.shardName(shard), inspector.servers().apply(store, shard));
        }
    }

    public static void refuse(Inspector inspector, StoreSpec... stores) {
        refuse(Stream.of(stores)
                .flatMap(store ->
                        IntStream.range(0, store.shards().size()).mapToObj(shard -> Shard.of(inspector, store, shard)))
                .toList());
    }

    public static void refuse(List<Shard> shards) {
        probe(shards, 0, ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE));
    }

    /** Each lock is held while the later shards are asked. A session that has ended meanwhile fails its last statement. */
    private static void probe(List<Shard> shards, int place, int trial) {
        if (place == shards.size()) {
            return;
        }
        SqlTemplate template = new SqlTemplate().with("trial", trial).with("place", place);
        try (Session session = shards.get(place).server().background()) {
            session.begin("").execute(template.render("catalog/same_database#mark"));
            int first = Math.toIntExact(session.number(template.render("catalog/same_database#first_mark")));
            if (first < place) {
                throw ProblemException.refused(
                        "same_database",
                        shards.get(place).name() + " is the same database as "
                                + shards.get(first).name(),
                        "give each shard a database of its own");
            }
            probe(shards, place + 1, trial);
            session.commit("");
        }
    }
}
