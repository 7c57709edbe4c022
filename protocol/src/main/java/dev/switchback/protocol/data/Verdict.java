package dev.switchback.protocol.data;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/** The old store's word on a sealed transaction, which tells its holder how to end it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "verdict")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Verdict.Yes.class, name = "yes"),
    @JsonSubTypes.Type(value = Verdict.No.class, name = "no"),
    @JsonSubTypes.Type(value = Verdict.NotLanded.class, name = "not_landed"),
    @JsonSubTypes.Type(value = Verdict.Unknown.class, name = "unknown")
})
public sealed interface Verdict {

    /**
     * Commit, and only then acknowledge. If the commit fails, the outcome is unknown.
     *
     * @param unconfirmed if present, why the client must hear that the outcome is unknown although the transaction commits
     */
    record Yes(@Nullable String unconfirmed) implements Verdict {
        public static final Yes CONFIRMED = new Yes(null);
    }

    /**
     * Its one landing has failed. Empty the slot, roll back, and report this even if that fails.
     *
     * @param sqlState what an SQL client is told
     * @param message only for whoever wrote, since it may quote a record
     */
    record No(Cause cause, String sqlState, String message) implements Verdict {}

    /**
     * After silence: it has not landed, and now never will. Empty the slot and roll back. Report the refusal only if that succeeds,
     * since otherwise someone else may have finished it, and its decision been forgotten.
     */
    record NotLanded() implements Verdict {}

    /** Let go of it and leave its slot, for the resolver. */
    record Unknown(String why) implements Verdict {}

    /** Why a landing has failed. */
    enum Cause {
        /** A rule of the old store's refuses it, and would again. */
        MISFIT,
        /** A row that it needs was locked. */
        BUSY,
        /** The old store's fence has moved on, or the store waits for a readmit or an amendment. */
        STALE,
        /** The old store cannot be reached, or takes no writes. */
        UNAVAILABLE
    }
}
