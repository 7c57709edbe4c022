package dev.switchback.client;

/**
 * What a search found.
 *
 * @param json OpenSearch's own reply
 * @param layout the name of the layout that answered
 * @param incompleteRecords how many the index holds without a value that it has rejected, so that a search may miss them
 */
public record SearchResult(String json, String layout, long incompleteRecords) {}
