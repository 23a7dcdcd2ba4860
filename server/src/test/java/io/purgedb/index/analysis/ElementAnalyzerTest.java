package io.purgedb.index.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.selector.Selector;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElementAnalyzerTest {
  @ParameterizedTest
  @CsvSource({"$or,512,512,1024", "$or,600,600,0", "$and,600,600,600", "$and,2000,5,5"})
  void limitsTheWordsOfTheWholeQuery(
      String operator, int firstCount, int secondCount, int expectedWordCount) {
    String selector =
        "{'%s':[{'a':{'$in':%s}},{'b':{'$in':%s}}]}"
            .replace('\'', '"')
            .formatted(
                operator,
                IntStream.range(0, firstCount).boxed().toList(),
                IntStream.range(0, secondCount).boxed().toList());

    Query query =
        new ElementAnalyzer(List.of("a.[]", "b.[]"))
            .createQuery(Selector.parseExact(selector.getBytes(UTF_8)).getCondition());

    assertThat(query == null ? 0 : query.listWords().size()).isEqualTo(expectedWordCount);
  }
}
