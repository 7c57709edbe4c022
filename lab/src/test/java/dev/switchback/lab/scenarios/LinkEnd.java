package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

/** One server's end of the first link, seen and held from outside with plain SQL. */
final class LinkEnd {
    private static final String SCHEMA = "switchbackmv_" + QuillmarkScenario.DATASET;
    private static final String HOLDERS = "pg_stat_activity WHERE datname = current_database()"
            + " AND application_name = 'switchback' AND state = 'idle in transaction' AND backend_xid IS NOT NULL";

    private final Scenario scenario;
    private final Side side;
    private final SqlSession observer;

    LinkEnd(Scenario scenario, Side side) {
        this.scenario = scenario;
        this.side = side;
        observer = scenario.session(side);
    }

    boolean isOpen() {
        return observer.text("SELECT bool_and(authority) FROM " + SCHEMA + ".fences WHERE link = 0")
                .equals("t");
    }

    boolean isClosed() {
        return observer.text("SELECT bool_or(authority) FROM " + SCHEMA + ".fences WHERE link = 0")
                .equals("f");
    }

    long epoch() {
        return Long.parseLong(observer.text("SELECT max(epoch) FROM " + SCHEMA + ".fences WHERE link = 0"));
    }

    boolean outboxIsEmpty() {
        return observer.texts("SELECT 1 FROM " + SCHEMA + ".outbox WHERE link = 0 LIMIT 1")
                .isEmpty();
    }

    /** Until the session ends, the fence can be read but not changed. */
    SqlSession holdFence() {
        return hold("SELECT 1 FROM " + SCHEMA + ".fences WHERE link = 0 FOR SHARE");
    }

    /**
     * Until the session ends, that record cannot be stored here. A lock on its row would not do: the old store refuses a write that
     * has waited half a second for one.
     */
    SqlSession holdRecord(long id) {
        observer.run("""
                CREATE FUNCTION %1$s.held() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0
                AS $$ BEGIN PERFORM pg_advisory_xact_lock_shared(4242, 1); RETURN NEW; END $$;
                CREATE TRIGGER held BEFORE INSERT ON %1$s.versions FOR EACH ROW WHEN (NEW.k1 = %2$d) EXECUTE FUNCTION %1$s.held()
                """.formatted("switchback_" + QuillmarkScenario.DATASET, id));
        return hold("SELECT 1 FROM pg_advisory_xact_lock(4242, 1)");
    }

    /** In the old store: until the session ends, a landing of that record stops just short of its commit, and no decision can overtake it. */
    SqlSession holdLanding(long id) {
        observer.run("""
                CREATE FUNCTION %1$s.noted() RETURNS trigger LANGUAGE plpgsql
                AS $$ BEGIN PERFORM set_config('scenario.held', 'on', true); RETURN NEW; END $$;
                CREATE TRIGGER noted BEFORE INSERT ON %1$s.versions FOR EACH ROW WHEN (NEW.k1 = %2$d) EXECUTE FUNCTION %1$s.noted();
                CREATE FUNCTION %1$s.stopped() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0
                AS $$ BEGIN PERFORM pg_advisory_xact_lock_shared(4242, 2); RETURN NULL; END $$;
                CREATE TRIGGER stopped AFTER INSERT ON %3$s.decisions FOR EACH ROW
                WHEN (current_setting('scenario.held', true) = 'on') EXECUTE FUNCTION %1$s.stopped()
                """.formatted("switchback_" + QuillmarkScenario.DATASET, id, SCHEMA));
        return hold("SELECT 1 FROM pg_advisory_xact_lock(4242, 2)");
    }

    /** In the new store: whether an agent has a write open there, and is waiting for something else. */
    boolean hasHolders() {
        return !observer.texts("SELECT pid FROM " + HOLDERS).isEmpty();
    }

    boolean hasReadersBehindAnOrphan() {
        return !observer.texts(
                        "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep'")
                .isEmpty();
    }

    void cutOffHolders() {
        assertThat(observer.texts("SELECT pg_terminate_backend(pid) FROM " + HOLDERS))
                .isNotEmpty();
    }

    /**
     * A handoff drains before it closes too, so only a write at the last moment leaves it something to drain afterwards.
     * This makes one in the closing transaction itself. The record must be in the link's first slice.
     */
    void writeJustBeforeClosing(String write) {
        observer.run("""
    CREATE FUNCTION last_write() RETURNS trigger LANGUAGE plpgsql SET search_path = public AS $$ BEGIN SET LOCAL switchback.port = on; %s; RETURN NEW; END $$;
    CREATE TRIGGER last_write BEFORE UPDATE ON %s.fences
    FOR EACH ROW WHEN (OLD.slice = 0 AND OLD.authority AND NOT NEW.authority) EXECUTE FUNCTION last_write()
    """.formatted(write, SCHEMA));
    }

    void forgetLastWrite() {
        observer.run("DROP FUNCTION last_write CASCADE");
    }

    /** Until {@link #closeAgain}, a step that would close the fence fails, so whatever succeeds has not needed that. */
    void refuseToClose() {
        observer.run("ALTER TABLE " + SCHEMA + ".fences ADD CONSTRAINT stays_open CHECK (authority)");
    }

    void closeAgain() {
        observer.run("ALTER TABLE " + SCHEMA + ".fences DROP CONSTRAINT stays_open");
    }

    /** Returns once some other session waits for one of the holder's locks. */
    void awaitBlockedBy(SqlSession holder) {
        String blocked = "SELECT 1 FROM pg_stat_activity WHERE " + holder.pid() + " = ANY (pg_blocking_pids(pid))";
        Scenario.await(
                "the hold has stopped a step", () -> !observer.texts(blocked).isEmpty());
    }

    private SqlSession hold(String lockingQuery) {
        SqlSession holder = scenario.session(side);
        holder.run("BEGIN");
        assertThat(holder.texts(lockingQuery)).isNotEmpty();
        return holder;
    }
}
