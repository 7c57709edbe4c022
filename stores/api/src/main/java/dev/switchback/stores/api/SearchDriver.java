package dev.switchback.stores.api;

import dev.switchback.protocol.search.SearchStoreSpec;

/** One kind of search store. */
public interface SearchDriver extends AutoCloseable {

    /** Connects only when first used. */
    SearchStore open(SearchStoreSpec store);

    @Override
    void close();
}
