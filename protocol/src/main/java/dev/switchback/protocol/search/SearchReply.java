package dev.switchback.protocol.search;

import dev.switchback.protocol.Epoch;

/**
 * OpenSearch's own answer, a 4xx for a bad query included.
 *
 * @param layout the name of the layout that answered
 * @param epoch of the search fence
 */
public record SearchReply(int status, String body, String layout, Epoch epoch) {}
