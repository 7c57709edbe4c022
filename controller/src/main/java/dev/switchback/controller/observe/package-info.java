/** Pictures of the cluster for status, gauges and the webhook. */
@NullMarked
package dev.switchback.controller.observe;

import org.jspecify.annotations.NullMarked;
