package dev.switchback.stores.api;

import dev.switchback.protocol.doctor.Finding;
import dev.switchback.protocol.search.SearchStoreSpec;
import java.util.List;

/** One kind of search store. */
public interface SearchDriver extends AutoCloseable {

    /** Connects only when first used. */
    SearchStore open(SearchStoreSpec store);

    /** Checks the cluster. Changes nothing, and never fails. */
    List<Finding> examine(SearchStoreSpec store);

    @Override
    void close();
}
