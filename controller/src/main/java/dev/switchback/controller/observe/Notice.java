package dev.switchback.controller.observe;

import dev.switchback.core.state.Announced.Raised;
import dev.switchback.protocol.operator.History;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The body of one call to the webhook. A blocker's message and keys stay out, because they may quote a record.
 *
 * @param id the same whenever this notice is sent again
 * @param subject absent for a trouble of the cluster
 * @param code a step's action in the audit log, or a blocker's code
 * @param text for people; chat services show this field
 */
record Notice(
        String id,
        Kind kind,
        Instant at,
        @Nullable String subject,
        String code,
        @Nullable String actor,
        String text) {

    enum Kind {
        STEP,
        BLOCKED,
        CLEARED
    }

    /** The time is in the id because a restored backup gives out its later numbers again. */
    static Notice step(History.Entry entry) {
        return new Notice(
                "step-" + entry.number() + "-" + entry.at().toEpochMilli(),
                Kind.STEP,
                entry.at(),
                entry.subject(),
                entry.action(),
                entry.actor(),
                plain(entry.subject() + ": " + entry.action() + " by " + entry.actor() + " (" + entry.detail() + ")"));
    }

    /** {@code serial} counts the notices of blockers that were acknowledged before this one. */
    static Notice blocker(Kind kind, Raised raised, long serial, Instant at) {
        boolean cluster = raised.subject().equals(Observer.CLUSTER);
        String what = (cluster ? "the cluster" : raised.subject()) + ": " + raised.code();
        return new Notice(
                String.join(
                        "-",
                        kind.name().toLowerCase(Locale.ROOT),
                        Long.toString(serial),
                        raised.subject(),
                        raised.code()),
                kind,
                at,
                cluster ? null : raised.subject(),
                raised.code(),
                null,
                plain(
                        kind == Kind.CLEARED
                                ? what + " has cleared"
                                : (what + "; see: switchback status --why " + raised.subject()).strip()));
    }

    /** Chat services read angle brackets as links and mentions, and an actor's name is the user's own text. */
    private static String plain(String text) {
        return text.replace('<', '‹').replace('>', '›');
    }
}
