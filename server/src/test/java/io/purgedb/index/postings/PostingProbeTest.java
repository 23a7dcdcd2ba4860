package io.purgedb.index.postings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostingProbeTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 8, 15, 23})
  void findsExactlyTheEncodedNumbers(int maxDifferenceBitCount) {
    SplittableRandom random = new SplittableRandom(maxDifferenceBitCount);
    for (int round = 0; round < 300; round++) {
      TreeSet<Integer> numbers = new TreeSet<>();
      ByteBuilder encoded = new ByteBuilder(0);
      for (int count = random.nextInt(1, 200); count > 0; count--) {
        int difference = random.nextInt(1 << random.nextInt(maxDifferenceBitCount));
        difference += numbers.isEmpty() ? 0 : 1;
        numbers.add(difference + (numbers.isEmpty() ? 0 : numbers.last()));
        encoded.appendVarLong(difference);
      }
      encoded.appendLong(random.nextLong());
      TreeSet<Integer> candidates = new TreeSet<>();
      int spacing = 1 << random.nextInt(7);
      for (int number : numbers) {
        if (random.nextInt(spacing) == 0) {
          candidates.add(Math.max(0, number + random.nextInt(-1, 2)));
        }
      }
      PostingProbe probe = new PostingProbe(encoded.bytes, 0, numbers.size());
      assertThat(candidates.stream().filter(probe::test).toList())
          .isEqualTo(candidates.stream().filter(numbers::contains).toList());
    }
  }
}
