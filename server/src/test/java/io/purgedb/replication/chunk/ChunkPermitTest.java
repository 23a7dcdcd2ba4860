package io.purgedb.replication.chunk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.raft.Codecs;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditCodec;
import io.purgedb.model.EditRules;
import io.purgedb.model.Mutation;
import io.purgedb.model.Verdict;
import org.junit.jupiter.api.Test;

final class ChunkPermitTest {
  @Test
  void permitHoldsAWriteInTheEncodingOfFeatureLevel6() {
    assertThat(encodeWrite(createWrite(true))).isNotEqualTo(encodeWrite(createWrite(false)));

    ChunkPermit permit = ChunkPermit.createForWrite(createWrite(true), null);

    assertThat(encodeWrite(permit.write)).isEqualTo(encodeWrite(createWrite(false)));
  }

  private static Mutation.AddLeaf createWrite(boolean hasLevel7) {
    byte[] id = "record".getBytes(UTF_8);
    Edit edit = new Edit.Update(id, null, new Content(false, "{}".getBytes(UTF_8), new byte[0]));
    Verdict verdict =
        EditRules.evaluate(
            Document.createAbsent(DocumentKey.compute(new byte[16], id)), edit, 10, hasLevel7);
    return (Mutation.AddLeaf) ((Verdict.Admitted) verdict).mutation();
  }

  private static byte[] encodeWrite(Mutation write) {
    return Codecs.encode(EditCodec::writeMutation, write);
  }
}
