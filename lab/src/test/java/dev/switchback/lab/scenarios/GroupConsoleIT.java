package dev.switchback.lab.scenarios;

import dev.switchback.lab.load.FleetToken;
import org.junit.jupiter.api.Test;

class GroupConsoleIT extends PortScenario {
    @Test
    void aGroupIsShownWithItsTables() {
        store(Side.OLD).execute("CREATE TABLE notes (body text); CREATE TABLE tags (name text)");
        String dataset = "{dataset: %s, store: main, group: [notes, tags]}".formatted(DATASET);
        operator.run("adopt", cluster.file("dataset.yaml", dataset), "--wait");

        Browser browser = closedAtTheEnd(new Browser());
        browser.open(cluster.fleet().controllers().getFirst());
        browser.signIn(FleetToken.of(cluster.fleet()));

        browser.awaitText("#cluster", "a group of notes, tags");
        browser.expectNoComplaints();
    }
}
