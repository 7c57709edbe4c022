package dev.switchback.agent;

import dev.switchback.stores.api.StoreDriver;
import dev.switchback.stores.api.StoreException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Proxy;
import java.lang.reflect.Type;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * All of an agent's calls to its stores. An agent that is closed only interrupts its threads, since its process then ends. A test's
 * process goes on, so the test cuts this.
 */
final class Lifeline {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final List<Method> underWay = new ArrayList<>();
    private boolean isCut;

    StoreDriver to(StoreDriver driver) {
        return (StoreDriver) watched(driver, StoreDriver.class);
    }

    /** Refuses further calls, but for those that give a session back, and waits for the rest. */
    synchronized void cut() throws InterruptedException {
        isCut = true;
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!underWay.isEmpty()) {
            if (deadline - System.nanoTime() <= 0) {
                throw new IllegalStateException("the stopped agent is still in " + underWay);
            }
            TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
    }

    private synchronized void begin(Method call) {
        if (isCut && reachesAStore(call)) {
            throw new StoreException(
                    StoreException.Kind.UNREACHABLE, "store_unreachable", "the agent has stopped", null);
        }
        underWay.add(call);
    }

    private synchronized void end(Method call) {
        underWay.remove(call);
        notifyAll();
    }

    private static boolean reachesAStore(Method call) {
        return call.getDeclaringClass() != Object.class
                && !call.getName().equals("close")
                && !(call.getParameterCount() == 0 && isPartOfAStore(call.getReturnType()));
    }

    private static boolean isPartOfAStore(Type type) {
        return type instanceof Class<?> kind
                && kind.isInterface()
                && !kind.isSealed()
                && kind.getPackage() == StoreDriver.class.getPackage();
    }

    private Object watched(Object value, Type type) {
        if (value != null && isPartOfAStore(type)) {
            return Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {(Class<?>) type}, new Watched(value));
        }
        if (type instanceof ParameterizedType holder && isPartOfAStore(holder.getActualTypeArguments()[0])) {
            Type held = holder.getActualTypeArguments()[0];
            return value instanceof Optional<?> one
                    ? one.map(each -> watched(each, held))
                    : ((List<?>) value)
                            .stream().map(each -> watched(each, held)).toList();
        }
        return value;
    }

    private static Object bare(Object argument) {
        return argument != null
                        && Proxy.isProxyClass(argument.getClass())
                        && Proxy.getInvocationHandler(argument) instanceof Watched watched
                ? watched.target
                : argument;
    }

    private final class Watched implements InvocationHandler {
        private final Object target;

        Watched(Object target) {
            this.target = target;
        }

        @Override
        public Object invoke(Object proxy, Method call, Object[] arguments) throws Throwable {
            Object[] given = arguments == null
                    ? null
                    : Arrays.stream(arguments).map(Lifeline::bare).toArray();
            begin(call);
            try {
                return watched(call.invoke(target, given), call.getGenericReturnType());
            } catch (InvocationTargetException failed) {
                throw failed.getCause();
            } finally {
                end(call);
            }
        }
    }
}
