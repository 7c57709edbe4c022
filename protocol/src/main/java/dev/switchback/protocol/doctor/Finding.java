package dev.switchback.protocol.doctor;

/**
 * The outcome of one check.
 *
 * @param subject the node, shard or store
 * @param check a stable name, for scripts
 * @param fix empty if there is nothing to do
 */
public record Finding(Level level, String subject, String check, String message, String fix) {

    /** From best to worst. */
    public enum Level {
        OK,
        /** It works, with less margin than it should have. */
        WARNING,
        /** Something does not work, or a promise is at risk. */
        FAILURE
    }

    public static Finding ok(String subject, String check, String message) {
        return new Finding(Level.OK, subject, check, message, "");
    }

    public static Finding warning(String subject, String check, String message, String fix) {
        return new Finding(Level.WARNING, subject, check, message, fix);
    }

    public static Finding failure(String subject, String check, String message, String fix) {
        return new Finding(Level.FAILURE, subject, check, message, fix);
    }
}
