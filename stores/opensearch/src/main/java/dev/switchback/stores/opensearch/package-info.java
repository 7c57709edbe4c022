/**
 * OpenSearch as a search store. Each layout is one concrete index with one alias of our own, through which it is
 * written and searched. The caller chooses the versions, and decides when a layout may be made, served or dropped.
 * docs/internals/search.md lists what we put in a cluster.
 *
 * <h2>Calls</h2>
 *
 * The {@link Cluster} gives a call to the node that last worked. It moves on when the connection fails, the status is
 * 502 or above, items or shards fail, or the time is up. If a call is slow, the {@link Lookout} asks every node whether
 * it reaches the cluster's manager, so one that is paused or cut off is left after about a second.
 *
 * <p>Each URL gets 10 s for a write, a read or a refresh, 30 s for a search or a page of a scan, 40 s for a change to
 * an index or an alias, and 5 minutes to delete tombstones. A change that some node did not acknowledge has failed. So
 * has a reply from which a shard is missing, and a scan that ends on another count than it began with. If
 * {@code search.max_keep_alive} is under 5 minutes a scan asks for less, and one that expires restarts its round.
 *
 * <h2>Writes</h2>
 *
 * A {@link Bulk} requires its alias, so a late writer cannot bring a dropped index back. One that is too large for the
 * cluster is halved, and a document with a line break outside its strings goes alone. Items that get 429 or 503, or
 * whose new field is mapped late, are sent again five times, and then fail the write. An item that fails twice alike
 * with an error that is not the cluster's, as when an analyzer throws, is a misfit once its tombstone has landed.
 *
 * <p>OpenSearch can neither sort nor aggregate by {@code _version}, so an {@link Adoption} reads each document once.
 * Our versions begin above the highest, by 2^32 or by a 1,024th of it, whichever is more.
 *
 * <p>Tombstones are collected only while every URL answers and is in touch with the cluster, since a node that is not
 * may still hold a late write.
 *
 * <h2>Aggregations</h2>
 *
 * An aggregation with {@code min_doc_count: 0} fills its empty buckets from tombstones too. {@link EmptyBuckets}
 * refuses the forms that it cannot mend:
 *
 * <ul>
 *   <li>A {@code terms} of a stored script, of another language, of a script that declares a function or has
 *       {@code missing}, or of any script in a layout from before 0.6.
 *   <li>A {@code terms} of a derived or metadata field, with {@code missing} beside {@code execution_hint}, or of a
 *       numeric, date or boolean field that every record has and whose {@code missing} is no whole number.
 *   <li>A {@code multi_terms} with a script, or with a {@code missing} for every field, and a {@code significant_terms}
 *       with {@code missing}.
 * </ul>
 *
 * <h2>Settings</h2>
 *
 * A layout that we build has {@code index.check_pending_flush.enabled} and {@code index.merge_on_flush.enabled} off,
 * unless its plan sets them. The first makes writes wait for a refresh, and the second a refresh for merges.
 */
@NullMarked
package dev.switchback.stores.opensearch;

import org.jspecify.annotations.NullMarked;
