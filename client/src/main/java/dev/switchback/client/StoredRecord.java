package dev.switchback.client;

import dev.switchback.protocol.Version;

/** A record, as the JSON text that the store gave, so that no number has passed through a Java type. */
public record StoredRecord(Key key, Version version, String json) {}
