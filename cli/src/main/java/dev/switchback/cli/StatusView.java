package dev.switchback.cli;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.ClusterStatus.DatasetStatus;
import dev.switchback.protocol.operator.MigrationDetail;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One reading for {@code status}.
 *
 * @param parts its JSON, a later part's fields over an earlier one's
 * @param last it is of a migration that has ended
 */
record StatusView(String text, List<Object> parts, boolean last) {

    static StatusView ofCluster(Controllers controllers) {
        ClusterStatus cluster = controllers.status();
        return new StatusView(StatusText.cluster(cluster), List.of(cluster), false);
    }

    static StatusView of(Controllers controllers, String name) {
        return orDataset(controllers, name, () -> {
            MigrationStatus status = controllers.status(name);
            String text = StatusText.migration(status);
            // An index often has its dataset's name, and must not hide the dataset.
            Optional<DatasetStatus> namesake = status.index() != null && name.equals(status.dataset())
                    ? controllers.dataset(name)
                    : Optional.empty();
            return namesake.map(dataset -> new StatusView(
                            "dataset " + StatusText.dataset(dataset) + text, List.of(dataset, status), false))
                    .orElseGet(() -> new StatusView(text, List.of(status), hasEnded(status)));
        });
    }

    static StatusView whyOfCluster(Controllers controllers) {
        ClusterStatus cluster = controllers.status();
        List<MigrationDetail> details = Stream.concat(cluster.migrations().stream(), cluster.indexes().stream())
                .filter(status -> !hasEnded(status))
                .map(status -> controllers.detail(status.name()))
                .toList();
        List<DatasetStatus> datasets = cluster.datasets().stream()
                .filter(dataset -> dataset.busy() || !dataset.blockers().isEmpty())
                .toList();
        return new StatusView(
                WhyText.of(cluster.troubles(), datasets, details),
                List.of(Map.of("troubles", cluster.troubles(), "datasets", datasets, "details", details)),
                false);
    }

    static StatusView why(Controllers controllers, String name) {
        return orDataset(controllers, name, () -> {
            MigrationDetail detail = controllers.detail(name);
            ClusterStatus cluster = controllers.status();
            return new StatusView(
                    WhyText.of(cluster.troubles(), List.of(), List.of(detail)),
                    List.of(detail, Map.of("troubles", cluster.troubles())),
                    hasEnded(detail.status()));
        });
    }

    private static StatusView orDataset(Controllers controllers, String name, Supplier<StatusView> ofMigration) {
        try {
            return ofMigration.get();
        } catch (ProblemException failure) {
            if (failure.problem().status() != 404) {
                throw failure;
            }
            DatasetStatus dataset = controllers.dataset(name).orElseThrow(() -> failure);
            return new StatusView(StatusText.dataset(dataset), List.of(dataset), false);
        }
    }

    private static boolean hasEnded(MigrationStatus status) {
        return !status.busy() && (status.phase() == Phase.CONTRACTED || status.phase() == Phase.ROLLED_BACK);
    }
}
