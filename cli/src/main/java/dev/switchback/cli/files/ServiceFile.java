package dev.switchback.cli.files;

import dev.switchback.protocol.spec.Naming;
import dev.switchback.protocol.spec.ServiceSpec;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** Reads a service file. */
public final class ServiceFile {
    private ServiceFile() {}

    /** Fails with an {@link InvalidFileException}. */
    public static ServiceSpec read(Path path) {
        Fields file = YamlFile.read(path).fields("service", "dataset", "path", "backends");
        Map<String, String> backends = new TreeMap<>();
        for (YamlValue.Entry backend : file.required("backends").entries()) {
            backends.put(backend.key().text(), withoutLastSlash(backend.value()));
        }
        return new ServiceSpec(
                file.required("service").name(Naming.USUAL, "a service"),
                file.required("dataset").name(Naming.PLAIN, "a dataset"),
                withoutLastSlash(file.required("path")),
                backends);
    }

    /** Both the path and a backend's URL are prefixes, which mean the same with a slash at the end. */
    private static String withoutLastSlash(YamlValue value) {
        return value.text().replaceFirst("(?<=[^/])/$", "");
    }
}
