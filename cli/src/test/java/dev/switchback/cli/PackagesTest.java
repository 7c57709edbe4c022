package dev.switchback.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The command has every module on its class path, so this is where their packages are kept in order. */
class PackagesTest {
    @ParameterizedTest
    @CsvSource({
        "dev.switchback.stores.postgres, sql jdbc catalog model codegen.blueprint codegen.record codegen.mirror"
                + " codegen.capture codegen.drift codegen.serve codegen.move codegen shard move.stream"
                + " move.copy move.schema move.recovery move index plan",
        "dev.switchback.core, state query gates decision cluster migration rules status",
        "dev.switchback.controller, raft decide observe api",
        "dev.switchback.agent, throttle pass worker traffic move.stream move.copy move.schema move.recovery move index"
    })
    void aPackageUsesOnlyThoseBeforeIt(String root, String names) {
        JavaClasses module = new ClassFileImporter().importPackages(root);
        List<String> order = Stream.concat(Stream.of(names.split(" ")).map(name -> root + "." + name), Stream.of(root))
                .toList();

        classes().should().resideInAnyPackage(order.toArray(String[]::new)).check(module);
        for (int i = 1; i < order.size(); i++) {
            forbid(module, order.get(i - 1), order.subList(i, order.size()));
        }
        if (order.contains(root + ".index")) {
            forbid(module, root + ".index", List.of(root + ".move.."));
        }
    }

    private static void forbid(JavaClasses module, String user, List<String> used) {
        noClasses()
                .that()
                .resideInAPackage(user)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(used.toArray(String[]::new))
                .check(module);
    }
}
