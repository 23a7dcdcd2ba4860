package io.purgedb.coordinator.design;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.TextIndexOptions;
import io.purgedb.model.FeatureLevels;
import java.util.List;
import org.junit.jupiter.api.Test;

class DesignDocumentsTest {
  @Test
  void readsDefinitionsBesideALongNumberAndALongName() {
    String body =
        "{\"%s\":%s,\"nouveau\":{\"text\":{\"fields\":[%%s]}}}"
            .formatted("n".repeat(60_000), "1".repeat(2000));

    assertThatNoException()
        .isThrownBy(() -> DesignDocuments.validate(body.formatted("\"*\"").getBytes(UTF_8)));
    assertThatThrownBy(() -> DesignDocuments.validate(body.formatted("").getBytes(UTF_8)))
        .hasMessageContaining("The index `text`");
  }

  @Test
  void appliesLanguageOptionsOnlyFromLevel7() {
    String body =
        """
        {"nouveau":{"text":{"fields":["*"],"default_analyzer":"english","synonyms":["a, b"]}}}""";
    List<IndexDefinition> definitions = DesignDocuments.validate(body.getBytes(UTF_8));
    ClusterMetadata level6 =
        new InMemoryMetadataService(
                InMemoryMetadataService.createNodes(1, 0), FeatureLevels.LEVEL_6)
            .getCurrent();

    assertThatThrownBy(() -> DesignDocuments.checkLevel(definitions, level6))
        .hasMessageContaining("feature level 7");
    assertThat(DesignDocuments.restrictToLevel(definitions, level6))
        .extracting(IndexDefinition::textOptions)
        .containsExactly(TextIndexOptions.NONE);
    assertThat(
            DesignDocuments.restrictToLevel(
                definitions, new InMemoryMetadataService(1).getCurrent()))
        .isEqualTo(definitions);
  }
}
