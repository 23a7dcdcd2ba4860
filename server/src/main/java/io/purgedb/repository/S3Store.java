package io.purgedb.repository;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** Keeps the objects below a prefix of an S3-compatible bucket. */
final class S3Store implements ObjectStore {
  private static final Pattern URL =
      Pattern.compile("(https?://[\\w.:-]+)/([\\w.-]+)(?:/+(.*?))?/*");

  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final Duration MIN_UPLOAD_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration MAX_UPLOAD_TIMEOUT = Duration.ofMinutes(16);

  private final S3Client client;
  private final String bucket;
  private final String prefix;

  /** A socket has no write timeout. This one doubles when it expires, to fit a slow link. */
  private volatile Duration uploadTimeout;

  S3Store(String url) throws IOException {
    this(url, createEnvironmentProvider(), readRegion(), MIN_UPLOAD_TIMEOUT);
  }

  S3Store(String url, BucketCredentials credentials) throws IOException {
    this(
        url,
        StaticCredentialsProvider.create(
            credentials.sessionToken() == null
                ? AwsBasicCredentials.create(
                    credentials.accessKeyId(), credentials.secretAccessKey())
                : AwsSessionCredentials.create(
                    credentials.accessKeyId(),
                    credentials.secretAccessKey(),
                    credentials.sessionToken())),
        credentials.region(),
        MIN_UPLOAD_TIMEOUT);
  }

  S3Store(String url, AwsCredentialsProvider credentials, String region, Duration uploadTimeout)
      throws IOException {
    this.uploadTimeout = uploadTimeout;
    Matcher matcher = URL.matcher(url);
    if (!matcher.matches()) {
      throw new IOException("a bucket must be named as s3:https://HOST/BUCKET/PREFIX");
    }
    bucket = matcher.group(2);
    String path = Objects.requireNonNullElse(matcher.group(3), "");
    prefix = path.isEmpty() ? "" : path + "/";
    client =
        S3Client.builder()
            .endpointOverride(URI.create(matcher.group(1)))
            .forcePathStyle(true)
            .region(Region.of(region))
            .credentialsProvider(credentials)
            // Many compatible servers refuse trailing checksums. Each upload has a Content-MD5.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            // Unlike the JDK's client, this one can abort a write that is blocked in TLS.
            .httpClientBuilder(Apache5HttpClient.builder())
            .build();
  }

  static BucketCredentials resolveCredentials() throws IOException {
    try {
      AwsCredentials credentials = createEnvironmentProvider().resolveCredentials();
      return new BucketCredentials(
          credentials.accessKeyId(),
          credentials.secretAccessKey(),
          credentials instanceof AwsSessionCredentials session ? session.sessionToken() : null,
          readRegion());
    } catch (SdkException failure) {
      throw new IOException(
          "cannot read the credentials of the bucket: " + failure.getMessage(), failure);
    }
  }

  private static AwsCredentialsProvider createEnvironmentProvider() {
    return AwsCredentialsProviderChain.of(
        EnvironmentVariableCredentialsProvider.create(), ProfileCredentialsProvider.create());
  }

  private static String readRegion() {
    return System.getenv().getOrDefault("AWS_REGION", "us-east-1");
  }

  @Override
  public void writeObject(String name, byte[] bytes) throws IOException {
    String checksum = Md5Utils.md5AsBase64(bytes);
    callServer("write " + name, () -> uploadObject(name, bytes, checksum));
  }

  private PutObjectResponse uploadObject(String name, byte[] bytes, String checksum) {
    Duration timeout = uploadTimeout;
    try {
      return client.putObject(
          request ->
              request
                  .bucket(bucket)
                  .key(prefix + name)
                  .contentMD5(checksum)
                  .overrideConfiguration(options -> options.apiCallTimeout(timeout)),
          RequestBody.fromBytes(bytes));
    } catch (ApiCallTimeoutException timedOut) {
      if (timeout.compareTo(MAX_UPLOAD_TIMEOUT) >= 0) {
        throw timedOut;
      }
      uploadTimeout = timeout.multipliedBy(2);
      return uploadObject(name, bytes, checksum);
    }
  }

  @Override
  public byte[] readRange(String name, int offset, int maxLength) throws IOException {
    String range = "bytes=" + offset + "-" + (offset + (maxLength - 1L));
    try {
      return client
          .getObjectAsBytes(request -> request.bucket(bucket).key(prefix + name).range(range))
          .asByteArrayUnsafe();
    } catch (NoSuchKeyException _) {
      throw DamagedObjectException.createMissing(name);
    } catch (SdkException failure) {
      if (failure instanceof S3Exception error && error.statusCode() == RANGE_NOT_SATISFIABLE) {
        return new byte[0];
      }
      throw convertFailure("read " + name, failure);
    }
  }

  @Override
  public List<String> listNames() throws IOException {
    return callServer(
        "list the objects",
        () ->
            client
                .listObjectsV2Paginator(
                    request -> request.bucket(bucket).prefix(prefix).delimiter("/"))
                .contents()
                .stream()
                .map(object -> object.key().substring(prefix.length()))
                .filter(name -> !name.isEmpty())
                .toList());
  }

  @Override
  public void deleteObject(String name) throws IOException {
    callServer(
        "delete " + name,
        () -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
  }

  @Override
  public void close() {
    client.close();
  }

  private <T> T callServer(String action, Supplier<T> call) throws IOException {
    try {
      return call.get();
    } catch (SdkException failure) {
      throw convertFailure(action, failure);
    }
  }

  private IOException convertFailure(String action, SdkException failure) {
    return new IOException(
        "cannot %s in the bucket %s: %s".formatted(action, bucket, failure.getMessage()), failure);
  }
}
