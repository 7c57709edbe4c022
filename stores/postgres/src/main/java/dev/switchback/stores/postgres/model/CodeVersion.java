package dev.switchback.stores.postgres.model;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's functions were made by and for. It is the comment on their schema, so it comes and goes with them.
 *
 * @param amendment the last one that they take in, or 0
 * @param rulesOwed a move's new store, or an old one on an earlier disk, has yet to be given that amendment's indexes and constraints
 * @param valuesOwed some records have yet to take their added columns' values to the other layout
 */
public record CodeVersion(int format, int amendment, boolean rulesOwed, boolean valuesOwed) {
    /** The version of the generated functions. Raise it in each release that changes them, and agents replace the older ones. */
    public static final int FORMAT = 8;

    public static final CodeVersion FRESH = new CodeVersion(FORMAT, 0, false, false);

    /** It left no comment. */
    private static final CodeVersion FIRST_RELEASE = new CodeVersion(1, 0, false, false);

    public static CodeVersion read(Session session, Names names) {
        return parse(session.texts(query(names)).getFirst(), names);
    }

    /** That of a shard which takes part in this move. Any other's number is of an earlier migration. */
    public static CodeVersion readIn(MoveDesign design, Session session, Names names) {
        return Moving.read(session, names)
                .filter(moving -> moving.structures().equals(design.structures()))
                .map(_ -> read(session, names))
                .orElse(FRESH);
    }

    public static String query(Names names) {
        return template(names).render("codegen/drift/amend#stamp");
    }

    public static CodeVersion parse(@Nullable String comment, Names names) {
        CodeVersion stamp = comment == null ? FIRST_RELEASE : Json.read(comment, CodeVersion.class);
        Installed.requireFormat("the schema " + names.code(), stamp.format(), 1, FORMAT);
        return stamp;
    }

    public static CodeVersion of(@Nullable Amendment amendment, boolean mayLackRules) {
        return new CodeVersion(
                FORMAT,
                numberOf(amendment),
                mayLackRules && !Alteration.of(amendment).carried().isEmpty(),
                false);
    }

    /** Contract's functions, and their successors, keep the number, for controllers that are restored to before the amendment. */
    public CodeVersion atContract() {
        return new CodeVersion(FORMAT, amendment, false, false);
    }

    public CodeVersion owingValues(boolean owed) {
        return new CodeVersion(format, amendment, rulesOwed, owed);
    }

    public static int numberOf(@Nullable Amendment amendment) {
        return amendment == null ? 0 : amendment.number();
    }

    public boolean isOfEarlierRelease() {
        return format < FORMAT;
    }

    public boolean lacks(@Nullable Amendment wanted) {
        return amendment < numberOf(wanted);
    }

    /** Present if the controllers have lost an amendment that the functions take in. Their layouts would then leave out its columns. */
    public Optional<Blocker> aheadOf(@Nullable Amendment known) {
        return amendment <= numberOf(known)
                ? Optional.empty()
                : Optional.of(Blocker.of(
                        Blocker.LOG_BEHIND,
                        "the store has been through an amend that the controllers know nothing of",
                        "restore a backup of the controllers from after it; see docs/controller-recovery.md"));
    }

    /** For a step that would make functions from the layouts as the controllers know them. */
    public void requireNotAheadOf(@Nullable Amendment known) {
        aheadOf(known).ifPresent(fault -> {
            throw new StoreException(StoreException.Kind.FAILED, fault.code(), fault.toString(), null);
        });
    }

    public boolean hasYetToFinish(@Nullable Amendment wanted) {
        return lacks(wanted) || rulesOwed || valuesOwed;
    }

    /** Some changes to the tables hold an upgrade up, until they are undone or amended. */
    public boolean callsForRefit(@Nullable Amendment wanted, boolean isHeldUp) {
        return hasYetToFinish(wanted) || (isOfEarlierRelease() && !isHeldUp);
    }

    /** The statement that marks the values as carried, or else the rules as given, unless the functions have been replaced since. */
    public String settle(Names names) {
        CodeVersion settled = new CodeVersion(format, amendment, valuesOwed && rulesOwed, false);
        return template(names)
                .with("owesFunction", settled.owesFunction(names))
                .with("owing", Sql.literal(Json.text(this)))
                .with("settled", Sql.literal(Json.text(settled)))
                .render("codegen/drift/amend#settle_stamp");
    }

    /** A constant, so that asking costs nothing. */
    private String owesFunction(Names names) {
        return names.template().with("owes", valuesOwed).render("shard/owed#owes");
    }

    private static SqlTemplate template(Names names) {
        return names.template().with("codeName", Sql.literal(names.code()));
    }

    /** The statements that put it on the current functions. */
    public String statements(Names names) {
        return "\nCOMMENT ON SCHEMA " + names.code() + " IS " + Sql.literal(Json.text(this)) + ";\n"
                + names.template().with("number", amendment).render("codegen/drift/amend#amendment") + "\n"
                + owesFunction(names)
                + "\n";
    }
}
