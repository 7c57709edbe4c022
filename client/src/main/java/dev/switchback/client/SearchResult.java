package dev.switchback.client;

/**
 * What a search found.
 *
 * @param json OpenSearch's own reply
 * @param layout the name of the layout that answered
 */
public record SearchResult(String json, String layout) {}
