package dev.switchback.stores.postgres.jdbc;

import java.nio.ByteBuffer;
import java.util.List;
import org.postgresql.util.PGBinaryObject;
import org.postgresql.util.PGobject;

/**
 * A parameter: an array of values in their binary form. It is sent as of the type {@code unknown}, so its statement's cast
 * names its type. That statement is never prepared, since a type of ours goes when the functions are replaced.
 */
public final class BinaryArray extends PGobject implements PGBinaryObject {
    static final String OID_OF_UNKNOWN = "705";

    private static final long serialVersionUID = 1;

    /** The server compares an element's type only if that is built in. */
    private static final int ANY_OWN_TYPE = 16_384;

    private static final int HEADER_BYTES = 5 * Integer.BYTES;

    private final transient List<ByteBuffer> elements;

    public BinaryArray(List<ByteBuffer> elements) {
        this.elements = elements;
        setType("unknown");
    }

    @Override
    public int lengthInBytes() {
        return HEADER_BYTES
                + elements.stream()
                        .mapToInt(element -> Integer.BYTES + element.remaining())
                        .sum();
    }

    @Override
    public void toBytes(byte[] bytes, int offset) {
        ByteBuffer array = ByteBuffer.wrap(bytes).position(offset);
        // One dimension, no nulls, the type, the length, and the first subscript.
        array.putInt(1).putInt(0).putInt(ANY_OWN_TYPE).putInt(elements.size()).putInt(1);
        elements.forEach(element -> array.putInt(element.remaining()).put(element.duplicate()));
    }

    @Override
    public void setByteValue(byte[] value, int offset) {
        throw new UnsupportedOperationException("it is only ever sent");
    }
}
