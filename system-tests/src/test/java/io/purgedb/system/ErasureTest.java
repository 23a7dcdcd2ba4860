package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.segment.IndexConfig;
import io.purgedb.system.harness.ClusterOptions;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Searches every file of every node for the markers of purged documents, after it has found each of
 * them there before the purge.
 *
 * <p>A body holds its marker in upper case, so the lower-case form occurs only as an index term.
 * The search looks for two fragments of a marker, each sufficient: neither includes the first
 * characters, which prefix compression may omit, and the end of a file cannot split both.
 */
@Execution(ExecutionMode.CONCURRENT)
@Order(3)
class ErasureTest {
  private static final int SKIPPED_PREFIX_LENGTH = 6;
  private static final int FRAGMENT_LENGTH = 12;
  private static final Pattern LETTER_SEQUENCE =
      Pattern.compile("[a-zA-Z]{" + FRAGMENT_LENGTH + ",}");
  private static final int DOCUMENT_COUNT = 12;

  /** With one shard, all documents share the buffers that {@link #flushIndexes} fills. */
  private static final int SHARD_COUNT = 1;

  private static final int BULK_DOCUMENT_COUNT = 5_000;

  /** {@code bodyMarkers} has one entry for each revision. */
  private record MarkedDocument(String idMarker, List<String> bodyMarkers, List<String> revisions) {
    String getId() {
      return "patient-" + idMarker;
    }
  }

  private final Random random = new Random(1);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private TestCluster cluster;
  private TestDatabase database;
  private List<MarkedDocument> purged;
  private List<MarkedDocument> retained;

  @AfterEach
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void bodiesAreErasedAtOnceAndTermsAndIdsByCompaction() {
    startCluster(Map.of());
    // A tombstone keeps its members, and the ancestors of a leaf go with it.
    saveRevision(purged.getFirst(), Map.of("_deleted", true));
    waitUntilFound(cluster.getNodes(), listBodies(purged));

    purgeDocuments();
    waitUntilErased(cluster.getNodes(), listBodies(purged));
    // Compaction may keep an id in a purge record until the peers' checkpoints have passed it.
    database.compactCopies(cluster.getNode(0));
    waitUntilErased(cluster.getNodes(), listAllMarkers(purged));

    assertRetainedDocuments();
  }

  @Test
  void termsAndIdsAreErasedByTheDeadlineAlsoOnNodeThatMissedThePurge() {
    startCluster(Map.of("erasure_deadline", "5s"));
    List<TestNode> liveNodes = cluster.getNodes().subList(0, 2);
    cluster.getNode(2).killProcess();
    // The stopped node keeps only ancestors of these leaves.
    purged.forEach(document -> saveRevision(document, Map.of()));
    waitUntilFound(liveNodes, listBodies(purged));

    purgeDocuments();
    waitUntilErased(
        liveNodes, Stream.concat(listBodies(purged).stream(), listTerms(purged).stream()).toList());
    assertThat(findFiles(cluster.getNode(2), listIds(purged))).hasSize(DOCUMENT_COUNT);
    cluster.restoreNodes();
    waitUntilErased(cluster.getNodes(), listAllMarkers(purged));

    assertRetainedDocuments();
  }

  @Test
  void erasureCompletesAfterAllNodesAreKilledAndOnAnOldDisk() {
    startCluster(Map.of("erasure_deadline", "5s"));
    TestNode restoredNode = cluster.getNode(2);
    restoredNode.pauseProcess();
    restoredNode.getFiles().saveBackup();
    restoredNode.resumeProcess();

    purgeDocuments();
    cluster.getNodes().forEach(TestNode::killProcess);
    cluster.restoreNodes();
    waitUntilErased(cluster.getNodes(), listAllMarkers(purged));

    // No purge log names these ids any longer.
    restoredNode.killProcess();
    restoredNode.getFiles().restoreBackup();
    assertThat(findFiles(restoredNode, listAllMarkers(purged)))
        .hasSameSizeAs(listAllMarkers(purged));
    cluster.restoreNodes();
    waitUntilErased(cluster.getNodes(), listAllMarkers(purged));

    assertRetainedDocuments();
  }

  @Test
  void purgeOfOneBranchErasesOnlyThatBranch() {
    startCluster(Map.of("erasure_deadline", "5s"));
    TestNode node = cluster.getNode(0);
    MarkedDocument document = purged.getFirst();
    String branchMarker = createMarker().toUpperCase(Locale.ROOT);
    String branchRevision = "1-" + "0".repeat(32);
    Map<String, Object> branch = Map.of("_rev", branchRevision, "notes", branchMarker);
    node.sendUntilDefinite("PUT", database.getPath(document.getId() + "?new_edits=false"), branch)
        .expectStatus(201);
    waitUntilFound(cluster.getNodes(), List.of(branchMarker));

    Object body = Map.of(document.getId(), List.of(document.revisions().getLast()));
    node.sendUntilDefinite("POST", database.getPath("_purge"), body).expectStatus(201);
    waitUntilErased(cluster.getNodes(), listBodies(List.of(document)));
    waitUntilErased(cluster.getNodes(), listTerms(List.of(document)));

    assertThat(
            node.sendUntilDefinite("GET", database.getPath(document.getId()), null)
                .expectStatus(200)
                .path("notes")
                .asString())
        .isEqualTo(branchMarker);
  }

  @Test
  void deletionOfDatabaseErasesItAlsoOnNodeThatWasDown() {
    startCluster(Map.of());
    List<String> markers =
        listAllMarkers(Stream.concat(purged.stream(), retained.stream()).toList());
    cluster.getNode(2).killProcess();
    // The stopped node's checkpoint pins these ids in the purge logs.
    purgeDocuments();

    cluster
        .getNode(0)
        .sendUntilDefinite("DELETE", "/" + database.getName(), null)
        .expectStatus(200);
    cluster.getNode(1).killProcess();
    cluster.getNode(1).startProcess();
    waitUntilErased(cluster.getNodes().subList(0, 2), markers);
    assertThat(findFiles(cluster.getNode(2), markers)).hasSameSizeAs(markers);
    cluster.restoreNodes();

    waitUntilErased(cluster.getNodes(), markers);
  }

  /** Leaves the id, both bodies and both terms of every document in the files of every node. */
  private void startCluster(Map<String, Object> settings) {
    cluster =
        TestCluster.startCluster(
            directory, ClusterOptions.THREE_SMALL_NODES.withSettings(settings));
    database = TestDatabase.createDatabase(cluster.getEndpoints(), SHARD_COUNT);
    List<MarkedDocument> documents =
        Stream.generate(
                () -> new MarkedDocument(createMarker(), new ArrayList<>(), new ArrayList<>()))
            .limit(2 * DOCUMENT_COUNT)
            .toList();
    purged = documents.subList(0, DOCUMENT_COUNT);
    retained = documents.subList(DOCUMENT_COUNT, documents.size());
    documents.forEach(document -> saveRevision(document, Map.of()));
    flushIndexes(documents);
    documents.forEach(document -> saveRevision(document, Map.of()));
    flushIndexes(documents);
  }

  /**
   * Adds documents until the index files of every node hold the terms and ids of {@code documents}.
   */
  private void flushIndexes(List<MarkedDocument> documents) {
    // A query brings the indexes up to date, so the documents precede the others in the buffers.
    waitUntilFound(cluster.getNodes(), listBodies(documents));
    cluster
        .getNodes()
        .forEach(
            node ->
                node.sendUntilDefinite("GET", database.getQueryPath("*:*"), null)
                    .expectStatus(200));
    Object body =
        Map.of("docs", Collections.nCopies(BULK_DOCUMENT_COUNT, Map.of("notes", "other")));
    for (int count = 0;
        count < IndexConfig.DEFAULT.maxBufferDocumentCount();
        count += BULK_DOCUMENT_COUNT) {
      cluster
          .getNode(0)
          .sendUntilDefinite("POST", database.getPath("_bulk_docs"), body)
          .expectStatus(201);
    }
    waitUntilFound(cluster.getNodes(), listAllMarkers(documents));
    for (TestNode node : cluster.getNodes()) {
      Polling.waitUntil(
          "every id in an index file of " + node,
          () -> findFiles(node, listIds(documents)).values(),
          found ->
              found.stream()
                  .allMatch(
                      paths ->
                          paths.stream().anyMatch(path -> !path.getParent().endsWith("store"))));
    }
  }

  private void saveRevision(MarkedDocument document, Map<String, Object> members) {
    String marker = createMarker().toUpperCase(Locale.ROOT);
    Map<String, Object> body = new HashMap<>(members);
    body.put("notes", marker);
    if (!document.revisions().isEmpty()) {
      body.put("_rev", document.revisions().getLast());
    }
    document
        .revisions()
        .add(cluster.getNode(0).putDocument(database.getPath(document.getId()), body));
    document.bodyMarkers().add(marker);
  }

  /** Purges half of the documents by revision, and the others with {@code "*"}. */
  private void purgeDocuments() {
    Map<String, Object> body = new HashMap<>();
    for (MarkedDocument document : purged) {
      body.put(
          document.getId(), body.size() % 2 == 0 ? List.of(document.revisions().getLast()) : "*");
    }
    cluster
        .getNode(0)
        .sendUntilDefinite("POST", database.getPath("_purge"), body)
        .expectStatus(201);
  }

  private void assertRetainedDocuments() {
    List<String> markers =
        retained.stream()
            .flatMap(document -> Stream.of(document.bodyMarkers().getLast(), document.idMarker()))
            .toList();
    for (TestNode node : cluster.getNodes()) {
      assertThat(findFiles(node, markers)).containsOnlyKeys(markers);
      for (MarkedDocument document : retained) {
        String marker = document.bodyMarkers().getLast();
        assertThat(
                node.sendUntilDefinite("GET", database.getPath(document.getId()), null)
                    .expectStatus(200)
                    .path("notes")
                    .asString())
            .isEqualTo(marker);
        assertThat(
                node.sendUntilDefinite("GET", database.getQueryPath(marker), null)
                    .expectStatus(200)
                    .at("/hits/0/id")
                    .asString())
            .isEqualTo(document.getId());
      }
    }
  }

  private static void waitUntilFound(List<TestNode> nodes, List<String> markers) {
    for (TestNode node : nodes) {
      Polling.waitUntil(
          markers + " in the files of " + node,
          () -> findFiles(node, markers),
          found -> found.size() == markers.size());
    }
  }

  private static void waitUntilErased(List<TestNode> nodes, List<String> markers) {
    for (TestNode node : nodes) {
      Polling.waitUntil(
          "the erasure of markers on " + node, () -> findFiles(node, markers), Map::isEmpty);
    }
  }

  /** Returns, for each marker that is found, the files that contain it. */
  private static Map<String, List<Path>> findFiles(TestNode node, List<String> markers) {
    Map<String, List<Path>> filesByMarker = new HashMap<>();
    node.getFiles()
        .readAllFiles()
        .forEach(
            (path, content) -> {
              // One pass selects the few candidates, instead of one pass for each marker.
              String text =
                  LETTER_SEQUENCE
                      .matcher(path + content)
                      .results()
                      .map(MatchResult::group)
                      .collect(Collectors.joining(" "));
              markers.stream()
                  .filter(marker -> containsFragment(text, marker))
                  .forEach(
                      marker ->
                          filesByMarker.computeIfAbsent(marker, _ -> new ArrayList<>()).add(path));
            });
    return filesByMarker;
  }

  private static boolean containsFragment(String text, String marker) {
    return IntStream.of(SKIPPED_PREFIX_LENGTH, SKIPPED_PREFIX_LENGTH + FRAGMENT_LENGTH)
        .anyMatch(offset -> text.contains(marker.substring(offset, offset + FRAGMENT_LENGTH)));
  }

  private String createMarker() {
    return random
        .ints(SKIPPED_PREFIX_LENGTH + 2 * FRAGMENT_LENGTH, 'a', 'z' + 1)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  private static List<String> listIds(List<MarkedDocument> documents) {
    return documents.stream().map(MarkedDocument::idMarker).toList();
  }

  private static List<String> listBodies(List<MarkedDocument> documents) {
    return documents.stream().flatMap(document -> document.bodyMarkers().stream()).toList();
  }

  private static List<String> listTerms(List<MarkedDocument> documents) {
    return listBodies(documents).stream().map(marker -> marker.toLowerCase(Locale.ROOT)).toList();
  }

  private static List<String> listAllMarkers(List<MarkedDocument> documents) {
    return Stream.of(listIds(documents), listBodies(documents), listTerms(documents))
        .flatMap(List::stream)
        .toList();
  }
}
