package dev.switchback.stores.opensearch;

import dev.switchback.protocol.Blocker;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** What an index must be like for a copy to be kept in it. It judges what the cluster reports, templates included. */
final class Requirements {
    private Requirements() {}

    /** A setting that must have one value, if it is set. */
    private record Setting(String name, String allowed, String code, String otherwise) {}

    private static final String PIPELINE =
            "would change documents, so that they could not be verified; do its work in the document query";
    private static final String BLOCK = "would refuse our reads or writes";
    private static final List<Setting> SETTINGS = List.of(
            new Setting("default_pipeline", "_none", "ingest_pipeline", PIPELINE),
            new Setting("final_pipeline", "_none", "ingest_pipeline", PIPELINE),
            new Setting(
                    "translog.durability", "request", "async_translog", "would lose acknowledged writes in a crash"),
            new Setting(
                    "replication.type",
                    "document",
                    "segment_replication",
                    "would let a replica miss writes after a refresh"),
            new Setting(
                    "derived_source.enabled",
                    "false",
                    "source_not_kept",
                    "would not give documents back as they were written"),
            new Setting("append_only.enabled", "false", "append_only", "would refuse changes to documents"),
            new Setting("verified_before_close", "false", "index_closed", "says that it is closed"),
            new Setting("blocks.read", "false", "index_blocked", BLOCK),
            new Setting("blocks.write", "false", "index_blocked", BLOCK),
            new Setting("blocks.read_only", "false", "index_blocked", BLOCK),
            new Setting("blocks.read_only_allow_delete", "false", "index_blocked", BLOCK));

    /** @param subject what to call the index */
    static List<Blocker> unmetBy(JsonNode index, String subject) {
        List<Blocker> blockers = new ArrayList<>();
        for (Setting setting : SETTINGS) {
            String name = "index." + setting.name();
            String value = index.path("settings").path(name).asString(setting.allowed());
            if (!value.equalsIgnoreCase(setting.allowed())) {
                blockers.add(Blocker.of(
                        setting.code(),
                        subject + " has " + name + " = " + value + ", which " + setting.otherwise(),
                        setting.code().equals("index_closed") ? "open it" : "set it to " + setting.allowed()));
            }
        }
        JsonNode mappings = index.path("mappings");
        JsonNode source = mappings.path("_source");
        if (!source.path("enabled").asBoolean(true)
                || !source.path("includes").isEmpty()
                || !source.path("excludes").isEmpty()) {
            blockers.add(Blocker.of(
                    "source_not_kept",
                    subject + " does not keep the whole _source, which verification reads",
                    "build an index whose mappings leave _source alone"));
        }
        if (mappings.path("_routing").path("required").asBoolean(false)) {
            blockers.add(Blocker.of(
                    "routing_required",
                    subject + " requires a routing, and documents are written and read by id alone",
                    "build an index without _routing"));
        }
        if (!mappings.path("enabled").asBoolean(true)) {
            blockers.add(Blocker.of(
                    "mapping_disabled",
                    subject + " indexes no field, so it could not hide deleted documents",
                    "build an index whose mappings are enabled"));
        }
        return blockers;
    }
}
