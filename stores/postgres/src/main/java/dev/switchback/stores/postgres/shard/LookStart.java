package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.DumpAndPublicationRights;
import dev.switchback.stores.postgres.codegen.SpentCode;
import dev.switchback.stores.postgres.codegen.blueprint.OwnZone;
import dev.switchback.stores.postgres.codegen.blueprint.PinnedViews;
import dev.switchback.stores.postgres.codegen.capture.Partitions;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Skips;
import dev.switchback.stores.postgres.model.StoredSchema;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.Optional;

/**
 * What every look begins with. Each round trip of a look delays every step on a busy machine, so the questions go out
 * together, and what nearly never has anything to do runs only when their answers call for it.
 *
 * @param number drawn before anything that the look reports is read
 */
public record LookStart(long number, Present present, OwnZone zone) {

    /** Every step starts from a look, the readmit after a failover too, and TCP may take hours to miss a dead host. */
    private static final Duration REPLY_LIMIT = Duration.ofSeconds(10);

    /** As of just before the number was drawn. */
    public record Present(boolean state, boolean facts, boolean move, boolean feed, boolean home) {}

    private record Due(
            long format,
            boolean rights,
            boolean partitions,
            boolean deferredDrops,
            boolean spent,
            boolean cascadeStop,
            boolean restored,
            boolean overhauled,
            OwnZone zone) {}

    /** Notices a restart or a restore, follows the catalog, and draws the look's number. Empty if the server holds nothing of ours. */
    public static Optional<LookStart> of(Session session, Names names) {
        return of(session, names, true);
    }

    /** For a look at an index. The dataset's own looks follow the rights and publications, which is most of the cost. */
    public static Optional<LookStart> besideTheDatasets(Session session, Names names) {
        return of(session, names, false);
    }

    private static Optional<LookStart> of(Session session, Names names, boolean followsRights) {
        session.awaitRepliesFor(REPLY_LIMIT);
        Present present = session.records(
                        names.template().render("shard/looks#present"),
                        Present.class,
                        names.state(),
                        names.code() + ".agreed",
                        names.move(),
                        names.feed(),
                        names.code() + ".notice_restore")
                .getFirst();
        if (!present.state()) {
            return Optional.empty();
        }
        SqlTemplate template = names.template().with("looks", Sql.literal(names.state() + ".looks"));
        Due due = due(session, names, present.home(), followsRights);
        StoredSchema.ofShard(names).requireKnown(due.format());
        if (due.restored()) {
            session.execute(template.fill("SELECT ${code}.notice_restore()"));
        }
        if (due.overhauled()) {
            session.execute(template.fill("SELECT ${code}.notice_overhaul()"));
        }
        if (due.rights()) {
            new DumpAndPublicationRights(session, names).follow();
        }
        if (due.deferredDrops()) {
            DeferredDrops.clear(session);
        }
        if (due.spent()) {
            new SpentCode(names).empty(session);
        }
        if (due.cascadeStop()) {
            PinnedViews.mendCascadeStop(session, names);
        }
        if (due.partitions()) {
            Partitions.follow(session, names);
        }
        String noting = present.facts() ? template.fill(" FROM ${code}.note_facts()") : "";
        long number = session.number(template.render("shard/shard#begin_look") + noting);
        return Optional.of(new LookStart(number, present, due.zone()));
    }

    /** Whether the next look would have something to do, because a lock was in the way or because it needs no change to become due. */
    static boolean hasWorkLeft(Session session, Names names, boolean followsRights) {
        Due due = due(session, names, false, followsRights);
        return due.rights()
                || due.deferredDrops()
                || due.spent()
                || due.cascadeStop()
                || (due.partitions() && Partitions.areBehind(session, names))
                || new Skips(names).areAhead(session);
    }

    private static Due due(Session session, Names names, boolean noticesRestores, boolean followsRights) {
        SqlTemplate template = names.template()
                .with("neighbours", followsRights ? new DumpAndPublicationRights(session, names).behind() : "false")
                .with("partitions", names.template().render("codegen/capture/partitions#any"))
                .with("zone", OwnZone.query(names))
                .with("restored", noticesRestores ? names.template().render("shard/looks#restored") : "false")
                .with(
                        "overhauled",
                        noticesRestores ? names.template().render("codegen/drift/least_epoch#due") : "false")
                .with("cascadeStop", PinnedViews.cascadeStopIsLost(names))
                .with("spent", new SpentCode(names).due())
                .with("shelf", DeferredDrops.due());
        return session.records(template.render("shard/looks#due"), Due.class).getFirst();
    }

    /** The query, which has a {@code shape_changed}, with the columns of {@link CodeVersion#parse} and {@code Changes.fault}. */
    public static String withStampAndTriggers(Names names, String look, String mirroring) {
        return names.template()
                .with("look", look)
                .with("mirroring", mirroring)
                .with("stamp", CodeVersion.query(names))
                .with("disabledTriggers", names.template().render("shard/changes#disabled_triggers"))
                .render("shard/looks#with_stamp_and_triggers");
    }
}
