package dev.switchback.cli;

import dev.switchback.node.NodeConfig;
import dev.switchback.protocol.ProblemException;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;

/** The nodes of this process. They are closed, the latest first, on SIGTERM or SIGINT or, inside another program, when interrupted. */
final class RunningNodes implements AutoCloseable {
    private final Deque<Runnable> closers = new ConcurrentLinkedDeque<>();
    private final Thread hook = new Thread(this::closeAll, "shutdown");

    RunningNodes() {
        Runtime.getRuntime().addShutdownHook(hook);
    }

    void start(String role, NodeConfig config, Callable<AutoCloseable> starting) {
        Logger log = LoggerFactory.getLogger(role);
        AutoCloseable node;
        try {
            node = starting.call();
        } catch (CommandLine.ParameterException | ProblemException explained) {
            throw explained;
        } catch (Exception failure) {
            throw new IllegalStateException("cannot start " + config, failure);
        }
        closers.push(() -> {
            try {
                node.close();
                log.info("{} stopped", config.name());
            } catch (Exception failure) {
                log.error("{} did not stop cleanly", config.name(), failure);
            }
        });
        log.info("{} started", config);
    }

    void runUntilStopped() {
        try {
            Thread.currentThread().join();
        } catch (InterruptedException _) {
            closeAll();
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(hook);
        closeAll();
    }

    private synchronized void closeAll() {
        while (!closers.isEmpty()) {
            closers.pop().run();
        }
    }
}
