package dev.switchback.lab.torture;

import dev.switchback.cli.files.AnyPlanFile;
import dev.switchback.lab.job.Rig;
import java.nio.file.Path;

/** Fits the example's plans to a run. */
record Plans(Rig rig, int searchNodes, boolean waitWhenDown) {
    AnyPlanFile read(String name, String text, boolean hasOwnStore) {
        String fitted = text + (hasOwnStore ? "when_down: " + (waitWhenDown ? "wait" : "suspend") + "\n" : "");
        if (searchNodes > 1) {
            // Each copy of a shard is refreshed for every search, and all of them share this machine.
            fitted = fitted.replace("number_of_shards: 4", "number_of_shards: 2")
                    .replace("number_of_replicas: 0", "number_of_replicas: " + Math.min(searchNodes - 1, 2));
        }
        return AnyPlanFile.read(Path.of(rig.file(name + ".yaml", fitted)));
    }
}
