package io.purgedb.bench.report;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Unix times in seconds. The end is exclusive. */
public record TimeRange(long startSecond, long endSecond) {
  /** An option that is a map needs a converter for its keys too. */
  public static final class NameConverter implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      return text;
    }
  }

  /** Parses {@code START-END}. */
  public static final class Converter implements ITypeConverter<TimeRange> {
    private static final Pattern RANGE = Pattern.compile("(\\d{1,12})-(\\d{1,12})");

    @Override
    public TimeRange convert(String text) {
      Matcher matcher = RANGE.matcher(text);
      if (matcher.matches()) {
        TimeRange range =
            new TimeRange(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)));
        if (range.startSecond < range.endSecond) {
          return range;
        }
      }
      throw new TypeConversionException(
          "--range " + text + " must be START-END in Unix seconds, with START before END");
    }
  }
}
