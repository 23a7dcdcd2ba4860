package io.purgedb.standby;

import io.purgedb.admin.AdminJson;
import io.purgedb.transport.Codec;

/** A remote procedure of the {@link PeerProtocol}. */
record PeerMethod<Q, R>(int id, Codec<Q> requestCodec, Codec<R> responseCodec) {
  static <Q, R> PeerMethod<Q, R> createForJson(
      int id, Class<Q> requestType, Class<R> responseType) {
    return new PeerMethod<>(
        id, AdminJson.createCodec(requestType), AdminJson.createCodec(responseType));
  }
}
