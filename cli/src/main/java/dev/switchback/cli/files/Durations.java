package dev.switchback.cli.files;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lengths of time as people type them: {@code 14d}, {@code 2 weeks}, {@code 1h30m}, {@code 1.5 h}, {@code PT90M}. */
public final class Durations {
    private static final String NUMBER = "([0-9]{1,15}(?:\\.[0-9]{1,9})?|\\.[0-9]{1,9})";
    private static final Pattern BARE_NUMBER = Pattern.compile(NUMBER);
    private static final Pattern PART = Pattern.compile(NUMBER + "\\h*([a-z]+)\\.?[\\h,]*(?:and\\h+)?");
    private static final Pattern ISO_WEEKS = Pattern.compile("p[0-9.]+w");
    private static final Pattern ISO_MONTHS_OR_YEARS = Pattern.compile("p[^t]*[my].*");
    private static final Pattern CAPITAL_M_ALONE = Pattern.compile(NUMBER + "\\h*M");
    private static final Duration LONGEST = Duration.ofDays(3650);

    private Durations() {}

    /** Fails with an {@link IllegalArgumentException} that names the cause. */
    public static Duration parse(String typed) {
        String text = typed.strip().toLowerCase(Locale.ROOT);
        if (BARE_NUMBER.matcher(text).matches()) {
            if (new BigDecimal(text).signum() == 0) {
                return Duration.ZERO;
            }
            throw refusal(
                    typed, "is ambiguous without a unit; write %1$sd, %1$sh, %1$smin, %1$ss or %1$sms".formatted(text));
        }
        if (CAPITAL_M_ALONE.matcher(typed.strip()).matches()) {
            throw refusal(typed, "is ambiguous: minutes or months? Write 'min', or a number of days");
        }
        if (ISO_WEEKS.matcher(text).matches()) {
            return sumOfParts(typed, text.substring(1));
        }
        return text.startsWith("p") ? iso(typed, text) : sumOfParts(typed, text);
    }

    private static Duration iso(String typed, String text) {
        if (ISO_MONTHS_OR_YEARS.matcher(text).matches()) {
            throw noFixedLength(typed);
        }
        try {
            Duration duration = Duration.parse(text);
            if (duration.isNegative()) {
                throw notADuration(typed);
            }
            if (duration.compareTo(LONGEST) > 0) {
                throw tooLong(typed);
            }
            return duration;
        } catch (DateTimeParseException _) {
            throw notADuration(typed);
        }
    }

    private static Duration sumOfParts(String typed, String text) {
        Matcher part = PART.matcher(text);
        BigDecimal nanos = BigDecimal.ZERO;
        int position = 0;
        do {
            if (!part.region(position, text.length()).lookingAt()) {
                throw notADuration(typed);
            }
            long unitNanos = unit(typed, part.group(2)).toNanos();
            nanos = nanos.add(new BigDecimal(part.group(1)).multiply(BigDecimal.valueOf(unitNanos)));
            position = part.end();
        } while (position < text.length());
        if (nanos.compareTo(BigDecimal.valueOf(LONGEST.toNanos())) > 0) {
            throw tooLong(typed);
        }
        return Duration.ofNanos(nanos.longValue());
    }

    private static Duration unit(String typed, String unit) {
        return switch (unit) {
            case "ms", "msec", "millis", "millisecond", "milliseconds" -> Duration.ofMillis(1);
            case "s", "sec", "secs", "second", "seconds" -> Duration.ofSeconds(1);
            case "m", "min", "mins", "minute", "minutes" -> Duration.ofMinutes(1);
            case "h", "hr", "hrs", "hour", "hours" -> Duration.ofHours(1);
            case "d", "day", "days" -> Duration.ofDays(1);
            case "w", "wk", "wks", "week", "weeks" -> Duration.ofDays(7);
            case "mo", "mon", "month", "months", "y", "yr", "yrs", "year", "years" -> throw noFixedLength(typed);
            default -> throw notADuration(typed);
        };
    }

    private static IllegalArgumentException noFixedLength(String typed) {
        return refusal(typed, "is ambiguous, because months and years differ in length; give a number of days");
    }

    private static IllegalArgumentException tooLong(String typed) {
        return refusal(typed, "is over the limit of " + LONGEST.toDays() + " days");
    }

    private static IllegalArgumentException notADuration(String typed) {
        return refusal(typed, "is not a length of time; write it like 14d, 2 weeks, 1h30m or 20ms");
    }

    private static IllegalArgumentException refusal(String typed, String cause) {
        return new IllegalArgumentException("'" + typed + "' " + cause);
    }
}
