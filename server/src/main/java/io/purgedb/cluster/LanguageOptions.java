package io.purgedb.cluster;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import java.util.List;

/**
 * The options of a text index that need feature level 7.
 *
 * @param defaultAnalyzer the name of a stemming or phonetic analyzer, or else empty
 * @param fieldAnalyzers sorted by path, so a path precedes those below it
 * @param synonyms rules in Solr's format. They apply to queries, and change no stored term.
 */
public record LanguageOptions(
    String defaultAnalyzer, List<PathAnalyzer> fieldAnalyzers, List<String> synonyms) {
  public static final LanguageOptions NONE = new LanguageOptions("", List.of(), List.of());

  /** The name of the analyzer for the values at and below {@code path}. */
  public record PathAnalyzer(String path, String analyzer) {}

  LanguageOptions withoutSynonyms() {
    return new LanguageOptions(defaultAnalyzer, fieldAnalyzers, List.of());
  }

  void writeTo(ByteBuf buffer) {
    Encoding.writeString(buffer, defaultAnalyzer);
    Encoding.writeList(
        buffer,
        fieldAnalyzers,
        (output, field) -> {
          Encoding.writeString(output, field.path());
          Encoding.writeString(output, field.analyzer());
        });
    Encoding.writeList(buffer, synonyms, Encoding::writeString);
  }

  static LanguageOptions readFrom(ByteBuf buffer) {
    return new LanguageOptions(
        Encoding.readString(buffer),
        List.copyOf(
            Encoding.readList(
                buffer,
                input -> new PathAnalyzer(Encoding.readString(input), Encoding.readString(input)))),
        List.copyOf(Encoding.readList(buffer, Encoding::readString)));
  }
}
