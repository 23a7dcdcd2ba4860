package io.purgedb.http.erasure;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.coordinator.proof.ReceiptKeys;
import io.purgedb.coordinator.proof.ReceiptSigner;
import io.purgedb.http.Access;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import java.util.List;

/** Publishes, rotates and revokes the keys that sign receipts. */
public final class ReceiptKeyRoutes {
  record KeyList(
      String algorithm, String keyId, String publicKey, List<ReceiptKeys.FormerKey> formerKeys) {}

  private final ReceiptKeys keys;

  public ReceiptKeyRoutes(ReceiptKeys keys) {
    this.keys = keys;
  }

  public void addTo(RouteTable routes) {
    routes.add(
        HttpMethod.GET,
        "/_receipt_key",
        Access.USER,
        _ -> keys.readKeys().thenApply(ReceiptKeyRoutes::createResponse));
    routes.add(
        HttpMethod.POST,
        "/_receipt_key/rotate",
        Access.SERVER_ADMIN,
        _ -> keys.rotateKey().thenApply(ReceiptKeyRoutes::createResponse));
    routes.add(
        HttpMethod.DELETE,
        "/_receipt_key/{id}",
        Access.SERVER_ADMIN,
        request ->
            keys.revokeKey(request.getSegments().getLast())
                .thenApply(ReceiptKeyRoutes::createResponse));
  }

  private static Response createResponse(ReceiptKeys.KeySet current) {
    String publicKey = current.signer().formatPublicKey();
    return ErasureRoutes.createResponse(
        new KeyList(
            ReceiptSigner.ALGORITHM,
            ReceiptSigner.computeKeyId(publicKey),
            publicKey,
            current.formerKeys()));
  }
}
