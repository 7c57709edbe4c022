package dev.switchback.stores.postgres.model;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A move's latest amendment, as each shard keeps it with its functions. The controllers amend a move unasked, so no backup of
 * theirs can be sure to have that.
 *
 * @param layout the new one, as the amendment left it
 */
public record KeptAmendment(Amendment amendment, Layout layout) {

    /** To follow {@link CodeVersion#statements}. */
    public static String statement(@Nullable Move move, Names names) {
        if (move == null || move.amendment() == null) {
            return "";
        }
        String kept = Json.text(new KeptAmendment(move.amendment(), move.layout()));
        return "COMMENT ON FUNCTION " + holder(names) + " IS " + Sql.literal(kept) + ";\n";
    }

    /** The one that the controllers have lost, if it left the records and their mapping as the controllers know them. */
    public static Optional<Amendment> toTakeBack(Session session, Names names, Layout next, @Nullable Amendment known) {
        return session.texts(names.template().render("codegen/drift/amend#kept"), holder(names)).stream()
                .map(text -> Json.read(text, KeptAmendment.class))
                .filter(kept -> kept.layout().withId(next.id()).equals(next))
                .map(KeptAmendment::amendment)
                .filter(lost -> lost.number() > CodeVersion.numberOf(known)
                        && Alteration.of(lost)
                                .columns()
                                .equals(Alteration.of(known).columns()))
                .findAny();
    }

    private static String holder(Names names) {
        return names.code() + ".amendment()";
    }
}
