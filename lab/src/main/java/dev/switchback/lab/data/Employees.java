package dev.switchback.lab.data;

import dev.switchback.lab.history.Content;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Quillmark's data, as a function of a seed. Ids run from 1 to {@code count}.
 *
 * <p>Each write has a stamp of its own, which shows in the name and in the last period's pay, and may add or remove a
 * period. So no two writes are alike, yet a write leaves most of a history as it was, as a payroll run does.
 */
public record Employees(int count, long seed, Shape shape, RecordKeys keys) {
    public static final String RECORDS_PATH = "/v1/datasets/employees/records/";
    public static final int MOST_PERIODS = 240;

    private static final long FIRST_STAMP = 0;
    private static final int FIRST_YEAR = 2007;
    /** With a log-normal of sigma 1, rounded down and capped, this gives a mean of 12 periods. */
    private static final double SIZE_MU = 2.027;
    /** Above all seeded pay, so that a stamp's pay is never a seeded one. */
    private static final long STAMPED_CENTS = 1_000_000;

    /** Gives notes of 300 letters on average. */
    private static final double NOTES_MU = 5.58;

    private static final List<String> NAMES =
            List.of("Amara Obi", "Zoë Keller", "Jun Sato", "Pat O'Neill", "Inès Roux", "Ravi Menon", "Olga Novak");

    /** The table that holds them. */
    public enum Shape {
        /** The example's: a name and a pay history. */
        PAY_HISTORY,
        /** Rows of about 150 bytes in six plain columns, one of them indexed. The stamp shows in the salary. */
        FLAT,
        /** Both together, with notes, under a key of text: rows of about 1 kB in nine columns, with five indexes. */
        WIDE
    }

    public Employees(int count, long seed, Shape shape) {
        this(count, seed, shape, RecordKeys.NUMBERS);
    }

    public Employees(int count, long seed) {
        this(count, seed, Shape.PAY_HISTORY);
    }

    /** The {@link Content} that the key has before any write. */
    public long firstContent(int id) {
        return id < 1 || id > count
                ? Content.ABSENT
                : Content.of(id, record(id, FIRST_STAMP).getBytes(StandardCharsets.UTF_8));
    }

    String firstRecord(int id) {
        return record(id, FIRST_STAMP);
    }

    /** The history, of one period or more, that was written with this pay in its last period. */
    String historyEndingIn(int id, long cents) {
        return history(id, cents < STAMPED_CENTS ? FIRST_STAMP : cents - STAMPED_CENTS, 1);
    }

    /** The row as a line of {@code COPY}'s text format; no field has anything to escape. */
    public String copyLine(int id) {
        String rest = switch (shape) {
            case PAY_HISTORY -> history(id, FIRST_STAMP, 0);
            case FLAT -> flat(id, FIRST_STAMP).copyFields();
            case WIDE ->
                String.join(
                        "\t", keys.of(id), flat(id, FIRST_STAMP).copyFields(), notes(id), history(id, FIRST_STAMP, 0));
        };
        return id + "\t" + name(id, FIRST_STAMP) + "\t" + rest + "\n";
    }

    public String record(int id, long stamp) {
        return "{\"id\":" + id + ",\"name\":\"" + name(id, stamp) + "\"," + rest(id, stamp, 0) + "}";
    }

    public String namePatch(int id, long stamp) {
        return "{\"name\":\"" + name(id, stamp) + "\"}";
    }

    /** A patch of all but the name. A history in it has at least one period, to carry the stamp. */
    public String restPatch(int id, long stamp) {
        return "{" + rest(id, stamp, 1) + "}";
    }

    private String rest(int id, long stamp, int fewestPeriods) {
        return switch (shape) {
            case PAY_HISTORY -> "\"pay_history\":" + history(id, stamp, fewestPeriods);
            case FLAT -> flat(id, stamp).jsonFields();
            case WIDE ->
                "\"email\":\"" + keys.of(id) + "\"," + flat(id, stamp).jsonFields() + ",\"notes\":\"" + notes(id)
                        + "\",\"pay_history\":" + history(id, stamp, fewestPeriods);
        };
    }

    private String notes(int id) {
        return FlatFields.letters(random(id).split(), NOTES_MU);
    }

    private FlatFields flat(int id, long stamp) {
        SplittableRandom random = random(id);
        long usualCents = random.nextLong(150_000, STAMPED_CENTS);
        return FlatFields.draw(random, stamp == FIRST_STAMP ? usualCents : STAMPED_CENTS + stamp);
    }

    private SplittableRandom random(int id) {
        return new SplittableRandom(new SplittableRandom(seed + id).nextLong() ^ seed);
    }

    private static String name(int id, long stamp) {
        return NAMES.get(id % NAMES.size()) + " " + id + "-" + stamp;
    }

    private String history(int id, long stamp, int fewestPeriods) {
        SplittableRandom random = random(id);
        long usual = (long) Math.exp(SIZE_MU + random.nextGaussian());
        long change = stamp == FIRST_STAMP ? 0 : stamp % 3 - 1;
        int periods = Math.clamp(usual + change, fewestPeriods, MOST_PERIODS);
        StringBuilder json = new StringBuilder(2 + 40 * periods).append('[');
        for (int period = 0; period < periods; period++) {
            boolean stamped = stamp != FIRST_STAMP && period == periods - 1;
            long cents = stamped ? STAMPED_CENTS + stamp : random.nextLong(150_000, STAMPED_CENTS);
            json.append(period == 0 ? "" : ",").append("{\"period\":\"").append(FIRST_YEAR + period / 12);
            twoDigits(json.append('-'), period % 12 + 1).append("\",\"gross\":").append(cents / 100);
            twoDigits(json.append('.'), cents % 100).append('}');
        }
        return json.append(']').toString();
    }

    private static StringBuilder twoDigits(StringBuilder text, long number) {
        return text.append(number / 10).append(number % 10);
    }
}
