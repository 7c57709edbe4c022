package dev.switchback.simulator.stores;

import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.StoreDriver;
import dev.switchback.stores.api.StoreException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * The contract between the stores in memory and the real ones: every call of a run goes to both, and their answers must
 * agree. The run goes on with PostgreSQL's.
 */
public final class Twins implements Stores {
    /** Parts of answers that are in a store's own notation or words, or that only status shows. */
    private static final Set<String> OPAQUE = Set.of(
            "Parcel.parts",
            "Survey.records",
            "Survey.bounds",
            "Digest.value",
            "Rejection.reasons",
            "Standing.sequences",
            "Standing.peerSequences",
            "SideLook.fingerprint",
            "Basis.fingerprint",
            "SideLook.number",
            "Look.number",
            "SideLook.totalRecords",
            "SideLook.verifiedRecords",
            "Look.totalRecords",
            "Look.verifiedRecords",
            "Blocker.message",
            "Blocker.keys",
            "Blocker.next",
            "Problem.detail",
            "ShadowRead.inOld",
            "ShadowRead.inNew",
            "Stale.routes",
            "Transaction.id");

    private final PostgresStores real = new PostgresStores();
    private final MemoryStores memory = new MemoryStores();

    /** What the store in memory gave where the real one gave this, for when an agent passes it back. */
    private final IdentityHashMap<Object, Object> counterparts = new IdentityHashMap<>();

    private final Map<Object, Object> transactions = new HashMap<>();

    @Override
    public Server add(String name, Map<Integer, String> rows) {
        Server ours = real.add(name, rows);
        Server model = memory.add(name, rows);
        return Calls.intercept(Server.class, (method, arguments) -> switch (method.getName()) {
            case "backup", "image" -> {
                List<Runnable> both = Stream.of(ours, model)
                        .map(each -> (Runnable) Calls.invoke(each, method, arguments))
                        .toList();
                yield (Runnable) () -> both.forEach(Runnable::run);
            }
            case "addColumn", "widen" -> throw new AssertionError("twins follow no amendment; use --stores postgres");
            default -> both(ours, model, method, arguments);
        });
    }

    @Override
    public StoreDriver driver() {
        return (StoreDriver) pair(StoreDriver.class, real.driver(), memory.driver());
    }

    @Override
    public void close() {
        real.close();
    }

    private Object pair(Class<?> type, Object ours, Object model) {
        return Calls.intercept(
                type,
                (method, arguments) -> Calls.isAccessor(method)
                        ? pair(
                                method.getReturnType(),
                                Calls.invoke(ours, method, arguments),
                                Calls.invoke(model, method, arguments))
                        : both(ours, model, method, arguments));
    }

    private Object both(Object ours, Object model, Method method, Object[] arguments) {
        Object answer = outcome(() -> Calls.invoke(ours, method, arguments));
        Object[] translated = Stream.of(arguments).map(this::counterpartOf).toArray();
        if (method.getName().equals("whyUndone") && arguments[2] instanceof Long id) {
            translated[2] = transactions.get(id);
        }
        Object modelled = outcome(() -> Calls.invoke(model, method, translated));
        if (!Objects.equals(essence(method, answer), essence(method, modelled))) {
            throw new AssertionError(
                    "the store in memory does not follow the SQL in %s%n  PostgreSQL: %s%n  memory:     %s"
                            .formatted(method.getName(), describe(method, answer), describe(method, modelled)));
        }
        if (answer instanceof RuntimeException failure) {
            throw failure;
        }
        link(answer, modelled);
        return answer;
    }

    private Object counterpartOf(Object argument) {
        return argument instanceof List<?> items
                ? items.stream().map(this::counterpartOf).toList()
                : counterparts.getOrDefault(argument, argument);
    }

    private static Object describe(Method method, Object answer) {
        return answer instanceof RuntimeException ? answer : essence(method, answer);
    }

    private static Object outcome(Supplier<Object> call) {
        try {
            Object answer = call.get();
            // Parcels are made as they are asked for, and both stores must make them from the same state.
            return answer instanceof Iterable<?> lazy && !(answer instanceof Collection<?>)
                    ? StreamSupport.stream(lazy.spliterator(), false).toList()
                    : answer;
        } catch (RuntimeException e) {
            return e;
        }
    }

    private void link(Object ours, Object model) {
        if (ours instanceof Server.Transaction one && model instanceof Server.Transaction other) {
            transactions.put(one.id(), other.id());
        } else if (ours instanceof Optional<?> one && model instanceof Optional<?> other && one.isPresent()) {
            link(one.get(), other.orElseThrow());
        } else if (ours instanceof List<?> some
                && model instanceof List<?> others
                && some.stream().allMatch(Parcel.class::isInstance)) {
            IntStream.range(0, some.size()).forEach(i -> link(some.get(i), others.get(i)));
        } else if (ours instanceof Record
                && ours.getClass().getPackageName().equals(StoreDriver.class.getPackageName())) {
            counterparts.put(ours, model);
            for (RecordComponent part : ours.getClass().getRecordComponents()) {
                link(read(ours, part), read(model, part));
            }
        }
    }

    private static Object essence(Method method, Object answer) {
        if (answer instanceof RuntimeException failure) {
            // The agent treats these kinds apart. Of the others it asks only whether the call failed.
            return failure instanceof StoreException store
                            && (store.kind() == StoreException.Kind.REJECTED
                                    || store.code().equals(StoreException.CANNOT_TAKE_BACK))
                    ? store.kind()
                    : "fails";
        }
        return switch (method.getName()) {
            case "inspect", "rehearse", "armTriggers" -> "";
            case "hashes" -> ((Map<?, ?>) answer).keySet();
            case "whyUndone" -> ((Optional<?>) answer).isPresent();
            case "behindOn", "misfits" -> Set.copyOf((Collection<?>) answer);
            case "compare" ->
                ((List<?>) answer)
                        .stream()
                                .map(Ranges.Comparison.class::cast)
                                .map(each -> List.of(each.key(), each.theirs(), each.ours(), each.kind() == null))
                                .collect(Collectors.toSet());
            default -> essence(answer);
        };
    }

    private static Object essence(Object value) {
        return switch (value) {
            case Optional<?> maybe -> maybe.map(Twins::essence);
            case List<?> items -> items.stream().map(Twins::essence).toList();
            case Record whole ->
                Stream.of(whole.getClass().getRecordComponents())
                        .filter(part -> !OPAQUE.contains(whole.getClass().getSimpleName() + "." + part.getName()))
                        .map(part -> essence(read(whole, part)))
                        .toList();
            case null, default -> value;
        };
    }

    private static Object read(Object whole, RecordComponent part) {
        return Calls.invoke(whole, part.getAccessor(), new Object[0]);
    }
}
