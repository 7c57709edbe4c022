package dev.switchback.controller.api;

import dev.switchback.node.NodeServer;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.CommandRequest;
import io.vertx.core.buffer.Buffer;
import io.vertx.ext.web.RoutingContext;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/** Reads request bodies, and refuses one that lacks a field, so that no null reaches the rules or the log. */
final class RequestBodies {
    private static final int MOST_JSON_TOKENS = 100_000;

    private record Field(String name, Method accessor, boolean optional) {
        boolean isActor() {
            return name.equals("actor");
        }
    }

    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return Stream.of(type.getRecordComponents())
                    .map(RequestBodies::field)
                    .toList();
        }
    };

    private RequestBodies() {}

    /** In any body that has an {@code actor}, that becomes the one whom the token stands for. A command must suit its role. */
    static <T> T read(RoutingContext context, Class<T> type) {
        if (!Access.isOwner(context)) {
            requireFewTokens(context.body().buffer());
        }
        T body = NodeServer.body(context, type);
        if (body instanceof Record record && FIELDS.get(type).stream().anyMatch(Field::isActor)) {
            body = withProvenActor(context, record, type);
        }
        requireWhole(body, "the body");
        if (body instanceof CommandRequest request) {
            Access.requireFor(context, request.command());
        }
        return body;
    }

    /** Each value becomes an object, so a body of small ones takes twenty times its size. Nodes' reports have more. */
    private static void requireFewTokens(@Nullable Buffer body) {
        try (JsonParser parser = Json.MAPPER.createParser(body == null ? new byte[0] : body.getBytes())) {
            for (int tokens = 1; parser.nextToken() != null; tokens++) {
                if (tokens > MOST_JSON_TOKENS) {
                    throw new ProblemException(
                            413, "too_large", "the body has over " + MOST_JSON_TOKENS + " names, values and brackets");
                }
            }
        } catch (JacksonException _) {
            // Reading it says what is wrong.
        }
    }

    private static <T> T withProvenActor(RoutingContext context, Record body, Class<T> type) {
        List<Field> fields = FIELDS.get(type);
        Object[] values = fields.stream()
                .map(field -> field.isActor() ? Access.actor(context, (String) get(field, body)) : get(field, body))
                .toArray();
        try {
            return type.getDeclaredConstructor(fields.stream()
                            .map(field -> field.accessor().getReturnType())
                            .toArray(Class<?>[]::new))
                    .newInstance(values);
        } catch (ReflectiveOperationException failure) {
            throw new LinkageError("cannot make a " + type, failure);
        }
    }

    private static Field field(RecordComponent component) {
        String name = component.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT);
        return new Field(
                name, component.getAccessor(), component.getAnnotatedType().isAnnotationPresent(Nullable.class));
    }

    private static void requireWhole(@Nullable Object value, String name) {
        switch (value) {
            case null -> throw new ProblemException(400, "bad_body", name + " is missing, or is or holds a null");
            case Collection<?> items -> items.forEach(item -> requireWhole(item, name));
            case Map<?, ?> map -> requireWhole(map.values(), name);
            case Record record -> {
                for (Field field : FIELDS.get(record.getClass())) {
                    Object part = get(field, record);
                    if (part != null || !field.optional()) {
                        requireWhole(part, field.name());
                    }
                }
            }
            default -> {}
        }
    }

    private static @Nullable Object get(Field field, Record record) {
        try {
            return field.accessor().invoke(record);
        } catch (ReflectiveOperationException failure) {
            throw new LinkageError("cannot read " + field.accessor(), failure);
        }
    }
}
