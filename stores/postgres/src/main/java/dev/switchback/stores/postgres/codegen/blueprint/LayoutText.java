package dev.switchback.stores.postgres.codegen.blueprint;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.TableSpec;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The SQL of a plan as one text, in which to look for what it uses. */
public final class LayoutText {

    private LayoutText() {}

    public static String sqlOf(Layout layout) {
        return joined(Stream.concat(
                Stream.of(layout.record(), layout.normalize()),
                layout.tables().stream().map(TableSpec::rows)));
    }

    public static String joined(Stream<@Nullable String> texts) {
        return texts.filter(Objects::nonNull).distinct().collect(Collectors.joining("\n;"));
    }
}
