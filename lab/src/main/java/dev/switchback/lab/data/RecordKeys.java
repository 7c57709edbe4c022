package dev.switchback.lab.data;

import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import java.util.List;
import java.util.SplittableRandom;

/** The lab knows an employee by a number. This gives the key by which the dataset knows it. */
public sealed interface RecordKeys {
    RecordKeys NUMBERS = new Numbers();

    String of(int id);

    Slicing slicing(int shards);

    /** The number itself. */
    record Numbers() implements RecordKeys {
        @Override
        public String of(int id) {
            return Integer.toString(id);
        }

        @Override
        public Slicing slicing(int shards) {
            return new Slicing(
                    List.of("id"), 0, Slicing.ValueType.INTEGER, Placement.Rule.MODULO, List.of(), shards, null);
        }
    }

    /** Addresses in no order. Each hashes to the shard of its number's remainder, where the checks look for it. */
    record Emails(int shards) implements RecordKeys {
        @Override
        public String of(int id) {
            SplittableRandom random = new SplittableRandom(id);
            Slicing slicing = slicing(shards);
            while (true) {
                String email = Long.toString(random.nextLong(1L << 40), 36) + "." + id + "@quillmark.example";
                if (slicing.sliceOf(List.of(email)).shard() == id % shards) {
                    return email;
                }
            }
        }

        @Override
        public Slicing slicing(int count) {
            return new Slicing(
                    List.of("email"), 0, Slicing.ValueType.TEXT, Placement.Rule.HASH, List.of(), count, null);
        }
    }
}
