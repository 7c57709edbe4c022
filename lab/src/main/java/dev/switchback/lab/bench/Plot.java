package dev.switchback.lab.bench;

import dev.switchback.lab.history.OperatorCall;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.load.Figures;
import dev.switchback.protocol.operator.MigrationStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Draws a migration second by second: the write p99 above, and the records copied and verified below. */
final class Plot {
    private static final int LEFT = 64;
    private static final int WIDTH = 720;
    private static final int HEIGHT = 150;
    private static final int LATENCY_TOP = 44;
    private static final int RATE_TOP = 256;
    private static final double SECOND = 1e9;
    private static final Set<String> MARKED = Set.of("start", "cutover", "rollback", "verify", "contract");

    private record Progress(long at, long copied, long verified) {}

    private final long from;
    private final List<Progress> progress = new ArrayList<>();
    private final StringBuilder svg = new StringBuilder();
    private int seconds;

    /** It begins that long before now. */
    Plot(Duration lead) {
        from = System.nanoTime() - lead.toNanos();
    }

    void note(MigrationStatus status) {
        progress.add(new Progress(System.nanoTime(), status.copiedRecords(), status.verifiedRecords()));
    }

    void write(Path file, Job job) {
        // After `verify` the lab reads every table itself, which is no part of the product's work.
        long end = job.operator().calls().stream()
                .filter(call -> call.arguments().getFirst().equals("verify"))
                .mapToLong(OperatorCall::done)
                .max()
                .orElseThrow();
        seconds = (int) Math.max(1, (end - from) / SECOND);
        double[] p99 = job.load().eachSecond(from).stream()
                .limit(seconds)
                .mapToDouble(Figures::writeP99)
                .toArray();
        double[] copied = perSecond(Progress::copied);
        double[] verified = perSecond(Progress::verified);

        double slowest = axis(
                LATENCY_TOP,
                "Write p99 of each second, ms; the target is dashed",
                DoubleStream.concat(DoubleStream.of(p99), DoubleStream.of(Figures.TARGET_P99_MILLIS)));
        add(
                "<path d='M%d %.1fh%d' stroke='#b3261e' stroke-dasharray='5 4'/>",
                LEFT, y(LATENCY_TOP, Figures.TARGET_P99_MILLIS, slowest), WIDTH);
        line(LATENCY_TOP, p99, slowest, "#222");
        double fastest = axis(
                RATE_TOP,
                "Records a second, <tspan fill='#0b57d0'>copied</tspan> and <tspan fill='#a85a00'>first verified</tspan>",
                DoubleStream.concat(DoubleStream.of(copied), DoubleStream.of(verified)));
        line(RATE_TOP, verified, fastest, "#a85a00");
        line(RATE_TOP, copied, fastest, "#0b57d0");
        mark(job.operator().calls().stream()
                .filter(call -> MARKED.contains(call.arguments().getFirst()) && call.sent() < end)
                .toList());
        for (int at = 0; at <= seconds; at += (int) roundUp(Math.max(1, seconds / 10.0))) {
            add("<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>", x(at), RATE_TOP + HEIGHT + 16, at);
        }
        try {
            Files.writeString(file, """
                    <svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 810 436' font-family='sans-serif' font-size='11'>
                    <title>Write p99 and copy rate through a migration</title>
                    <rect width='810' height='436' fill='#fff'/>
                    %s</svg>
                    """.formatted(svg));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private double[] perSecond(ToLongFunction<Progress> count) {
        double[] rates = new double[seconds];
        long counted = 0;
        for (Progress seen : progress) {
            long more = Math.max(0, count.applyAsLong(seen) - counted);
            rates[(int) Math.min(seconds - 1, (seen.at() - from) / SECOND)] += (double) more;
            counted += more;
        }
        return rates;
    }

    /** Gives the value at its top. A second with failed requests is drawn there. */
    private double axis(int top, String title, DoubleStream values) {
        double highest = values.filter(Double::isFinite).max().orElse(0);
        double step = roundUp(Math.max(1, highest / 5));
        long steps = (long) (highest / step) + 1;
        add("<text x='%d' y='%d' font-size='13'>%s</text>", LEFT, top - 24, title);
        for (int i = 0; i <= steps; i++) {
            double y = y(top, i, (double) steps);
            add("<path d='M%d %.1fh%d' stroke='#e4e4e4'/>", LEFT, y, WIDTH);
            add("<text x='%d' y='%.1f' text-anchor='end'>%,.0f</text>", LEFT - 6, y + 4, i * step);
        }
        return (double) steps * step;
    }

    private void line(int top, double[] values, double highest, String colour) {
        String points = IntStream.range(0, values.length)
                .mapToObj(at -> String.format(Locale.ROOT, "%.1f,%.1f", x(at + 0.5), y(top, values[at], highest)))
                .collect(Collectors.joining(" "));
        add("<polyline points='%s' fill='none' stroke='%s' stroke-width='1.5'/>", points, colour);
    }

    private void mark(List<OperatorCall> calls) {
        for (int i = 0; i < calls.size(); i++) {
            double x = x((calls.get(i).sent() - from) / SECOND);
            add(
                    "<path d='M%.1f %dv%dm0 %dv%d' stroke='#999'/>",
                    x, LATENCY_TOP, HEIGHT, RATE_TOP - LATENCY_TOP - HEIGHT, HEIGHT);
            // On two rows, because the steps may be close.
            add(
                    "<text x='%.1f' y='%d' text-anchor='middle'>%s</text>",
                    x,
                    i % 2 == 0 ? LATENCY_TOP - 4 : LATENCY_TOP + HEIGHT + 12,
                    calls.get(i).arguments().getFirst());
        }
    }

    /** To 1, 2 or 5 times a power of ten. */
    private static double roundUp(double value) {
        double power = Math.pow(10, Math.floor(Math.log10(value)));
        return DoubleStream.of(1, 2, 5)
                .map(factor -> factor * power)
                .filter(round -> round >= value)
                .findFirst()
                .orElse(10 * power);
    }

    private double x(double at) {
        return LEFT + WIDTH * at / seconds;
    }

    private static double y(int top, double value, double highest) {
        return top + HEIGHT * (1 - Math.min(1, value / highest));
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    private void add(String format, Object... values) {
        svg.append(String.format(Locale.ROOT, format, values)).append('\n');
    }
}
