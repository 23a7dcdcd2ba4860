package io.purgedb.cluster;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import java.util.List;

/**
 * The optional parts of the definition of a text index.
 *
 * @param foldsAccents whether words match regardless of their accents
 * @param valueFields the fields whose whole values the index stores
 */
public record TextIndexOptions(
    boolean foldsAccents, List<ValueField> valueFields, LanguageOptions language) {
  public static final TextIndexOptions NONE = new TextIndexOptions(false, List.of());

  /** A dotted {@code path} to numbers, or else to strings. */
  public record ValueField(String path, boolean isNumber) {}

  public TextIndexOptions(boolean foldsAccents, List<ValueField> valueFields) {
    this(foldsAccents, valueFields, LanguageOptions.NONE);
  }

  public boolean hasLanguageOptions() {
    return !language.equals(LanguageOptions.NONE);
  }

  public TextIndexOptions withLanguage(LanguageOptions newLanguage) {
    return new TextIndexOptions(foldsAccents, valueFields, newLanguage);
  }

  /** Writes all but {@link #language}. */
  void writeTo(ByteBuf buffer) {
    Encoding.writeList(
        buffer.writeBoolean(foldsAccents),
        valueFields,
        (output, field) -> {
          Encoding.writeString(output, field.path());
          output.writeBoolean(field.isNumber());
        });
  }

  static TextIndexOptions readFrom(ByteBuf buffer) {
    return new TextIndexOptions(
        buffer.readBoolean(),
        List.copyOf(
            Encoding.readList(
                buffer, input -> new ValueField(Encoding.readString(input), input.readBoolean()))));
  }
}
