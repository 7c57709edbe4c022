package dev.switchback.lab.load;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Draws keys from 1 to {@code keys}, the one of rank r in proportion to 1 / r^0.99. Ranks are scattered over the keys,
 * so that hot records lie on every shard, both ahead of the copy and behind it.
 */
final class Zipf {
    private static final double EXPONENT = 0.99;
    private static final double GOLDEN_SECTION = 0.6180339887;

    private final double[] cumulative;
    private final long stride;
    private final long offset;

    Zipf(int keys, long seed) {
        cumulative = new double[keys];
        double sum = 0;
        for (int rank = 0; rank < keys; rank++) {
            sum += Math.pow(rank + 1, -EXPONENT);
            cumulative[rank] = sum;
        }
        // A prime stride above the number of keys shares no factor with it, so each key has exactly one rank.
        stride = BigInteger.valueOf((long) (keys * (1 + GOLDEN_SECTION)))
                .nextProbablePrime()
                .longValueExact();
        offset = new SplittableRandom(seed).nextInt(keys);
    }

    int hottest() {
        return (int) offset + 1;
    }

    int next(SplittableRandom random) {
        int found = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
        int rank = found >= 0 ? found : -found - 1;
        return (int) ((offset + rank * stride) % cumulative.length) + 1;
    }
}
