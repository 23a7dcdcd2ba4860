package io.purgedb.coordinator.erasure;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RuleId;
import io.purgedb.rule.RuleTarget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** The stored state of the {@link BatchJob} of one database. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "name")
sealed interface BatchState {
  /** No rule of the database is undecided. */
  record Idle() implements BatchState {}

  /** The rules of these orders may be blocked on some shards. */
  record Preparing(List<String> orderIds) implements BatchState {}

  /** The decisions are final, and some shards may lack them. */
  record Applying(List<Decision> decisions) implements BatchState {}

  /**
   * Enforces an order, or cancels it if {@code outcome} says so.
   *
   * @param targets in Base64: the key, the epoch and the generation of each
   */
  record Decision(String orderId, OrderRecord.Outcome outcome, String targets) {
    private static final int TARGET_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

    Decision(String orderId, OrderRecord.Outcome outcome, List<RuleTarget> targets) {
      this(orderId, outcome, encodeTargets(targets));
    }

    List<RuleTarget> decodeTargets() {
      RuleId ruleId = RuleId.parseId(orderId);
      ByteBuffer buffer = ByteBuffer.wrap(Base64.getDecoder().decode(targets));
      List<RuleTarget> decoded = new ArrayList<>();
      while (buffer.hasRemaining()) {
        DocumentKey key = new DocumentKey(buffer.getLong(), buffer.getLong());
        decoded.add(new RuleTarget(ruleId, key, buffer.getInt(), buffer.getInt()));
      }
      return decoded;
    }

    private static String encodeTargets(List<RuleTarget> targets) {
      ByteBuffer buffer = ByteBuffer.allocate(TARGET_BYTES * targets.size());
      for (RuleTarget target : targets) {
        buffer.putLong(target.key().high()).putLong(target.key().low());
        buffer.putInt(target.epoch()).putInt(target.generation());
      }
      return Base64.getEncoder().encodeToString(buffer.array());
    }
  }
}
