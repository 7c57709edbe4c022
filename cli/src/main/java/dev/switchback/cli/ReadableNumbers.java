package dev.switchback.cli;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;

/** Numbers as a person reads them at a glance. */
final class ReadableNumbers {
    private static final MathContext TWO_DIGITS = new MathContext(2);

    private ReadableNumbers() {}

    static String count(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    static String counted(long count, String noun) {
        return count(count) + " " + noun + (count == 1 ? "" : "s");
    }

    static String rate(long perSecond) {
        return scaled(perSecond, "", "k", "M") + "/s";
    }

    static String bytes(long bytes) {
        return scaled(bytes, " B", " kB", " MB", " GB", " TB");
    }

    /** Work that goes on is never at 100%, even where its total was estimated too low. */
    static String percentSoFar(long done, long total) {
        return (total <= 0 ? 0 : Math.min(99, done * 100 / total)) + "%";
    }

    static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }

    private static String scaled(long amount, String... units) {
        double value = (double) amount;
        int unit = 0;
        while (value >= 1000 && unit < units.length - 1) {
            value /= 1000;
            unit++;
        }
        return plain(value < 10 ? BigDecimal.valueOf(value).round(TWO_DIGITS).doubleValue() : Math.rint(value))
                + units[unit];
    }
}
