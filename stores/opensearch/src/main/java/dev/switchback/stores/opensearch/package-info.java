/**
 * OpenSearch as a search store. Each layout is one concrete index with one alias of our own, through which it is written
 * and searched. The caller chooses the versions, and decides when a layout may be made, served or dropped.
 */
@NullMarked
package dev.switchback.stores.opensearch;

import org.jspecify.annotations.NullMarked;
