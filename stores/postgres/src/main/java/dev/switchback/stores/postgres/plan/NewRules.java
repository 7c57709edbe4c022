package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.model.SequenceBlock;
import dev.switchback.stores.postgres.model.SequenceState;
import dev.switchback.stores.postgres.shard.PlanCheck;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Remarks;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * What the new layout's keys, unique rules and sequences come to when records arrive one at a time, on other shards.
 *
 * @param slicing the old one, towards the new one
 * @param recordKeys of each of the new layout's tables
 * @param planned those that the plan makes
 * @param draws on the new shard
 */
record NewRules(
        Slicing slicing,
        Map<String, List<String>> recordKeys,
        Set<String> planned,
        List<SequenceBlock> blocks,
        List<SequenceState.Draw> draws) {
    void check(List<Attachment> attachments, Refusals refusals, Remarks remarks) {
        for (Attachment each : attachments) {
            List<String> key = Objects.requireNonNull(recordKeys.get(each.table()));
            List<String> parentKey = recordKeys.get(each.parent());
            if (key.size() != slicing.keyColumns().size() || (parentKey != null && parentKey.size() != key.size())) {
                // The resolver refuses it.
                continue;
            }
            if (each.kind() == Attachment.Kind.UNIQUE && !each.key().contains(key.get(slicing.column()))) {
                warnOfReach(each, remarks);
            } else if (parentKey != null && !each.joins(key, parentKey)) {
                refusals.add(
                        "unsupported_table",
                        "the " + each.label() + " points at another record's row, which may arrive later",
                        "add it after contract; until then the old tables' own keys hold for both layouts");
            }
        }
        draws.stream()
                .filter(draw -> planned.contains(draw.table()) && blockOf(draw).isEmpty())
                .forEach(draw -> PlanCheck.refuseOwnSequence(draw.table() + "." + draw.column(), refusals));
    }

    /** A key that the plan widens must be able to pass the old limit after contract. */
    String widenSequences() {
        return Sql.lines(
                blocks.stream()
                        .filter(block -> block.options().max() < Long.MAX_VALUE && feedsOnlyWideColumns(block))
                        .toList(),
                block -> "ALTER SEQUENCE " + block.name() + " AS bigint;");
    }

    private boolean feedsOnlyWideColumns(SequenceBlock block) {
        List<SequenceState.Draw> fed = draws.stream()
                .filter(draw -> draw.sequence().equals(block.name()))
                .toList();
        return fed.stream().anyMatch(draw -> planned.contains(draw.table()))
                && fed.stream().allMatch(draw -> Objects.equals(draw.holds(), Long.MAX_VALUE));
    }

    /** A rule without the placement column holds only within each shard. */
    private void warnOfReach(Attachment rule, Remarks remarks) {
        List<SequenceBlock> feeding = draws.stream()
                .filter(draw -> draw.table().equals(rule.table()) && rule.key().contains(draw.column()))
                .flatMap(draw -> blockOf(draw).stream())
                .toList();
        if (slicing.shards() > slicing.stride() && feeding.stream().noneMatch(SequenceBlock::interleaved)) {
            remarks.warn(
                    "unique_rule",
                    "the " + rule.label()
                            + " has held within each old shard, and a new shard takes records from several."
                            + " Records whose values collide there are misfits",
                    "look for values that two old shards share");
        }
        if (slicing.linksPerShard() > 1 && feeding.isEmpty()) {
            remarks.warn(
                    "unique_rule",
                    "the " + rule.label()
                            + " leaves out the placement column, and an old shard's records go to several new ones."
                            + " After contract it holds only within each new shard",
                    "have the application keep the values unique");
        } else if (slicing.linksPerShard() > 1) {
            remarks.note("After contract the " + rule.label()
                    + " holds only within each new shard. The values that its sequence gives stay unique across them.");
        }
    }

    private Optional<SequenceBlock> blockOf(SequenceState.Draw draw) {
        return blocks.stream()
                .filter(block -> block.name().equals(draw.sequence()))
                .findFirst();
    }
}
