package dev.switchback.core.query;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Freeze;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAdjusters;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** When a freeze window comes. Where a change of the clocks repeats an hour, the window covers both. */
public final class Schedule {
    private static final Pattern POINT = Pattern.compile("(?:(.*?)(?:\\s+|(?<=\\d)t))?(\\d{1,2}):(\\d{2})");
    private static final Pattern FROM_LAST = Pattern.compile("last(?:-(\\d{1,2}))?");
    private static final int DAYS_OF_EVERY_MONTH = 28;

    /** In a month of 31 days, whose periods tell whether a window reaches into the next one. */
    private static final LocalDate ANY_DAY = LocalDate.of(2001, 1, 10);

    private final Freeze window;
    private final ZoneId zone;
    private final Point from;
    private final Point until;

    /** {@code day} finds the point's day in the period of a given day. */
    private record Point(UnaryOperator<LocalDate> day, int minutes) {
        LocalDateTime inPeriodOf(LocalDate any) {
            return day.apply(any).atStartOfDay().plusMinutes(minutes);
        }
    }

    /** Fails with a 400 that says how to write it. */
    public Schedule(Freeze window) {
        this.window = window;
        try {
            zone = ZoneId.of(window.zone());
        } catch (DateTimeException _) {
            throw bad("'" + window.zone() + "' is not a time zone like Europe/Berlin or UTC");
        }
        from = point(window.from());
        until = point(window.until());
        int order = from.inPeriodOf(ANY_DAY).compareTo(until.inPeriodOf(ANY_DAY));
        if (order == 0 || (order > 0 && window.every() == null)) {
            throw bad("a window must end after it begins");
        }
    }

    /** The occurrence that is in force, or else the next one. */
    public Optional<Freeze.Occurrence> at(Instant now) {
        LocalDate today = LocalDate.ofInstant(now, zone);
        ChronoUnit period = period();
        int reach = from.inPeriodOf(ANY_DAY).isAfter(until.inPeriodOf(ANY_DAY)) ? 1 : 0;
        return IntStream.rangeClosed(-2, 2)
                .mapToObj(periods -> today.plus(periods, period))
                .map(day -> {
                    Instant begins = from.inPeriodOf(day).atZone(zone).toInstant();
                    Instant ends = until.inPeriodOf(day.plus(reach, period))
                            .atZone(zone)
                            .withLaterOffsetAtOverlap()
                            .toInstant();
                    return new Freeze.Occurrence(window, begins, ends, !now.isBefore(begins));
                })
                .filter(one -> one.ends().isAfter(now) && one.ends().isAfter(one.begins()))
                .findFirst();
    }

    private ChronoUnit period() {
        return switch (window.every()) {
            case null -> ChronoUnit.DAYS;
            case DAY -> ChronoUnit.DAYS;
            case WEEK -> ChronoUnit.WEEKS;
            case MONTH -> ChronoUnit.MONTHS;
            case YEAR -> ChronoUnit.YEARS;
        };
    }

    private Point point(String text) {
        Matcher parts = POINT.matcher(text.strip().toLowerCase(Locale.ROOT));
        try {
            if (parts.matches()) {
                int hour = Integer.parseInt(parts.group(2));
                int minute = Integer.parseInt(parts.group(3));
                int minutes = hour == 24 && minute == 0
                        ? 24 * 60
                        : LocalTime.of(hour, minute).toSecondOfDay() / 60;
                return new Point(day(parts.group(1) == null ? "" : parts.group(1)), minutes);
            }
        } catch (DateTimeException | NumberFormatException _) {
            // The example below says more than these would.
        }
        throw bad("'" + text + "' is not a time like " + example());
    }

    private UnaryOperator<LocalDate> day(String text) {
        return switch (window.every()) {
            case null -> {
                require(text.length() == "2027-01-29".length());
                LocalDate date = LocalDate.parse(text);
                yield _ -> date;
            }
            case DAY -> {
                require(text.isEmpty());
                yield day -> day;
            }
            case WEEK -> {
                DayOfWeek named = Stream.of(DayOfWeek.values())
                        .filter(day -> text.length() >= 3 && day.name().startsWith(text.toUpperCase(Locale.ROOT)))
                        .findAny()
                        .orElseThrow(() -> new DateTimeException(text));
                yield day -> day.with(named);
            }
            case MONTH -> dayOfMonth(text);
            case YEAR -> {
                MonthDay date = MonthDay.parse("--" + text);
                yield day -> date.atYear(day.getYear());
            }
        };
    }

    private static UnaryOperator<LocalDate> dayOfMonth(String text) {
        Matcher fromLast = FROM_LAST.matcher(text);
        if (fromLast.matches()) {
            int before = fromLast.group(1) == null ? 0 : Integer.parseInt(fromLast.group(1));
            require(before < DAYS_OF_EVERY_MONTH);
            return day -> day.with(TemporalAdjusters.lastDayOfMonth()).minusDays(before);
        }
        int number = Integer.parseInt(text);
        require(number >= 1 && number <= DAYS_OF_EVERY_MONTH);
        return day -> day.withDayOfMonth(number);
    }

    private String example() {
        return switch (window.every()) {
            case null -> "'2027-01-29 18:00'; a window that comes again needs --every";
            case DAY -> "'18:00'";
            case WEEK -> "'fri 18:00'";
            case MONTH -> "'2 06:00' (a day from 1 to 28), 'last 18:00' or 'last-2 18:00'";
            case YEAR -> "'12-20 18:00' (month, then day)";
        };
    }

    private static void require(boolean wellFormed) {
        if (!wellFormed) {
            throw new DateTimeException("malformed");
        }
    }

    private static ProblemException bad(String detail) {
        return new ProblemException(400, "bad_freeze", detail);
    }
}
