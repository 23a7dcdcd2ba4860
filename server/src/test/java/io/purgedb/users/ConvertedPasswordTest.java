package io.purgedb.users;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Archive;
import io.purgedb.model.Content;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import org.junit.jupiter.api.Test;

class ConvertedPasswordTest {
  /** Python's hashlib computed the key, by the conversion in CouchDB's documentation. */
  @Test
  void acceptsAPasswordThatWasConvertedFromTheSimpleScheme() {
    String body =
        """
        {"type":"user","name":"a","roles":[],"password_scheme":"simple+pbkdf2","pbkdf2_prf":"sha256",
         "iterations":10,"salt":"1112283cf988a34f",
         "derived_key":"ebbd57a358500ab18756ba3eb0ca91d1f8275788fc2286d50f76d82a64b17f25"}
        """;
    Content content = new Content(false, body.getBytes(UTF_8), new byte[0]);
    UserDocuments.validate("org.couchdb.user:a", UserDocuments.parseBody(content));
    Leaf leaf = new Leaf(new Revision(1, 0, 0), 0, 1, new long[0], Archive.EMPTY, content);

    PasswordHash hash = UserDocuments.parseAccount("a", leaf).orElseThrow().passwordHash();

    assertThat(hash.matches("pässword")).isTrue();
    assertThat(hash.matches("password")).isFalse();
  }
}
