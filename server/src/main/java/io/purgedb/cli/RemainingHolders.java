package io.purgedb.cli;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The repositories and devices that an erased receipt names, but does not cover. */
final class RemainingHolders {
  private RemainingHolders() {}

  /** Returns one sentence for each holder. */
  static List<String> describeHolders(JsonNode receipt) {
    List<String> sentences = new ArrayList<>();
    for (JsonNode repository : receipt.path("repositories")) {
      Instant purgedThrough = Instant.parse(repository.path("purged_through").asString());
      if (!purgedThrough.isAfter(Instant.parse(receipt.path("erased_at").asString()))) {
        sentences.add(
            "The repository %s may still hold the documents, because it has only the purges before %s. Run `repository backup`."
                .formatted(repository.path("location").asString(), purgedThrough));
      }
    }
    JsonNode deviceCount = receipt.path("unconfirmed_device_count");
    if (deviceCount.isNull()) {
      sentences.add(
          "Devices may still hold the documents, because their confirmations could not be read.");
    } else if (deviceCount.asLong(0) > 0) {
      sentences.add(
          "%d registered device(s) may still hold the documents, because they have not confirmed the order."
              .formatted(deviceCount.asLong()));
    }
    return sentences;
  }
}
