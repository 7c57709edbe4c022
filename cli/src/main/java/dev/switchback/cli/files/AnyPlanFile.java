package dev.switchback.cli.files;

import java.nio.file.Path;

/** A plan file of either kind. */
public sealed interface AnyPlanFile permits PlanFile, IndexPlanFile {

    /** Fails with an {@link InvalidFileException}. */
    static AnyPlanFile read(Path path) {
        YamlValue document = YamlFile.read(path);
        return document.has("index") ? IndexPlanFile.parse(document) : PlanFile.parse(document);
    }

    String migration();
}
