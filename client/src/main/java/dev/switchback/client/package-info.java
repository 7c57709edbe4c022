/**
 * What applications link against: {@link dev.switchback.client.SwitchbackClient} for records by key, and {@link
 * dev.switchback.client.SwitchbackDataSource} for SQL.
 */
@NullMarked
package dev.switchback.client;

import org.jspecify.annotations.NullMarked;
