package dev.switchback.lab.history;

import dev.switchback.protocol.Json;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * An employee's content in one {@code long}: a 32-bit digest of each part. Spacing and the order of fields do not
 * count. The order of periods and the spelling of numbers do, so 1.10 is not 1.1.
 */
public final class Content {
    /** No record. */
    public static final long ABSENT = 0;

    /** A body that is not this key's employee. No write carries it. */
    public static final long GARBLED = -1;

    /** Begins the name of a column that a scenario adds in the middle of a history, and checks by itself. */
    private static final String ADDED = "added_";

    /** Torture numbers the columns that it adds. Nothing writes them, so each must keep this default. */
    public static final String NUMBERED_DEFAULT = "3";

    private static final Pattern NUMBERED = Pattern.compile(ADDED + "\\d+");

    /** What a merge patch can replace by itself. */
    public enum Part {
        NAME(32),
        /** All other fields: the pay history, where the record has one. */
        REST(0);

        private final int shift;

        Part(int shift) {
            this.shift = shift;
        }

        /** This part of a content, the other left out; 0 where a patch does not have it. */
        public long of(long content) {
            return content & (0xFFFF_FFFFL << shift);
        }

        public long holding(int digest) {
            return Integer.toUnsignedLong(digest == 0 ? 1 : digest) << shift;
        }
    }

    private Content() {}

    /** The content of a record or a patch in JSON. */
    public static long of(long key, byte[] json) {
        try (JsonParser parser = Json.MAPPER.createParser(json)) {
            long content = 0;
            long rest = 0;
            parser.nextToken();
            for (String field = parser.nextName(); field != null; field = parser.nextName()) {
                parser.nextToken();
                if (field.equals("name")) {
                    content |= Part.NAME.holding(Long.hashCode(value(parser)));
                } else if (field.startsWith(ADDED)) {
                    if (NUMBERED.matcher(field).matches()
                            && !(parser.currentToken().isNumeric()
                                    && parser.getString().equals(NUMBERED_DEFAULT))) {
                        return GARBLED;
                    }
                    parser.skipChildren();
                } else if (!field.equals("id")) {
                    rest += mix(field.hashCode() * 31L + value(parser));
                } else if (parser.getLongValue() != key) {
                    return GARBLED;
                }
            }
            content |= rest == 0 ? 0 : Part.REST.holding(Long.hashCode(rest));
            return content == 0 ? GARBLED : content;
        } catch (JacksonException notJson) {
            return GARBLED;
        }
    }

    private static long value(JsonParser parser) {
        JsonToken token = parser.currentToken();
        long digest = token.id();
        if (token == JsonToken.START_ARRAY) {
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                digest = mix(digest * 31 + value(parser));
            }
        } else if (token == JsonToken.START_OBJECT) {
            while (parser.nextToken() != JsonToken.END_OBJECT) {
                long name = parser.currentName().hashCode();
                parser.nextToken();
                digest += mix(name * 31 + value(parser));
            }
        } else {
            char[] text = parser.getStringCharacters();
            int start = parser.getStringOffset();
            for (int i = start, end = start + parser.getStringLength(); i < end; i++) {
                digest = digest * 1_000_003 + text[i];
            }
        }
        return mix(digest);
    }

    private static long mix(long bits) {
        return new SplittableRandom(bits).nextLong();
    }
}
