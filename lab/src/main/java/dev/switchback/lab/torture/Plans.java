package dev.switchback.lab.torture;

import dev.switchback.cli.files.AnyPlanFile;
import dev.switchback.lab.job.Rig;
import java.nio.file.Path;

/** Fits the example's plans to a run. */
record Plans(Rig rig, int searchNodes, boolean waitWhenDown) {
    AnyPlanFile read(String name, String text, boolean hasOwnStore) {
        String fitted =
                text.replace("number_of_replicas: 0", "number_of_replicas: " + Math.clamp(searchNodes - 1, 0, 2))
                        + (waitWhenDown && hasOwnStore ? "when_down: wait\n" : "");
        return AnyPlanFile.read(Path.of(rig.file(name + ".yaml", fitted)));
    }
}
