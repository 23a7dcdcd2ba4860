package io.purgedb.cli;

import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.RepositoryProperties;
import io.purgedb.http.erasure.RepositoryRoutes;
import io.purgedb.repository.Manifest;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.Objects;

/** The entry by which the receipts of {@code database} list the repository {@code id}. */
record RepositoryRegistration(ApiClient client, String database, String location, String id) {
  /** Returns the time that receipts report for {@code manifest}, which must have a backup. */
  static Instant getPurgedThrough(Manifest manifest) {
    Manifest.Status status = manifest.status();
    return status == null
        ? RepositoryCommand.decodeHeader(manifest.backups().getLast()).time()
        : Instant.ofEpochSecond(status.purgedThrough());
  }

  /**
   * Returns the time before which {@code manifest} has the purges of the database of {@code
   * listing}. The listed time is the earlier one if a restore has added orders since the last
   * backup. A backup from another cluster or term may lack any purge, as that of a former primary
   * does.
   */
  Instant computePurgedThrough(Manifest manifest, RepositoryRoutes.Listing listing) {
    Instant time = getPurgedThrough(manifest);
    Manifest.Status status = manifest.status();
    boolean isSameSource =
        status == null
            || (status.clusterId().equals(listing.clusterId())
                && Objects.equals(status.linkTerm(), listing.linkTerm()));
    RepositoryProperties.Repository own = new RepositoryProperties.Repository(location, id, "");
    Instant listedTime =
        listing.repositories().stream()
            .filter(own::isSameRepository)
            .map(entry -> Instant.parse(entry.purgedThrough()))
            .min(Comparator.naturalOrder())
            .orElse(isSameSource ? time : Instant.EPOCH);
    return listedTime.isBefore(time) ? listedTime : time;
  }

  RepositoryRoutes.Listing readListing() throws IOException, InterruptedException {
    return AdminJson.MAPPER.readValue(
        Retries.callWithRetries(() -> client.sendBytes("GET", getPath(), new byte[0])),
        RepositoryRoutes.Listing.class);
  }

  /** Returns whether {@code listing} has the entry that a backup of release 0.5.0 has left. */
  boolean hasEntryWithoutId(RepositoryRoutes.Listing listing) {
    return listing.repositories().stream()
        .filter(listed -> listed.id() == null)
        .map(RepositoryProperties.Repository::location)
        .anyMatch(location::equals);
  }

  /** Makes receipts say that the repository has the purges before {@code purgedThrough}. */
  void saveEntry(Instant purgedThrough) throws IOException, InterruptedException {
    String query =
        "?id=%s&time=%d&location=%s"
            .formatted(id, purgedThrough.getEpochSecond(), ApiClient.encodeComponent(location));
    Retries.callWithRetries(() -> client.sendBytes("PUT", getPath() + query, new byte[0]));
  }

  private String getPath() {
    return "/" + ApiClient.encodeComponent(database) + "/_backup/repository";
  }
}
