package dev.switchback.lab.bench;

import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.Resources;
import java.util.List;

/** The tables that {@code split} can split, and what its peer and its limit must know of them. */
enum SplitSchema {
    EXAMPLE(Employees.Shape.PAY_HISTORY, "id", "bigint", "0"),
    /** It shows whether a gain is general, so nothing is tuned on it. */
    WIDE(Employees.Shape.WIDE, "email", "text", "");

    final Employees.Shape shape;
    final String beforeAllKeys;
    private final String keyColumn;
    private final String keyType;

    SplitSchema(Employees.Shape shape, String keyColumn, String keyType, String beforeAllKeys) {
        this.shape = shape;
        this.keyColumn = keyColumn;
        this.keyType = keyType;
        this.beforeAllKeys = beforeAllKeys;
    }

    /** The columns of {@code pay_periods} that the plan gives an index each. */
    List<String> indexedColumns() {
        return this == WIDE ? List.of("period", "gross") : List.of();
    }

    String sql(String name) {
        return Resources.sql(name).replace("${key}", keyColumn).replace("${keyType}", keyType);
    }
}
