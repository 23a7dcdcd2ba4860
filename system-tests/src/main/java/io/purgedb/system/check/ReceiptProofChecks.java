package io.purgedb.system.check;

import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.coordinator.proof.ReceiptSigner;
import io.purgedb.selector.Selector;
import io.purgedb.system.check.ReceiptChecks.MemberChecker;
import io.purgedb.system.check.ReceiptChecks.ObservedReceipt;
import io.purgedb.system.history.RecordedDocument;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.history.RecordedOrder;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** The signature and the digests of a receipt, for {@link ReceiptChecks}. */
final class ReceiptProofChecks {
  /** With more possible targets, the search for the set that has a digest would take too long. */
  private static final int MAX_UNCERTAIN_TARGET_COUNT = 14;

  private final RecordedHistory history;
  private final String publicKey;

  /** The digest key, the target count and the target digest of each receipt that has passed. */
  private final Set<List<JsonNode>> verifiedTargets = new HashSet<>();

  ReceiptProofChecks(RecordedHistory history, String publicKey) {
    this.history = history;
    this.publicKey = publicKey;
  }

  /** A list has no keys or signatures, and its digests must equal those of the other receipts. */
  void checkProof(RecordedOrder order, ObservedReceipt receipt, MemberChecker members) {
    boolean isRunning = members.getMember("state").asString("").equals("running");
    checkPresence(members, "selector_digest", order.getSubject() != null);
    checkPresence(members, "target_digest", !isRunning);
    if (receipt.isListed()) {
      return;
    }
    members.checkEqual("database", order.getSubmission().path().replaceAll("^/|/_erasures$", ""));
    members.checkMember(
        "signature",
        ReceiptSigner.isAuthentic(receipt.json().asObject(), publicKey),
        "that of the receipt key");
    members.checkEqual("key_id", ReceiptSigner.computeKeyId(publicKey));
    checkPresence(members, "digest_key", true);
    DigestKey key = DigestKey.parseHex(members.getMember("digest_key").asString(""));
    if (order.getSubject() != null) {
      JsonNode selector = order.getSubmission().request().required("selector");
      members.checkEqual("selector_digest", key.digestSelector(Selector.parseExact(selector)));
    }
    if (!isRunning) {
      checkTargetDigest(order, key, members);
    }
  }

  private static void checkPresence(MemberChecker members, String name, boolean isPresent) {
    if (isPresent) {
      members.checkMember(
          name, members.getMember(name).asString("").matches("[0-9a-f]{64}"), "32 bytes");
    } else {
      members.checkEqual(name, null);
    }
  }

  private void checkTargetDigest(RecordedOrder order, DigestKey key, MemberChecker members) {
    JsonNode digest = members.getMember("target_digest");
    JsonNode count = members.getMember("target_count");
    if (!verifiedTargets.add(List.of(members.getMember("digest_key"), count, digest))) {
      return;
    }
    List<RecordedDocument> documents = history.listAffectedDocuments(order);
    List<String> certainIds =
        documents.stream()
            .filter(document -> order.getSubject() == null || document.isCertainTarget(order))
            .map(RecordedDocument::getId)
            .toList();
    List<String> uncertainIds =
        documents.stream()
            .filter(document -> document.mayBeTarget(order))
            .map(RecordedDocument::getId)
            .filter(id -> !certainIds.contains(id))
            .toList();
    members.checkMember(
        "target_digest",
        uncertainIds.size() > MAX_UNCERTAIN_TARGET_COUNT
            || hasSubsetWithDigest(
                key,
                key.multiplyIds(BigInteger.ONE, certainIds),
                uncertainIds,
                count.asInt(0) - certainIds.size(),
                digest.asString("")),
        "that of %s and some of %s".formatted(certainIds, uncertainIds));
  }

  /** Returns whether {@code product} times {@code count} of {@code ids} has {@code digest}. */
  private static boolean hasSubsetWithDigest(
      DigestKey key, BigInteger product, List<String> ids, int count, String digest) {
    if (count <= 0 || count > ids.size()) {
      return count == 0 && key.digestTargets(product).equals(digest);
    }
    List<String> others = ids.subList(1, ids.size());
    BigInteger withFirst = key.multiplyIds(product, ids.subList(0, 1));
    return hasSubsetWithDigest(key, withFirst, others, count - 1, digest)
        || hasSubsetWithDigest(key, product, others, count, digest);
  }
}
