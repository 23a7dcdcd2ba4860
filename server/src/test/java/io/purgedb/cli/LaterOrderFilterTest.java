package io.purgedb.cli;

import static io.purgedb.http.backup.BackupProtocol.encodeBody;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cli.BackupFile.Frame;
import io.purgedb.cli.BackupFile.FrameType;
import io.purgedb.http.backup.BackupProtocol;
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
    List<Frame> interrupted = createFrames("p1").subList(0, 2);
    List<Frame> corrected = createFrames("p2");
    List<Frame> frames = Stream.of(interrupted, corrected).flatMap(List::stream).toList();
    Rule rule =
        new Rule(
            new RuleId(1, 1),
            RulePhase.ENFORCED,
            new RuleSelector.Plain("{\"patient\":\"p1\"}".getBytes(UTF_8)));
    List<Frame> accepted = new ArrayList<>();

    new LaterOrderFilter(new RuleSet(HASH_KEY, List.of(rule)))
        .filterPart(
            new BackupUploader.Part(
                1,
                consumer -> {
                  for (Frame frame : frames) {
                    consumer.acceptFrame(frame);
                  }
                }))
        .frames()
        .readFrames(accepted::add);

    assertThat(accepted).isEqualTo(corrected);
  }

  private static List<Frame> createFrames(String patient) {
    byte[] body = "{\"patient\":\"%s\"}".formatted(patient).getBytes(UTF_8);
    Document state =
        new Mutation.AddLeaf(
                ID, List.of(new Revision(1, 1, 1)), 0, new Content(false, body, new byte[0]), 10)
            .applyTo(Document.createAbsent(KEY));
    byte[] owner = encodeBody(BackupProtocol.DOCUMENT, state);
    return List.of(
        new Frame(FrameType.OWNER_START, owner),
        new Frame(
            FrameType.CHUNK, encodeBody(BackupProtocol.CHUNK, new BackupProtocol.Chunk(KEY, body))),
        new Frame(FrameType.OWNER_END, owner));
  }
}
