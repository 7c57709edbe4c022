package dev.switchback.stores.postgres.move.stream;

import dev.switchback.stores.api.Deposit;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.Optional;

/** The new store's transaction in move_deposits.sql. */
final class PostgresDeposit implements Deposit {
    /** Each store's transaction is idle while the other works on a part, or the agent waits for room. */
    static final String PATIENCE = "SET LOCAL idle_in_transaction_session_timeout = '30s'";

    private final Session session;
    private final SqlTemplate template;
    private final int link;
    private int parts;

    private PostgresDeposit(LinkCalls calls) {
        this.session = calls.session();
        this.link = calls.link();
        this.template = calls.datasetShard().names().template().with("link", link);
    }

    static Optional<Deposit> begin(LinkCalls calls) {
        PostgresDeposit deposit = new PostgresDeposit(calls);
        boolean isOnlyOne = false;
        try {
            isOnlyOne = deposit.claim();
            return isOnlyOne ? Optional.of(deposit) : Optional.empty();
        } finally {
            if (!isOnlyOne) {
                deposit.close();
            }
        }
    }

    private boolean claim() {
        session.begin("").execute(PATIENCE);
        return session.isTrue(template.fill("SELECT pg_try_advisory_xact_lock(${depositLocks} + ${link})"))
                && session.isTrue(
                        template.fill("SELECT NOT EXISTS (SELECT FROM ${move}.deposits WHERE link = ${link})"));
    }

    @Override
    public void add(Parcel part) {
        session.texts(
                template.with("parcel", template.fill(Parcels.ARGUMENT)).render("move/move_deposits#add"),
                Parcels.parameters(link, parts++, part));
    }

    @Override
    public void commit() {
        session.commit(template.fill("SELECT ${code}.accept_deposit(${link});"));
    }

    @Override
    public void close() {
        session.close();
    }
}
