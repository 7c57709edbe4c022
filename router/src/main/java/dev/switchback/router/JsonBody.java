package dev.switchback.router;

import dev.switchback.protocol.ProblemException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/** A client's body, which must be one JSON object. Records are checked and cut out as text, and never converted. */
final class JsonBody {
    private static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final JsonFactory STRICT = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            // A table of names that all requests share would grow with whatever clients send.
            .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(Limits.NESTING)
                    .maxNumberLength(Limits.BODY_BYTES)
                    .maxNameLength(Limits.BODY_BYTES)
                    .build())
            .build();

    private final String text;
    private final JsonParser parser;

    private JsonBody(String text, JsonParser parser) {
        this.text = text;
        this.parser = parser;
    }

    static String record(byte[] bytes) {
        return read(bytes, body -> body.objectText("the body"));
    }

    /** {@code reader} starts on the object's first token, and must stop on its last. */
    static <T> T read(byte[] bytes, Function<JsonBody, T> reader) {
        String text = decode(bytes);
        try (JsonParser parser = STRICT.createParser(ObjectReadContext.empty(), text)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw bad("the body must be a JSON object");
            }
            T value = reader.apply(new JsonBody(text, parser));
            if (parser.nextToken() != null) {
                throw bad("the body must be one JSON object, with nothing after it");
            }
            return value;
        } catch (StreamConstraintsException tooDeep) {
            throw bad("the body is nested more than " + Limits.NESTING + " levels deep");
        } catch (JacksonException malformed) {
            TokenStreamLocation at = malformed.getLocation();
            throw bad("the body is not valid JSON"
                    + (at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr()) + ": "
                    // The parser quotes a bare word, which is part of a record.
                    + malformed.getOriginalMessage().replaceFirst("(?s)^(Unrecognized token) '.*?':", "$1:"));
        }
    }

    JsonParser parser() {
        return parser;
    }

    /** The text of the object at whose start the parser stands. */
    String objectText(String what) {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw bad(what + " must be a JSON object");
        }
        int start = offset();
        parser.skipChildren();
        return text.substring(start, offset() + 1);
    }

    static ProblemException bad(String detail) {
        return new ProblemException(400, "bad_body", detail);
    }

    private int offset() {
        return Math.toIntExact(parser.currentTokenLocation().getCharOffset());
    }

    static String decode(byte[] bytes) {
        try {
            String text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
            return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
        } catch (CharacterCodingException malformed) {
            throw bad("the body must be UTF-8");
        }
    }
}
