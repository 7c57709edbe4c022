package dev.switchback.protocol.search;

import dev.switchback.protocol.Epoch;

/**
 * OpenSearch's own answer, a 4xx for a bad query included.
 *
 * @param layout the name of the layout that answered
 * @param epoch of the search fence
 * @param incompleteRecords how many the layout holds without a value that it has rejected
 */
public record SearchReply(int status, String body, String layout, Epoch epoch, long incompleteRecords) {
    public static final String INCOMPLETE_HEADER = "Switchback-Incomplete-Records";
}
