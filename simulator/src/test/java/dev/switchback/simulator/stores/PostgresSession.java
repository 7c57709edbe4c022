package dev.switchback.simulator.stores;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Sealed;
import dev.switchback.stores.api.Committer;
import dev.switchback.stores.api.Held;
import dev.switchback.stores.api.StoreException;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Sends a real server what the SQL port would for one transaction. It prepares none. */
record PostgresSession(Connection connection) {
    private static final String SQL = "switchbacksql_" + Items.DATASET;

    private record Entered(String gate, boolean old, long gaps, List<Link> links) {}

    private record Link(int link, boolean open, boolean alone, List<Epoch> epochs) {}

    private record Parcelled(Epoch run, long xid, String stamps, String parcel) {}

    Server.Transaction transact(Server.Work work, Committer holder) {
        Map<Integer, List<Epoch>> mirrored = new TreeMap<>();
        Server.Transaction transaction;
        Parcelled sealed = null;
        try {
            run("SET switchback.port = on; SET switchback.dataset = " + Items.DATASET);
            Entered entered = Json.read(
                    one("SELECT admission FROM " + SQL + ".enter(?, ?)", work.store(), work.shard()), Entered.class);
            if (!entered.links().isEmpty()
                    && entered.links().stream().filter(Link::open).count() < linksOfServer()) {
                throw MemoryServer.failed("it is closed");
            }
            entered.links().stream()
                    .filter(link -> !link.alone())
                    .forEach(link -> mirrored.put(link.link(), link.epochs()));
            run("BEGIN; LOCK " + entered.gate() + " IN ROW EXCLUSIVE MODE");
            String found = write(work);
            long id = Long.parseLong(one("SELECT coalesce(pg_current_xact_id_if_assigned()::text, '0')"));
            transaction = new Server.Transaction(mirrored, id, found);
            if (!entered.old() && !mirrored.isEmpty()) {
                sealed = seal(entered.gaps());
            }
            if (sealed == null) {
                run("COMMIT");
                return transaction;
            }
        } catch (IllegalStateException refused) {
            throw MemoryServer.failed(refused.getMessage());
        }
        Open open = new Open(this, sealed);
        try {
            holder.commit(open);
        } finally {
            open.letGo();
        }
        return transaction;
    }

    private record Open(PostgresSession session, Parcelled row) implements Held {
        @Override
        public Sealed sealed() {
            List<Epoch> stamps = Stream.of(row.stamps().split(","))
                    .map(stamp -> new Epoch(Long.parseLong(stamp)))
                    .toList();
            return new Sealed(new Seal(row.run(), row.xid(), stamps), List.of(row.parcel()));
        }

        @Override
        public void commit() {
            end("COMMIT");
        }

        @Override
        public void rollBack() {
            end("SELECT " + SQL + ".unseal(); ROLLBACK");
        }

        /** To close the connection would end it too, but at no certain moment. */
        void letGo() {
            try {
                end("ROLLBACK");
            } catch (StoreException ended) {
                // Its session is gone already.
            }
        }

        private void end(String sql) {
            try {
                session.run(sql);
            } catch (IllegalStateException e) {
                throw new StoreException(StoreException.Kind.LOST, "outcome_unknown", e.getMessage(), e);
            }
        }
    }

    private int linksOfServer() {
        return Integer.parseInt(one("SELECT count(*) FROM switchbackmv_" + Items.DATASET + ".links"));
    }

    private String write(Server.Work work) {
        String found = one("SELECT (SELECT v FROM " + work.table() + " WHERE id = ?)", work.key());
        if (work.value() != null) {
            run(
                    found == null
                            ? "INSERT INTO " + work.table() + " (v, id) VALUES (?, ?)"
                            : "UPDATE " + work.table() + " SET v = ? WHERE id = ?",
                    work.value(),
                    work.key());
        }
        return found;
    }

    private Parcelled seal(long gaps) {
        run("SET CONSTRAINTS ALL IMMEDIATE");
        String row = one("""
                SELECT CASE WHEN parcel IS NOT NULL THEN json_build_object(
                  'run', run::bigint, 'xid', xid::bigint, 'stamps', stamps, 'parcel', replace(encode(parcel, 'base64'), E'\\n', '')) END
                FROM %s.seal(?, (SELECT pass FROM switchbackmv_%s.pass))""".formatted(SQL, Items.DATASET), gaps);
        return row == null ? null : Json.read(row, Parcelled.class);
    }

    private String one(String sql, Object... values) {
        return run(sql, values).getFirst();
    }

    private List<String> run(String sql, Object... values) {
        return PostgresServer.run(connection, sql, values);
    }
}
