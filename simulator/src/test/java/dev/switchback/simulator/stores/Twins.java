package dev.switchback.simulator.stores;

import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Sealed;
import dev.switchback.stores.api.Committer;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.Held;
import dev.switchback.stores.api.StoreDriver;
import dev.switchback.stores.api.StoreException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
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
            // A readmit also counts the commits that were lost before a restart, if the disk has kept their slots.
            "InFlight.rolledForward",
            "Parcel.parts",
            "Share.columns",
            "Survey.records",
            "Survey.bounds",
            "Digest.value",
            "Seal.transaction",
            "Sealed.parts",
            "No.sqlState",
            "No.message",
            "Unfinished.place",
            "Standing.sequences",
            "Standing.peerSequences",
            "SideLook.fingerprint",
            "Basis.fingerprint",
            "SideLook.environment",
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

    /** The call that this fiber is in. */
    private static final ThreadLocal<Call> CURRENT = new ThreadLocal<>();

    private final PostgresStores real = new PostgresStores();
    private final MemoryStores memory = MemoryStores.serial();

    /** What the store in memory gave where the real one gave this, for when an agent passes it back. */
    private final IdentityHashMap<Object, Object> counterparts = new IdentityHashMap<>();

    /** One call to both stores. If the real one hands a transaction to its committer, the model's call runs inside that. */
    private static final class Call {
        Supplier<Object> ofModel;
        Object modelled;
        boolean hasRunModel;
        Held real;
        RuntimeException refusal;

        Object modelled() {
            if (!hasRunModel) {
                hasRunModel = true;
                modelled = outcome(ofModel);
            }
            return modelled;
        }
    }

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
                                Calls.invoke(ours, method, forReal(arguments)),
                                Calls.invoke(model, method, forModel(arguments)))
                        : both(ours, model, method, arguments));
    }

    private Object both(Object ours, Object model, Method method, Object[] arguments) {
        Call outer = CURRENT.get();
        Call call = new Call();
        call.ofModel = () -> Calls.invoke(model, method, forModel(arguments));
        Object answer;
        Object modelled;
        CURRENT.set(call);
        try {
            answer = outcome(() -> Calls.invoke(ours, method, forReal(arguments)));
            modelled = call.modelled();
        } finally {
            CURRENT.set(outer);
        }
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

    private Object[] forReal(Object[] arguments) {
        Committer joining = held -> {
            Call call = CURRENT.get();
            call.real = held;
            call.modelled();
            if (call.real != null) {
                throw new AssertionError("only PostgreSQL has sealed a transaction; memory gave " + call.modelled);
            }
            if (call.refusal != null) {
                throw call.refusal;
            }
        };
        return Stream.of(arguments)
                .map(argument -> argument instanceof Committer ? joining : argument)
                .toArray();
    }

    private Object[] forModel(Object[] arguments) {
        return Stream.of(arguments)
                .map(argument -> argument instanceof Committer holder ? forBoth(holder) : counterpartOf(argument))
                .toArray();
    }

    private Committer forBoth(Committer holder) {
        return held -> {
            Call call = CURRENT.get();
            if (call.real == null) {
                throw new AssertionError("only the store in memory has sealed a transaction");
            }
            Held both = (Held) pair(Held.class, call.real, held);
            call.real = null;
            try {
                holder.commit(both);
            } catch (StoreException refusal) {
                call.refusal = refusal;
                throw refusal;
            }
        };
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
        if (ours instanceof Optional<?> one && model instanceof Optional<?> other && one.isPresent()) {
            link(one.get(), other.orElseThrow());
        } else if (ours instanceof List<?> some
                && model instanceof List<?> others
                && some.stream().allMatch(Twins::isInOwnNotation)) {
            IntStream.range(0, some.size()).forEach(i -> link(some.get(i), others.get(i)));
        } else if (isInOwnNotation(ours)) {
            counterparts.put(ours, model);
            for (RecordComponent part : ours.getClass().getRecordComponents()) {
                link(read(ours, part), read(model, part));
            }
        }
    }

    private static boolean isInOwnNotation(Object value) {
        return value instanceof Seal
                || value instanceof Sealed
                || (value instanceof Record
                        && value.getClass().getPackageName().equals(StoreDriver.class.getPackageName()));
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
            case "form" -> ((Optional<?>) answer).isPresent();
            case "hashes" -> ((Map<?, ?>) answer).keySet();
            case "behindOn", "misfits" -> Set.copyOf((Collection<?>) answer);
            case "compare" ->
                ((List<?>) answer)
                        .stream()
                                .map(Contents.Comparison.class::cast)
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
