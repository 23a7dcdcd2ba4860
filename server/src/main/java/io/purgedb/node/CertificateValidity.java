package io.purgedb.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the validity periods of a node's certificates. */
final class CertificateValidity {
  private static final Logger LOGGER = LoggerFactory.getLogger(CertificateValidity.class);
  private static final Duration WARNING_PERIOD = Duration.ofDays(30);

  /** A file may also hold a key, which {@link CertificateFactory} refuses. */
  private static final Pattern PEM_CERTIFICATE =
      Pattern.compile("-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----");

  private CertificateValidity() {}

  /**
   * Returns the earliest expiry in each certificate file, by the name of its setting. Logs each
   * certificate that is invalid now or expires soon.
   */
  static Map<String, Instant> readExpiryTimes(SecurityConfig security, Path baseDirectory)
      throws IOException {
    Map<String, String> fileNames = new TreeMap<>();
    if (security.httpTls().hasFiles()) {
      fileNames.put("http_tls.certificate_file", security.httpTls().certificateFile());
    }
    if (security.clusterTls().hasFiles()) {
      fileNames.put("cluster_tls.certificate_file", security.clusterTls().certificateFile());
      fileNames.put("cluster_tls.ca_file", security.clusterTls().caFile());
    }
    Map<String, Instant> expiryTimes = new TreeMap<>();
    for (Map.Entry<String, String> entry : fileNames.entrySet()) {
      for (X509Certificate certificate :
          readCertificates(baseDirectory.resolve(entry.getValue()))) {
        logValidity(entry.getKey(), certificate);
        expiryTimes.merge(
            entry.getKey(),
            certificate.getNotAfter().toInstant(),
            (first, second) -> first.isBefore(second) ? first : second);
      }
    }
    return expiryTimes;
  }

  /** Throws {@link ConfigException} unless the HTTP listener's own certificate is valid now. */
  static void checkHttpCertificate(SecurityConfig security, Path baseDirectory) throws IOException {
    if (!security.httpTls().hasFiles()) {
      return;
    }
    try {
      readCertificates(baseDirectory.resolve(security.httpTls().certificateFile()))
          .getFirst()
          .checkValidity();
    } catch (CertificateException failure) {
      throw new ConfigException(
          "security.http_tls.certificate_file is not valid now: " + failure.getMessage());
    }
  }

  private static List<X509Certificate> readCertificates(Path file) throws IOException {
    List<X509Certificate> certificates = new ArrayList<>();
    Matcher matcher = PEM_CERTIFICATE.matcher(Files.readString(file, ISO_8859_1));
    try {
      while (matcher.find()) {
        InputStream encoded = new ByteArrayInputStream(matcher.group().getBytes(ISO_8859_1));
        certificates.add(
            (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(encoded));
      }
    } catch (CertificateException failure) {
      throw new ConfigException(file + " has an invalid certificate: " + failure.getMessage());
    }
    return certificates;
  }

  private static void logValidity(String setting, X509Certificate certificate) {
    Instant now = Instant.now();
    Instant notBefore = certificate.getNotBefore().toInstant();
    Instant notAfter = certificate.getNotAfter().toInstant();
    String subject = certificate.getSubjectX500Principal().getName();
    if (now.isAfter(notAfter)) {
      LOGGER.error("The certificate {} in security.{} expired at {}", subject, setting, notAfter);
    } else if (now.isBefore(notBefore)) {
      LOGGER.error(
          "The certificate {} in security.{} is not valid before {}", subject, setting, notBefore);
    } else if (now.plus(WARNING_PERIOD).isAfter(notAfter)) {
      LOGGER.warn("The certificate {} in security.{} expires at {}", subject, setting, notAfter);
    }
  }
}
