package io.purgedb.cli;

import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.coordinator.proof.ReceiptSigner;
import io.purgedb.erasure.IdPadding;
import io.purgedb.http.Json;
import io.purgedb.model.DatabaseException;
import io.purgedb.node.ConfigException;
import io.purgedb.selector.Selector;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Checks exported receipts without a connection to the cluster. */
@Command(
    name = "verify-receipt",
    description = "Check offline that receipts are authentic, erased, and cover the given ids.")
final class VerifyReceiptCommand implements Callable<Integer> {
  /** Bounds the search for the meaning of padded lines at about 20 seconds. */
  private static final long MAX_HASHED_ID_COUNT = 1 << 20;

  @Parameters(
      paramLabel = "FILE",
      description = "The response of GET /{db}/_erasures/{id}, or the output of erase.")
  Path receiptFile = Path.of("");

  @Option(
      names = "--public-key",
      paramLabel = "FILE",
      required = true,
      description = "The response of GET /_receipt_key.")
  Path publicKeyFile = Path.of("");

  @Option(names = "--ids", paramLabel = "FILE", description = "The expected ids, as for erase.")
  @Nullable Path idFile;

  @Option(names = "--column", paramLabel = "NAME", description = "The CSV column of --ids.")
  @Nullable String columnName;

  @Option(
      names = "--selector",
      paramLabel = "FILE",
      description = "The expected selector, as JSON.")
  @Nullable Path selectorFile;

  @Option(names = "--partition", paramLabel = "NAME", description = "The partition of the orders.")
  @Nullable String partitionName;

  @Option(
      names = "--disks-destroyed",
      description = "Confirm that the disks in unerased_disks were destroyed.")
  boolean areDisksDestroyed;

  @Option(
      names = "--consumers-reseeded",
      description = "Confirm that the unconfirmed_consumers were reseeded or destroyed since.")
  boolean areConsumersReseeded;

  @Option(
      names = "--require-all-holders",
      description = "Fail if a repository or a device may still hold the documents.")
  boolean requiresAllHolders;

  @Option(names = "--allow-no-match", description = "Accept an order that matched no document.")
  boolean allowsNoMatch;

  @Override
  public Integer call() throws IOException {
    ObjectNode keys = readObjects(publicKeyFile).getFirst();
    if (keys.path("public_key").asString("").isEmpty()) {
      throw new ConfigException(publicKeyFile + " has no public_key; save GET /_receipt_key");
    }
    List<ObjectNode> receipts = readObjects(receiptFile);
    receipts.forEach(receipt -> checkSignature(receipt, keys));
    receipts.forEach(this::checkReceipt);
    if (partitionName != null || selectorFile != null) {
      receipts.forEach(this::checkPartition);
    }
    if (idFile != null) {
      checkIds(receipts, idFile);
    }
    if (selectorFile != null) {
      checkSelector(receipts, selectorFile);
    }
    receipts.forEach(VerifyReceiptCommand::printReceipt);
    System.out.println(
        idFile != null
            ? "The targets are exactly the ids of " + idFile + "."
            : "The targets were not checked; pass --ids.");
    if (selectorFile != null) {
      System.out.println("The selector is that of " + selectorFile + ".");
    }
    return 0;
  }

  private void checkSignature(ObjectNode receipt, ObjectNode keys) {
    if (!receipt.has(ReceiptSigner.SIGNATURE_MEMBER)) {
      throw new ConfigException(receiptFile + " has no signature; save GET /{db}/_erasures/{id}");
    }
    if (ReceiptSigner.isAuthentic(receipt, keys.path("public_key").asString(""))) {
      return;
    }
    // A receipt from before feature level 7 may lack a key id.
    for (JsonNode key : keys.path("former_keys")) {
      if (ReceiptSigner.isAuthentic(receipt, key.path("public_key").asString(""))) {
        System.out.printf(
            "Receipt %s has the signature of the key %s, which was retired at %s.%n",
            receipt.path("id").asString(""),
            key.path("key_id").asString(""),
            key.path("retired_at").asString(""));
        return;
      }
    }
    throw createError(receipt, "was altered, or was not signed with the key in " + publicKeyFile);
  }

  private void checkReceipt(ObjectNode receipt) {
    if (!receipt.path("state").asString("").equals("erased")) {
      throw createError(receipt, "is authentic, but its state is " + receipt.path("state"));
    }
    if (!receipt.path("unerased_disks").isEmpty() && !areDisksDestroyed) {
      throw createError(
          receipt,
          "is authentic, but does not cover the disks %s; destroy them, and pass --disks-destroyed"
              .formatted(receipt.path("unerased_disks")));
    }
    if (!receipt.path("unconfirmed_consumers").isEmpty() && !areConsumersReseeded) {
      throw createError(
          receipt,
          "is authentic, but the purge consumers %s have not confirmed it; reseed or destroy them, and pass --consumers-reseeded"
              .formatted(receipt.path("unconfirmed_consumers")));
    }
    List<String> holders = RemainingHolders.describeHolders(receipt);
    if (requiresAllHolders && !holders.isEmpty()) {
      throw createError(
          receipt, "is authentic, but does not cover every holder. " + String.join(" ", holders));
    }
    if (!hasKnownTarget(receipt) && !allowsNoMatch) {
      throw createError(
          receipt,
          "is authentic, but its order matched no document; check its selector or ids, and pass --allow-no-match if that is expected");
    }
  }

  /** The selector of an order for one partition proves nothing about the others. */
  private void checkPartition(ObjectNode receipt) {
    if (partitionName == null && receipt.has("partition_digest")) {
      throw createError(receipt, "is for one partition; name it with --partition");
    }
    if (partitionName != null
        && !getDigestKey(receipt)
            .digestPartition(partitionName)
            .equals(getString(receipt, "partition_digest"))) {
      throw createError(receipt, "is for another partition than " + partitionName);
    }
  }

  /** Returns whether some target had a revision, or was purged before the order. */
  private static boolean hasKnownTarget(ObjectNode receipt) {
    return receipt.path("matched_count").asLong() > 0
        || receipt.path("target_count").asLong()
            > receipt.path("unknown_count").longValue(Long.MAX_VALUE);
  }

  private void checkIds(List<ObjectNode> receipts, Path file) throws IOException {
    IdListFile list = new IdListFile(file);
    List<IdListFile.Entry> entries = list.readEntries(columnName);
    List<String> texts = entries.stream().map(IdListFile.Entry::text).toList();
    Set<String> listedTexts = Set.copyOf(texts);
    for (IdListFile.Entry entry : entries) {
      // Without the database, any embedded id may be that of a live document.
      if (!listedTexts.containsAll(IdResolver.listValidEmbeddedIds(entry))) {
        throw list.createError(
            entry.lineNumber(), IdListFile.STRAY_QUOTE_PROBLEM + ", or remove its line breaks");
      }
    }
    for (IdListFile.Entry entry : list.getSkippedEntries()) {
      if (!IdPadding.stripQuotes(entry.text()).replace("\uFEFF", "").isBlank()) {
        throw list.createError(
            entry.lineNumber(),
            "the row has only invisible characters, which may be an id; delete the row if it is none");
      }
    }
    List<String> distinctTexts = texts.stream().distinct().toList();
    if (!hasTargets(receipts, texts)
        && !hasTargets(receipts, distinctTexts)
        && !hasPaddedTargets(receipts, distinctTexts)) {
      throw new ConfigException(
          "the %d ids of %s are not the %d targets of %s; remove any padding that is not part of an id"
              .formatted(distinctTexts.size(), file, countTargets(receipts), receiptFile));
    }
  }

  /**
   * Padding may be part of an id, so each padded text has two candidates. Two texts never count as
   * one target, because one of them may be the id of a live document.
   */
  private static boolean hasPaddedTargets(List<ObjectNode> receipts, List<String> texts) {
    List<String> strippedIds = texts.stream().map(IdPadding::stripPadding).toList();
    int[] paddedIndexes =
        IntStream.range(0, texts.size())
            .filter(index -> !texts.get(index).equals(strippedIds.get(index)))
            .toArray();
    long combinationCount =
        Math.min(
            1L << Math.min(paddedIndexes.length, Integer.SIZE),
            Math.ceilDiv(MAX_HASHED_ID_COUNT, texts.size()));
    for (long mask = 0; mask < combinationCount; mask++) {
      List<String> ids = new ArrayList<>(strippedIds);
      BitSet.valueOf(new long[] {mask}).stream()
          .map(bit -> paddedIndexes[bit])
          .forEach(index -> ids.set(index, texts.get(index)));
      if (hasTargets(receipts, ids)) {
        return true;
      }
    }
    return false;
  }

  /** The erase command divides a long list into consecutive orders. */
  private static boolean hasTargets(List<ObjectNode> receipts, List<String> ids) {
    if (countTargets(receipts) != ids.size()) {
      return false;
    }
    int start = 0;
    for (ObjectNode receipt : receipts) {
      int end = start + receipt.path("target_count").asInt();
      DigestKey key = getDigestKey(receipt);
      String digest = key.digestTargets(key.multiplyIds(BigInteger.ONE, ids.subList(start, end)));
      if (!digest.equals(getString(receipt, "target_digest"))) {
        return false;
      }
      start = end;
    }
    return true;
  }

  private static long countTargets(List<ObjectNode> receipts) {
    return receipts.stream().mapToLong(receipt -> receipt.path("target_count").asLong()).sum();
  }

  static Selector readSelector(Path file) throws IOException {
    try {
      return Selector.parseExact(Json.parse(Files.readAllBytes(file)));
    } catch (DatabaseException error) {
      throw new ConfigException(file + " is not a selector: " + error.getReason());
    }
  }

  private static void checkSelector(List<ObjectNode> receipts, Path file) throws IOException {
    Selector selector = readSelector(file);
    for (ObjectNode receipt : receipts) {
      if (!getDigestKey(receipt).matchesSelector(selector, getString(receipt, "selector_digest"))) {
        throw createError(receipt, "is for another selector than " + file);
      }
    }
  }

  private static void printReceipt(ObjectNode receipt) {
    System.out.println("Receipt " + receipt.path("id").asString() + " is authentic and erased.");
    RemainingHolders.describeHolders(receipt)
        .forEach(sentence -> System.out.println("Warning: " + sentence));
    if (receipt.path("matched_count").asLong() == 0) {
      System.out.println("Warning: its order matched no document.");
    }
    Stream.of(
            "database",
            "partition_digest",
            "reference",
            "user",
            "created_at",
            "erased_at",
            "target_count",
            "matched_count",
            "unknown_count",
            "leaves_only",
            "standing",
            "standing_scope",
            "released_at",
            "released_by",
            "repositories",
            "unerased_disks",
            "unconfirmed_consumers")
        .filter(receipt::hasNonNull)
        .forEach(name -> System.out.println("  " + name + ": " + receipt.get(name)));
  }

  private static DigestKey getDigestKey(ObjectNode receipt) {
    String text = getString(receipt, ReceiptSigner.DIGEST_KEY_MEMBER);
    if (!text.matches("[0-9a-f]{64}")) {
      throw createError(receipt, "has an invalid " + ReceiptSigner.DIGEST_KEY_MEMBER);
    }
    return DigestKey.parseHex(text);
  }

  private static String getString(ObjectNode receipt, String name) {
    if (!receipt.path(name).isString()) {
      throw createError(receipt, "has no " + name);
    }
    return receipt.path(name).stringValue();
  }

  private static List<ObjectNode> readObjects(Path file) throws IOException {
    try (MappingIterator<ObjectNode> values =
        JsonMapper.shared()
            .readerFor(ObjectNode.class)
            .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .readValues(Files.readAllBytes(file))) {
      List<ObjectNode> objects = values.readAll();
      if (objects.isEmpty() || objects.contains(null)) {
        throw new ConfigException(file + " has no JSON object");
      }
      return objects;
    } catch (JacksonException exception) {
      throw new ConfigException(
          file + " is not a sequence of JSON objects: " + exception.getOriginalMessage());
    }
  }

  private static ConfigException createError(ObjectNode receipt, String problem) {
    return new ConfigException("receipt " + receipt.path("id") + " " + problem);
  }
}
