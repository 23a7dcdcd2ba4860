package io.purgedb.http.auth;

import io.purgedb.users.Account;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/** One HTTP connection, with the credentials that were last verified on it. Thread-safe. */
public final class Client {
  /** A successful Basic authentication. */
  record Login(String forwardedFor, CredentialDigest headerDigest, Account account) {}

  final InetAddress address;
  volatile @Nullable Login login;

  public Client(InetAddress address) {
    this.address = address;
  }

  public InetAddress getAddress() {
    return address;
  }
}
