package io.purgedb.coordinator.proof;

import java.security.GeneralSecurityException;
import javax.crypto.KDF;
import javax.crypto.spec.HKDFParameterSpec;

/** HKDF of RFC 5869, with SHA-256 and no salt. */
final class Hkdf {
  private Hkdf() {}

  static byte[] deriveKey(byte[] secret, byte[] info, int sizeBytes) {
    try {
      return KDF.getInstance("HKDF-SHA256")
          .deriveData(HKDFParameterSpec.ofExtract().addIKM(secret).thenExpand(info, sizeBytes));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("HKDF-SHA256 is unavailable", exception);
    }
  }
}
