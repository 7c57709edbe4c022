package dev.switchback.cli.files;

import java.nio.file.Path;

/**
 * A file of whatever kind its fields show.
 *
 * @param content what the controllers would be sent
 */
public record AnyFile(String kind, Object content) {

    /** Fails with an {@link InvalidFileException}. */
    public static AnyFile read(Path path) {
        YamlValue document = YamlFile.read(path);
        if (document.has("migration") || document.has("to") || document.has("index")) {
            return new AnyFile("plan", AnyPlanFile.read(path));
        }
        if (document.has("service") || document.has("backends")) {
            return new AnyFile("service", ServiceFile.read(path));
        }
        if (document.has("dataset") || document.has("tables")) {
            return new AnyFile("dataset", DatasetFile.read(path));
        }
        return new AnyFile(
                "store",
                SearchStoreDefinition.read(path)
                        .<Object>map(SearchStoreDefinition::spec)
                        .orElseGet(() -> StoreDefinition.read(path).spec()));
    }
}
