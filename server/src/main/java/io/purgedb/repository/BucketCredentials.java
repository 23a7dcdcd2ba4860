package io.purgedb.repository;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What a process needs for a bucket, without reading its own environment. */
public record BucketCredentials(
    String accessKeyId, String secretAccessKey, @Nullable String sessionToken, String region) {
  /** Resolves the credentials that {@link ObjectStore#open(String)} would use. */
  public static BucketCredentials readFromEnvironment() throws IOException {
    return S3Store.resolveCredentials();
  }

  @Override
  public String toString() {
    return "BucketCredentials[region=" + region + "]";
  }
}
