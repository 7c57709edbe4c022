package dev.switchback.router.sql.numbers;

import dev.switchback.pgwire.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A column of a result in whose values a client may find types' numbers. */
public record NumberedColumn(int place, Content content, int type, boolean isBinary) {
    private static final int REGTYPE = 2206;
    private static final int PG_TYPE = 1247;
    private static final int FIRST_PAST_CATALOGS = 10_000;

    // oid; oid[] and oidvector; bigint and integer; arrays of those; text and varchar.
    private static final int OID = 26;
    private static final Set<Integer> OID_LISTS = Set.of(1028, 30);
    private static final Set<Integer> INTEGERS = Set.of(20, 23);
    private static final Set<Integer> INTEGER_LISTS = Set.of(1016, 1007);
    private static final Set<Integer> TEXTS = Set.of(25, 1043);

    /** A large object's number is its maker's choice. */
    private static final Set<Integer> CATALOGS_OF_LARGE_OBJECTS = Set.of(2613, 2995);

    /** What a RowDescription has of a column between its type and its format. */
    private static final int BYTES_OF_SIZE = 6;

    enum Content {
        TYPES,
        /** Numbers of any objects in the catalogs. */
        OBJECTS,
        /** Arrays or composites, whose binary form names the types of their parts. */
        CONTAINERS
    }

    public static List<NumberedColumn> in(ByteBuf description, TypeQuestion question, TypeNumbers types) {
        return in(description, question, 0, types);
    }

    /** @param statement the place among the question's of the one whose result it is */
    static List<NumberedColumn> in(ByteBuf description, TypeQuestion question, int statement, TypeNumbers types) {
        List<NumberedColumn> columns = new ArrayList<>(0);
        int count = Wire.readCount(description);
        for (int place = 0; place < count; place++) {
            int nameAt = description.readerIndex();
            int table = Wire.skipText(description).readInt();
            boolean isFirstOfTable = description.readShort() == 1;
            int type = description.readInt();
            boolean isBinary = description.skipBytes(BYTES_OF_SIZE).readShort() != 0;
            boolean isOid = type == OID || OID_LISTS.contains(type);
            boolean mayBeCast = question.isAsked()
                    && table == 0
                    && (INTEGERS.contains(type) || INTEGER_LISTS.contains(type) || TEXTS.contains(type));
            Content content;
            if (isOid || mayBeCast || type == REGTYPE) {
                String name = Wire.readText(description.duplicate().readerIndex(nameAt));
                content = table == 0
                        ? ofComputed(
                                question, type, question.resultOf(statement).hasNumberAt(place, count, name))
                        : ofStored(table, isFirstOfTable, name);
            } else {
                content = types.mayHoldNumbers(type) ? Content.CONTAINERS : null;
            }
            if (content != null) {
                columns.add(new NumberedColumn(place, content, type, isBinary));
            }
        }
        return columns;
    }

    private static @Nullable Content ofComputed(TypeQuestion question, int type, boolean isNumber) {
        boolean isOid = type == OID || OID_LISTS.contains(type);
        boolean isOfCatalogs = question.isAsked() && !question.readsApplication();
        if (type == REGTYPE) {
            return isNumber || isOfCatalogs ? Content.TYPES : null;
        }
        if (isNumber) {
            return isOid && question.isOnlyAboutTypes() ? Content.TYPES : Content.OBJECTS;
        }
        return isOid && isOfCatalogs ? Content.OBJECTS : null;
    }

    /** A view's column has the view for its table. What the application stores is its own, and so is what a built-in view shows of it. */
    private static @Nullable Content ofStored(int table, boolean isFirstOfTable, String name) {
        if (Integer.compareUnsigned(table, FIRST_PAST_CATALOGS) >= 0 || CATALOGS_OF_LARGE_OBJECTS.contains(table)) {
            return null;
        }
        return (table == PG_TYPE && isFirstOfTable) || TypeQuestion.COLUMNS.containsKey(name)
                ? Content.TYPES
                : Content.OBJECTS;
    }

    NumberedColumn inBinary(boolean binary) {
        return new NumberedColumn(place, content, type, binary);
    }

    boolean isArray() {
        return OID_LISTS.contains(type) || INTEGER_LISTS.contains(type);
    }

    /** Text is the same in both forms. */
    boolean hasDigits() {
        return !isBinary || TEXTS.contains(type);
    }
}
