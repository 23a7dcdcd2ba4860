package io.purgedb.model;

import static io.purgedb.model.Documents.encodeDocument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;

/** Properties of the states that {@link ThreeCopyModel} reaches. */
@PropertyDefaults(tries = 200, shrinking = ShrinkingMode.OFF)
class DocumentPropertiesTest {
  @Property(seed = "1")
  void quorumsKeepSavedRevisionsAndNeverReturnObsoleteOnes(@ForAll long seed) {
    ThreeCopyModel model = new ThreeCopyModel(seed);
    for (int step = 0; step < 400; step++) {
      model.runSteps(1);
      model.checkQuorums();
    }
  }

  @Property(seed = "2")
  void copiesConverge(@ForAll long seed) {
    ThreeCopyModel model = new ThreeCopyModel(seed);
    model.runSteps(300);
    List<Document> copies = model.exchangeStates(3);
    assertThat(encodeDocument(copies.get(0)))
        .isEqualTo(encodeDocument(copies.get(1)))
        .isEqualTo(encodeDocument(copies.get(2)));
    model.checkQuorums();
  }

  @Property(seed = "3")
  void mergeIsCommutativeAndIdempotent(@ForAll long seed) {
    forEachStatePair(
        seed,
        (first, second) -> {
          Document merged = first.merge(second);
          assertThat(encodeDocument(merged))
              .isEqualTo(encodeDocument(second.merge(first)))
              .isEqualTo(encodeDocument(merged.merge(first)))
              .isEqualTo(encodeDocument(merged.merge(second)))
              .isEqualTo(encodeDocument(merged.merge(merged)));
        });
  }

  @Property(seed = "4")
  void digestsAreEqualExactlyWhenStatesAreEqual(@ForAll long seed) {
    forEachStatePair(
        seed,
        (first, second) ->
            assertThat(first.computeDigest() == Documents.unloadArchives(second).computeDigest())
                .isEqualTo(Arrays.equals(encodeDocument(first), encodeDocument(second))));
  }

  @Property(seed = "5", tries = 100)
  void codecPreservesStatesAndRejectsTruncatedInput(@ForAll long seed) {
    forEachStatePair(
        seed,
        (first, second) -> {
          for (Document document : List.of(first, Documents.unloadArchives(second))) {
            byte[] bytes = encodeDocument(document);
            ByteBuf buffer = Unpooled.wrappedBuffer(bytes);
            assertThat(DocumentCodec.readDocument(buffer, document.key()))
                .usingRecursiveComparison()
                .ignoringFields("cachedDigest")
                .isEqualTo(document);
            assertThat(buffer.isReadable()).isFalse();
            ByteBuf prefix = Unpooled.wrappedBuffer(bytes, 0, Math.floorMod(seed, bytes.length));
            assertThatThrownBy(() -> DocumentCodec.readDocument(prefix, document.key()))
                .isInstanceOf(IndexOutOfBoundsException.class);
          }
        });
  }

  @Property(seed = "6")
  void variableLengthNumbersRoundTrip(@ForAll long value) {
    ByteBuf buffer = Unpooled.buffer();
    Encoding.writeVarLong(buffer, value);
    assertThat(Encoding.readVarLong(buffer)).isEqualTo(value);
    assertThat(buffer.isReadable()).isFalse();
  }

  private static void forEachStatePair(long seed, BiConsumer<Document, Document> check) {
    ThreeCopyModel model = new ThreeCopyModel(seed);
    model.runSteps(200);
    List<Document> states = model.getStates();
    SplittableRandom random = new SplittableRandom(seed);
    for (int pair = 0; pair < 20; pair++) {
      int index = random.nextInt(states.size());
      int distance = random.nextInt(pair % 2 == 0 ? 8 : states.size());
      check.accept(states.get(index), states.get((index + distance) % states.size()));
    }
  }
}
