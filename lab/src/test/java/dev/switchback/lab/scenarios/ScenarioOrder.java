package dev.switchback.lab.scenarios;

import java.util.Comparator;
import org.junit.jupiter.api.ClassDescriptor;
import org.junit.jupiter.api.ClassOrderer;
import org.junit.jupiter.api.ClassOrdererContext;
import org.junit.jupiter.api.Order;

/**
 * Classes with a long case come first, by their {@link Order}, so that the run does not end with one of them alone. The others
 * follow by the kind of fleet that they use, so that {@link ClusterPool} has the right one at hand.
 */
public final class ScenarioOrder implements ClassOrderer {
    @Override
    public void orderClasses(ClassOrdererContext context) {
        context.getClassDescriptors()
                .sort(Comparator.comparingInt(ScenarioOrder::order)
                        .thenComparingInt(ScenarioOrder::kindOfFleet)
                        .thenComparing(ClassDescriptor::getDisplayName));
    }

    private static int order(ClassDescriptor scenarios) {
        return scenarios.findAnnotation(Order.class).map(Order::value).orElse(Order.DEFAULT);
    }

    private static int kindOfFleet(ClassDescriptor scenarios) {
        if (PortScenario.class.isAssignableFrom(scenarios.getTestClass())) {
            return 0;
        }
        return SearchScenario.class.isAssignableFrom(scenarios.getTestClass()) ? 1 : 2;
    }
}
