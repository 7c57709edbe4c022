package dev.switchback.lab.history;

import java.util.Objects;

/** A leave request, as the applications return it and as the table holds it. */
public record LeaveRow(
        long employeeId, long id, String firstDay, int days, String reason, String status, String note, int revision) {
    private static final String REASON = "Trip ";

    /** The load numbers the requests that it makes, because a request that got no reply has no known id. */
    public static String reasonOf(int ticket) {
        return REASON + ticket;
    }

    /** 0 if the load cannot have made it. */
    public int ticket() {
        return reason.matches(REASON + "[0-9]{1,9}") ? Integer.parseInt(reason.substring(REASON.length())) : 0;
    }

    /** Its {@link Content}: what was asked for is the one part, and the decision the other. */
    public long content() {
        return Content.Part.NAME.holding(Objects.hash(employeeId, firstDay, days, reason)) | decision(status, note);
    }

    public static long decision(String status, String note) {
        return Content.Part.REST.holding(Objects.hash(status, note));
    }
}
