package dev.switchback.cli;

import dev.switchback.cli.files.SearchStoreDefinition;
import dev.switchback.cli.files.StoreDefinition;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** What every verb can reach. */
abstract class Verb implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    private @Nullable Controllers controllers;

    abstract ExitCode run();

    @Override
    public final Integer call() {
        return run().number;
    }

    final Switchback root() {
        return (Switchback) spec.root().userObject();
    }

    final Output output() {
        return root().output;
    }

    final Controllers controllers() {
        if (controllers == null) {
            controllers = new Controllers(root());
        }
        return controllers;
    }

    /** The store that goes to the controllers, with a word on any passwords that do not. */
    final @Nullable StoreSpec toSend(@Nullable StoreDefinition store) {
        if (store != null && store.hadPasswords()) {
            output().note("note: the passwords of store " + store.spec().name()
                    + " are not sent; agents read theirs from their pgpass file (PGPASSFILE or ~/.pgpass)");
        }
        return store == null ? null : store.spec();
    }

    final @Nullable SearchStoreSpec toSend(@Nullable SearchStoreDefinition store) {
        if (store != null && store.hadPasswords()) {
            output().note("note: the password of store " + store.spec().name()
                    + " is not sent; agents read theirs from the file that SWITCHBACK_SEARCH_PASSFILE names");
        }
        return store == null ? null : store.spec();
    }

    final ParameterException misuse(String message) {
        return new ParameterException(spec.commandLine(), message);
    }
}
