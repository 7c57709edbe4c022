package dev.switchback.lab.bench;

import dev.switchback.cli.Main;
import dev.switchback.fleet.Fleet;
import dev.switchback.lab.job.Operator;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine;

/** The programs of another checkout, to be timed with this one's servers, load and checker. */
record OtherBuild(Path folder, Method command) implements Operator.Program {
    static final class OfCheckout implements CommandLine.ITypeConverter<OtherBuild> {
        @Override
        public OtherBuild convert(String checkout) throws IOException, ReflectiveOperationException {
            Path build = entries(Path.of(checkout, ".cache", "builds"), "[0-9a-f]*").stream()
                    .max(Comparator.comparingLong(folder -> folder.toFile().lastModified()))
                    .orElseThrow(() -> new CommandLine.TypeConversionException(
                            checkout + " is not built; run bin/switchback --version there"))
                    .toRealPath();
            List<URL> jars = new ArrayList<>();
            for (Path jar : entries(build.resolve("cli"), "*.jar")) {
                jars.add(jar.toUri().toURL());
            }
            ClassLoader classes = new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
            return new OtherBuild(
                    build,
                    classes.loadClass(Main.class.getName())
                            .getMethod("run", String[].class, PrintWriter.class, PrintWriter.class));
        }

        private static List<Path> entries(Path folder, String pattern) throws IOException {
            List<Path> found = new ArrayList<>();
            if (Files.isDirectory(folder)) {
                try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder, pattern)) {
                    entries.forEach(found::add);
                }
            }
            return found;
        }
    }

    /** Fleets that this JVM starts from now on run that build's nodes. */
    void useForNodes() {
        System.setProperty(Fleet.NODES_BUILD, folder.toString());
    }

    @Override
    public int run(String[] line, PrintWriter output) {
        try {
            return (int) command.invoke(null, line, output, output);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
