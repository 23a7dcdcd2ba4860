package io.purgedb.simulator.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.Content;
import java.util.random.RandomGenerator;

/** Creates bodies that each hold a unique marker word and the word {@link #COMMON_TERM}. */
public final class Contents {
  public static final String COMMON_TERM = "patient";

  private final RandomGenerator random;

  public Contents(RandomGenerator random) {
    this.random = random;
  }

  public Content createContent(boolean isDeleted) {
    // A random marker shares no long prefix with another, so prefix compression cannot hide it.
    String marker = Long.toString(random.nextLong(1L << 58, 1L << 62), Character.MAX_RADIX);
    String padding = " é".repeat(random.nextInt(1 << random.nextInt(8)));
    String body = "{\"marker\":\"" + marker + "\",\"text\":\"" + COMMON_TERM + padding + "\"}";
    return new Content(isDeleted, body.getBytes(UTF_8), new byte[0]);
  }
}
