package dev.switchback.stores.postgres.model;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;

/** The stretches of ids that a shard's sequences have yet to step over. Fills in skips.sql. */
public record Skips(Names names) {

    /** The ids after {@code cap}, up to {@code given}, are taken. {@code max} is the MAXVALUE that the cap stands in for. */
    record Skip(long cap, long given, long max) {}

    /** The statements with which an old shard leaves a move that has been removed. */
    public String atRemoval(MoveSchema transplant) {
        List<String> sequences = transplant.sequenceNames();
        SqlTemplate template = template().with("sequences", Sql.textArray(sequences));
        return String.join(
                "\n",
                template.render("model/skips#note_caps"),
                transplant.unguardOld(),
                template.render("model/skips#keep"));
    }

    /** Nobody watches the sequences once the dataset is released, so they step over now. */
    public String atRelease() {
        return end("true", true);
    }

    /** A sequence that outlasts a move's contract is as far from the new store's ids as it can be. */
    public String atContract() {
        return end("true", false);
    }

    Optional<Skip> of(Session session, String sequence) {
        return exist(session)
                ? session.records(template().render("model/skips#find"), Skip.class, sequence).stream()
                        .findFirst()
                : Optional.empty();
    }

    public void stepOverIfDue(Server server) {
        try (Session session = server.background()) {
            List<String> patience =
                    exist(session) ? session.texts(template().render("model/skips#patience_millis")) : List.of();
            if (!patience.isEmpty()) {
                session.begin("")
                        .commit("SET LOCAL lock_timeout = " + patience.getFirst() + ";"
                                + end(template().get("isDue"), true));
            }
        } catch (StoreException e) {
            // The next look tries again.
            if (e.kind() != StoreException.Kind.CONTENDED) {
                throw e;
            }
        }
    }

    /** Whether a sequence has yet to reach one, which it does with no change of the catalog. */
    public boolean areAhead(Session session) {
        return exist(session) && session.isTrue(names.template().fill("SELECT EXISTS (SELECT FROM ${state}.skips)"));
    }

    private boolean exist(Session session) {
        return session.hasRelation(names.state() + ".skips");
    }

    private String end(String which, boolean jumps) {
        return "\n" + template().with("ends", which).with("jumps", jumps).render("model/skips#end");
    }

    /** With the parts of skips.sql that its statements share. */
    public SqlTemplate template() {
        return addTo(names.template());
    }

    public SqlTemplate addTo(SqlTemplate template) {
        return template.with("skipsName", Sql.literal(names.state() + ".skips"))
                .with("sequenceOfK", template.render("model/skips#sequence_of_k"))
                .with("createSkips", template.render("model/skips#create"))
                .with("typeMax", template.render("model/skips#type_max"))
                .with("isDue", template.render("model/skips#is_due"))
                .with("advance", template.render("model/skips#advance"));
    }
}
