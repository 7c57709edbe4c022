package dev.switchback.router.sql.text;

/** One statement about a savepoint. */
public record SavepointStep(Verb verb, String name) {
    /** Each is also the tag with which a server completes it. */
    public enum Verb {
        SAVEPOINT,
        RELEASE,
        ROLLBACK
    }
}
