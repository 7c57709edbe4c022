package dev.switchback.lab.data;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.SplittableRandom;

/** The columns that follow the name in a row of {@link Employees.Shape#FLAT}. */
record FlatFields(int department, LocalDate hiredOn, BigDecimal salary, String address) {
    private static final int DEPARTMENTS = 10_000;
    private static final LocalDate FOUNDED = LocalDate.of(2007, 1, 1);

    /** With a log-normal of sigma 0.5, this makes the mean row 150 bytes long. */
    private static final double ADDRESS_MU = 4.25;

    static FlatFields draw(SplittableRandom random, long cents) {
        String address = letters(random, ADDRESS_MU);
        return new FlatFields(
                random.nextInt(DEPARTMENTS),
                FOUNDED.plusDays(random.nextInt(7300)),
                BigDecimal.valueOf(cents, 2),
                address);
    }

    /** Their number is log-normal, with this mu and a sigma of 0.5. */
    static String letters(SplittableRandom random, double mu) {
        char[] letters = new char[(int) Math.exp(mu + random.nextGaussian() / 2)];
        for (int i = 0; i < letters.length; i++) {
            letters[i] = (char) random.nextInt('a', 'z' + 1);
        }
        return new String(letters);
    }

    String copyFields() {
        return department + "\t" + hiredOn + "\t" + salary + "\t" + address;
    }

    String jsonFields() {
        return "\"department\":" + department + ",\"hired_on\":\"" + hiredOn + "\",\"salary\":" + salary
                + ",\"address\":\"" + address + "\"";
    }
}
