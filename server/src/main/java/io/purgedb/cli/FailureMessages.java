package io.purgedb.cli;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpTimeoutException;
import java.nio.channels.UnresolvedAddressException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/** Describes the failures of files and connections by their cause, without Java's class names. */
final class FailureMessages {
  private FailureMessages() {}

  static String describeFailure(IOException failure) {
    return switch (failure) {
      case NoSuchFileException missing -> missing.getFile() + ": no such file or directory";
      case AccessDeniedException denied -> denied.getFile() + ": permission denied";
      case NotDirectoryException file -> file.getFile() + ": not a directory";
      case FileAlreadyExistsException existing -> existing.getFile() + ": the file exists";
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }

  static String describeRequestFailure(URI baseUri, IOException failure) {
    List<Throwable> causes =
        Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause).toList();
    String detail = causes.getLast().getMessage();
    if (hasCause(causes, CertificateExpiredException.class)) {
      return "its certificate has expired (" + detail + ")";
    }
    if (hasCause(causes, CertificateNotYetValidException.class)) {
      return "its certificate is not valid yet (" + detail + ")";
    }
    if (hasCause(causes, CertPathBuilderException.class)
        || hasCause(causes, CertPathValidatorException.class)) {
      return "its certificate is not signed by a trusted authority; set --ca-file or PURGEDB_CA_FILE";
    }
    if (hasCause(causes, CertificateException.class)) {
      return "its certificate is not valid for " + baseUri.getHost() + " (" + detail + ")";
    }
    if (hasCause(causes, SSLException.class)) {
      return "the TLS connection failed (" + detail + "); if the port has no TLS, use http://";
    }
    if (hasCause(causes, UnresolvedAddressException.class)) {
      return "the host name does not resolve";
    }
    if (hasCause(causes, HttpTimeoutException.class)) {
      return "the request timed out";
    }
    if (hasCause(causes, ConnectException.class)) {
      return "cannot connect; check --url and that the node runs";
    }
    return "the connection ended without an HTTP response"
        + (baseUri.getScheme().equals("http") ? "; if the port has TLS, use https://" : "");
  }

  private static boolean hasCause(List<Throwable> causes, Class<? extends Throwable> type) {
    return causes.stream().anyMatch(type::isInstance);
  }
}
