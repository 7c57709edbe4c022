package dev.switchback.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a listing. It may be short without being the last.
 *
 * @param next where the following page starts, or null after the last
 */
public record Page(List<StoredRecord> records, @Nullable String next) {}
