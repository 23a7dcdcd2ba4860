package io.purgedb.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Mutation;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.rule.RuleSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class LaterOrderFilterTest {
  private static final byte[] HASH_KEY = new byte[16];
  private static final byte[] ID = "chart".getBytes(UTF_8);
  private static final DocumentKey KEY = DocumentKey.compute(HASH_KEY, ID);

  @Test
  void interruptedFramesOfAMatchOmitNoLaterStateOfItsDocument() throws Exception {
    List<TransferFrame> interrupted = createFrames("p1").subList(0, 2);
    List<TransferFrame> corrected = createFrames("p2");
    List<TransferFrame> frames = Stream.of(interrupted, corrected).flatMap(List::stream).toList();
    Rule rule =
        new Rule(
            new RuleId(1, 1),
            RulePhase.ENFORCED,
            new RuleSelector.Plain("{\"patient\":\"p1\"}".getBytes(UTF_8)));
    List<TransferFrame> accepted = new ArrayList<>();

    LaterOrderFilter filter =
        new LaterOrderFilter(new RuleSet(HASH_KEY, List.of(rule)), accepted::add);
    for (TransferFrame frame : frames) {
      filter.acceptFrame(frame);
    }

    assertThat(accepted).isEqualTo(corrected);
  }

  private static List<TransferFrame> createFrames(String patient) {
    byte[] body = "{\"patient\":\"%s\"}".formatted(patient).getBytes(UTF_8);
    Document state =
        new Mutation.AddLeaf(
                ID, List.of(new Revision(1, 1, 1)), 0, new Content(false, body, new byte[0]), 10)
            .applyTo(Document.createAbsent(KEY));
    return List.of(
        new TransferFrame.OwnerStart(state),
        new TransferFrame.Chunk(KEY, body),
        new TransferFrame.OwnerEnd(state));
  }
}
