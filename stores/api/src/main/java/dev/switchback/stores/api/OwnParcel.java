package dev.switchback.stores.api;

import dev.switchback.protocol.Version;
import java.util.List;

/**
 * What a lone write packed for the mirror in its own transaction, so that no courier has to take it. No unsettled
 * transaction ties its record to another, and its stamp is its version's epoch.
 */
public record OwnParcel(List<String> key, Version version, Parcel parcel) {}
