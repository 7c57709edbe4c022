package dev.switchback.stores.postgres.move.recovery;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Disputes;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.move.stream.LinkCalls;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.function.BiFunction;

/** Runs the statements of move_disputes.sql. */
record PostgresDisputes(LinkCalls calls) implements Disputes {
    private static final String STATEMENTS = "move/move_disputes#";

    @Override
    public int amendment() {
        try (Session session = calls.datasetShard().server().asking()) {
            return CodeVersion.read(session, calls.datasetShard().names()).amendment();
        }
    }

    @Override
    public List<Span> copied() {
        try (Session session = calls.session()) {
            return session.records(template(session).render(STATEMENTS + "copied"), Span.class);
        }
    }

    @Override
    public List<List<String>> giveWay(Epoch readmit, List<List<String>> keys) {
        return giveWay(readmit, keys, false);
    }

    @Override
    public List<List<String>> giveWayWithOwed(Epoch readmit, List<List<String>> keys) {
        return giveWay(readmit, keys, true);
    }

    private List<List<String>> giveWay(Epoch readmit, List<List<String>> keys, boolean withOwed) {
        return during(readmit, (session, template) -> {
            List<List<String>> given = !withOwed
                            && session.hasRelation(calls.datasetShard().names().code() + ".owed")
                    ? session.query(template.render(STATEMENTS + "not_owed"), Parcels::key, parameter(keys))
                    : keys;
            session.texts(template.render(STATEMENTS + "save"), parameter(given));
            return given;
        });
    }

    @Override
    public void noteAmendedValuesHeld(int amendment) {
        try (Session session = calls.session()) {
            if (keepsPaid(session)) {
                session.texts(template(session).render(STATEMENTS + "note_paid"), amendment);
            }
        }
    }

    @Override
    public boolean holdsAmendedValues() {
        try (Session session = calls.session()) {
            return keepsPaid(session) && session.isTrue(template(session).render(STATEMENTS + "is_paid"));
        }
    }

    /** Not under the functions of 0.5. */
    private boolean keepsPaid(Session session) {
        return session.hasRelation(calls.datasetShard().names().code() + ".paid");
    }

    @Override
    public void prevail(Epoch readmit, List<List<String>> keys) {
        during(readmit, (session, template) -> session.texts(template.render(STATEMENTS + "prevail"), parameter(keys)));
    }

    @Override
    public List<List<String>> abandoned(Epoch detach) {
        try (Session session = calls.session()) {
            return session.query(template(session).render(STATEMENTS + "abandoned"), Parcels::key, detach.value());
        }
    }

    @Override
    public void forgetAbandoned(Epoch readmit, Epoch detach) {
        during(
                readmit,
                (session, template) -> session.texts(template.render(STATEMENTS + "forget_abandoned"), detach.value()));
    }

    @Override
    public boolean hasDisplacedAfter(Epoch epoch) {
        try (Session session = calls.session()) {
            return session.hasRelation(calls.datasetShard().names().move() + ".displaced")
                    && session.isTrue(
                            template(session).with("epoch", epoch.value()).render(STATEMENTS + "has_displaced"));
        }
    }

    @Override
    public boolean haveSameRecords(Parcel one, Parcel other) {
        return Parcels.haveSameRecords(one, other);
    }

    private <T> T during(Epoch readmit, BiFunction<Session, SqlTemplate, T> work) {
        try (Session session = calls.session()) {
            SqlTemplate template = template(session).with("epoch", readmit.value());
            session.begin("").execute(template.render(STATEMENTS + "enter"));
            T result = work.apply(session, template);
            session.commit("");
            return result;
        }
    }

    private SqlTemplate template(Session session) {
        return Keys.installed(
                        session,
                        calls.datasetShard().names(),
                        calls.datasetShard().slicing())
                .template()
                .with("link", calls.link());
    }

    private static Object[] parameter(List<List<String>> keys) {
        return Parcels.parameters(Parcels.parts(keys));
    }
}
