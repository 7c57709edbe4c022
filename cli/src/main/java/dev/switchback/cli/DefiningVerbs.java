package dev.switchback.cli;

import dev.switchback.cli.files.SearchStoreDefinition;
import dev.switchback.cli.files.ServiceFile;
import dev.switchback.cli.files.StoreDefinition;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.spec.ServiceSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The verbs that tell the controllers about stores and services. */
final class DefiningVerbs {
    private DefiningVerbs() {}

    @CommandLine.Command(name = "store", description = "Define a store, or replace the servers of a detached one.")
    static final class Store extends ChangingVerb {
        @Parameters(
                index = "0",
                paramLabel = "NAME|FILE",
                description = "The store's name or, with no URL, a store file.")
        private String nameOrFile;

        @Parameters(
                index = "1..*",
                paramLabel = "URL",
                description = "Each shard's libpq URL, in order, or the http(s) URLs of an OpenSearch cluster.")
        private List<String> urls = List.of();

        @Override
        Command command() {
            if (nameOrFile.contains("://")) {
                throw misuse("give the store's name before its URLs");
            }
            return urls.isEmpty() ? fromFile(Path.of(nameOrFile)) : typed();
        }

        private Command fromFile(Path file) {
            return SearchStoreDefinition.read(file)
                    .map(this::define)
                    .orElseGet(() -> define(StoreDefinition.read(file)));
        }

        private Command typed() {
            try {
                return SearchStoreDefinition.isUrl(urls.getFirst())
                        ? define(SearchStoreDefinition.of(nameOrFile, urls))
                        : define(StoreDefinition.of(nameOrFile, urls));
            } catch (IllegalArgumentException refused) {
                throw misuse(String.valueOf(refused.getMessage()));
            }
        }

        private Command define(StoreDefinition store) {
            return new Command.DefineStore(Objects.requireNonNull(toSend(store)));
        }

        private Command define(SearchStoreDefinition store) {
            return new Command.DefineSearchStore(Objects.requireNonNull(toSend(store)));
        }
    }

    @CommandLine.Command(
            name = "route",
            description = "Have routers send an HTTP path to the backend with the authority.")
    static final class Service extends DatasetVerbs.DatasetVerb {
        @Parameters(paramLabel = "FILE", arity = "0..1", description = "The service file.")
        private @Nullable Path file;

        @Option(names = "--remove", paramLabel = "NAME", description = "Stop routing this service.")
        private @Nullable String removed;

        private String dataset = "";

        /** The wait is for the whole dataset, which a store that is down would prolong. */
        @Override
        boolean waitsByDefault() {
            return false;
        }

        @Override
        ExitCode follow(Receipt receipt) {
            watch(receipt, dataset);
            return print(receipt);
        }

        @Override
        Command command() {
            if (file != null && removed == null) {
                ServiceSpec service = ServiceFile.read(file);
                dataset = service.dataset();
                return new Command.DefineService(service);
            }
            if (file == null && removed != null) {
                dataset = controllers().status().services().stream()
                        .filter(service -> service.name().equals(removed))
                        .map(ServiceSpec::dataset)
                        .findAny()
                        .orElse("");
                return new Command.RemoveService(removed);
            }
            throw misuse("give either a service file or --remove NAME");
        }
    }
}
