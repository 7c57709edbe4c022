package dev.switchback.lab.bench;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.data.ExpectedDocuments;
import dev.switchback.lab.data.SearchServer;
import dev.switchback.lab.data.Web;
import dev.switchback.lab.job.Reindex;
import org.snakeyaml.engine.v2.api.LoadSettings;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An index like the rebuilt one, for a peer to fill. As its experts advise, nothing refreshes it until it is full. */
record ScratchIndex(Web server) implements AutoCloseable {
    static final String NAME = "scratch";

    static ScratchIndex create(FleetInfo fleet) {
        SearchServer server = SearchServer.of(fleet);
        Object yaml = new org.snakeyaml.engine.v2.api.Load(
                        LoadSettings.builder().build())
                .loadFromString(Reindex.forFleet(fleet, Reindex.PLAN));
        JsonNode plan = ExpectedDocuments.JSON.valueToTree(yaml).path("index");
        ObjectNode index = plan.asObject().retain("settings", "mappings");
        index.withObjectProperty("settings").put("refresh_interval", "-1").put("translog.flush_threshold_size", "2gb");
        server.web().call("PUT", "/" + NAME, index.toString());
        return new ScratchIndex(server.web());
    }

    /** Makes its documents searchable, and counts them. */
    long finish() {
        server.call("POST", "/" + NAME + "/_refresh", "");
        return server.call("GET", "/" + NAME + "/_count", "").path("count").asLong();
    }

    @Override
    public void close() {
        server.call("DELETE", "/" + NAME, "");
    }
}
