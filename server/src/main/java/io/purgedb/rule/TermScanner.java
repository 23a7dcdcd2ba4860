package io.purgedb.rule;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.Content;
import io.purgedb.selector.JsonOffsets;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.RevisionTrees;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.LongNode;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.StringNode;

/**
 * Finds the {@link Term terms} that a revision has at the paths of some hashed selectors. It builds
 * no tree, skips the members that no selector names, and hashes only the values at those paths.
 */
public final class TermScanner {
  /** The hash of a member name, and a cheaper hash of its bytes. Neither retains the name. */
  private record HashedName(long fingerprint, boolean isArrayIndex, long prefix) {}

  private record HashedValue(long fingerprint, String hash) {}

  private record Result(Content content, List<Term> terms) {}

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int NAME_CACHE_SIZE = 1024;
  private static final int VALUE_CACHE_SIZE = 4096;
  private static final int MAX_INDEXED_STRING_BYTES = 128;
  private static final int MAX_INDEXED_ELEMENT_COUNT = 32;
  private static final int MAX_INTEGER_LENGTH = 18;
  private static final int MAX_CACHED_CONTENT_BYTES = 16 << 10;

  private static final List<String> RESERVED_NAMES =
      List.of("_id", "_rev", "_deleted", "_attachments");

  private final JsonHasher hasher;
  private final LongSet namePrefixes = new LongOpenHashSet();
  private final LongSet pathHashes = new LongOpenHashSet();
  private final long fingerprintSeed;
  private final long fingerprintFactor;
  private final long idPathHash;

  /** Direct-mapped. Threads may race for a slot. */
  private @Nullable HashedName[] nameCache = new HashedName[1];

  private @Nullable HashedValue[] valueCache = new HashedValue[1];

  private boolean readsReservedMember;
  private @Nullable Result lastResult;

  TermScanner(JsonHasher hasher) {
    this.hasher = hasher;
    idPathHash = hasher.hashTopLevelPath("_id");
    fingerprintSeed = JsonHasher.decodePrefix(hasher.hashName(""));
    fingerprintFactor = JsonHasher.decodePrefix(hasher.hashName("\0")) | Long.MIN_VALUE | 1;
  }

  /** Creates a scanner that any threads may use. */
  public TermScanner(JsonHasher hasher, FieldSet fields) {
    this(hasher);
    addFields(fields);
  }

  /** Creates a scanner for {@link #visitAllTerms}, which any threads may use. */
  public static TermScanner createForAllPaths(JsonHasher hasher) {
    TermScanner scanner = new TermScanner(hasher);
    scanner.valueCache = new HashedValue[VALUE_CACHE_SIZE];
    scanner.nameCache = new HashedName[NAME_CACHE_SIZE];
    return scanner;
  }

  /** No other thread may use the scanner meanwhile. */
  public void addFields(FieldSet fields) {
    lastResult = null;
    pathHashes.addAll(fields.pathHashes());
    if (namePrefixes.addAll(fields.namePrefixes())) {
      nameCache = Arrays.copyOf(nameCache, NAME_CACHE_SIZE);
      readsReservedMember =
          RESERVED_NAMES.stream()
              .map(hasher::hashName)
              .mapToLong(JsonHasher::decodePrefix)
              .anyMatch(namePrefixes::contains);
    }
  }

  /** As {@link #visitTerms}, for a new revision, which a copy visits several times in a row. */
  public void visitCachedTerms(IncomingRevision revision, Consumer<Term> visitor) {
    Content content = revision.content();
    if (readsReservedMember || content.getSizeBytes() > MAX_CACHED_CONTENT_BYTES) {
      visitTerms(revision, visitor);
      return;
    }
    Result result = lastResult;
    if (result == null || !result.content.equals(content)) {
      List<Term> terms = new ArrayList<>(2);
      visitTerms(revision, terms::add);
      result = new Result(content, terms);
      lastResult = result;
    }
    result.terms.forEach(visitor);
  }

  /** Releases the content of the last {@link #visitCachedTerms}. */
  public void clearCache() {
    lastResult = null;
  }

  /** Also visits the terms of a member that a later one with the same name replaces. */
  public void visitTerms(IncomingRevision revision, Consumer<Term> visitor) {
    new Pass(revision.content().body(), visitor, false).visitDocument();
    if (readsReservedMember) {
      new Pass(formatReservedMembers(revision), visitor, false).visitDocument();
    }
  }

  /**
   * Visits the terms at every path but {@code _rev} and {@code _deleted}. A value that is unlikely
   * to identify a person yields {@link Term#createForOmittedValue} instead: a long string, a number
   * other than a plain integer, and any in the later elements of an array.
   */
  public void visitAllTerms(IncomingRevision revision, Consumer<Term> visitor) {
    visitor.accept(
        new Term(
            idPathHash,
            hasher.hashScalar(StringNode.valueOf(new String(revision.id(), UTF_8))).asString()));
    new Pass(revision.content().body(), visitor, true).visitDocument();
    if (revision.content().hasAttachments()) {
      new Pass(formatReservedMembers(revision), visitor, true).visitDocument();
    }
  }

  private static byte[] formatReservedMembers(IncomingRevision revision) {
    Content content = revision.content();
    Content withoutBody =
        new Content(content.isDeleted(), Content.TOMBSTONE.body(), content.attachments());
    return JsonMapper.shared()
        .writeValueAsBytes(
            RevisionTrees.createTree(revision.id(), revision.revision(), withoutBody, _ -> true));
  }

  private final class Pass {
    private final byte[] json;
    private final JsonOffsets offsets;
    private final Consumer<Term> visitor;
    private final boolean includesAllPaths;
    private @Nullable Term lastOmittedTerm;

    Pass(byte[] json, Consumer<Term> visitor, boolean includesAllPaths) {
      this.json = json;
      this.visitor = visitor;
      this.includesAllPaths = includesAllPaths;
      offsets = new JsonOffsets(json);
    }

    void visitDocument() {
      visitValue(offsets.findNextStart(0), 0, false);
    }

    /** Returns the offset after the value. */
    private int visitValue(int start, long pathHash, boolean isOmitted) {
      if (json[start] != '{' && json[start] != '[') {
        int end = offsets.findEnd(start);
        if (includesAllPaths || pathHashes.contains(pathHash)) {
          visitScalar(start, end, pathHash, isOmitted);
        }
        return end;
      }

      int end = start + 1;
      int count = 0;
      for (int next = offsets.findNextStart(end); next >= 0; next = offsets.findNextStart(end)) {
        end =
            json[start] == '{'
                ? visitMember(next, pathHash, isOmitted)
                : visitValue(next, pathHash, isOmitted || count >= MAX_INDEXED_ELEMENT_COUNT);
        count++;
      }
      while (json[end] <= ' ') {
        end++;
      }
      return end + 1;
    }

    private int visitMember(int nameStart, long pathHash, boolean isOmitted) {
      int nameEnd = offsets.findEnd(nameStart);
      int valueStart = offsets.findNextStart(nameEnd);
      HashedName name = hashName(nameStart, nameEnd);
      if (name.isArrayIndex) {
        return visitValue(valueStart, pathHash, isOmitted);
      }
      return (includesAllPaths || namePrefixes.contains(name.prefix))
          ? visitValue(valueStart, Term.extendPath(pathHash, name.prefix), isOmitted)
          : offsets.findEnd(valueStart);
    }

    private void visitScalar(int start, int end, long pathHash, boolean isOmitted) {
      if (!includesAllPaths) {
        Term.visitTerms(pathHash, hasher.hashScalar(parseScalar(start, end)), visitor);
      } else if (!isOmitted && isIndexedScalar(start, end)) {
        visitor.accept(new Term(pathHash, hashValue(start, end)));
      } else if (lastOmittedTerm == null || lastOmittedTerm.pathHash() != pathHash) {
        lastOmittedTerm = Term.createForOmittedValue(pathHash);
        visitor.accept(lastOmittedTerm);
      }
    }

    private boolean isIndexedScalar(int start, int end) {
      return switch (json[start]) {
        case '"' -> end - start - 2 <= MAX_INDEXED_STRING_BYTES;
        case 't', 'f', 'n' -> true;
        default -> isPlainInteger(start, end);
      };
    }

    private boolean isPlainInteger(int start, int end) {
      int offset = json[start] == '-' ? start + 1 : start;
      while (offset < end && json[offset] >= '0' && json[offset] <= '9') {
        offset++;
      }
      return offset == end && end - start <= MAX_INTEGER_LENGTH;
    }

    /** Types, codes and small numbers recur, so their hashes are cached. */
    private String hashValue(int start, int end) {
      long fingerprint = computeFingerprint(start, end);
      int slot = (int) fingerprint & (valueCache.length - 1);
      HashedValue value = valueCache[slot];
      if (value == null || value.fingerprint != fingerprint) {
        value =
            new HashedValue(
                fingerprint, Term.formatValue(hasher.hashScalar(parseScalar(start, end))));
        valueCache[slot] = value;
      }
      return value.hash;
    }

    /** Both the seed and the factor are secret, so no client can construct a collision. */
    private long computeFingerprint(int start, int end) {
      long fingerprint = fingerprintSeed;
      int offset = start;
      for (; offset <= end - Long.BYTES; offset += Long.BYTES) {
        fingerprint = mixWord(fingerprint, (long) LONGS.get(json, offset));
      }
      // The first bit marks the length of the rest.
      long rest = 1;
      for (; offset < end; offset++) {
        rest = rest << Byte.SIZE | Byte.toUnsignedInt(json[offset]);
      }
      return mixWord(mixWord(fingerprint, rest), 0);
    }

    private long mixWord(long fingerprint, long word) {
      long value = fingerprint ^ word;
      return (value * fingerprintFactor) ^ Math.unsignedMultiplyHigh(value, fingerprintFactor);
    }

    private HashedName hashName(int start, int end) {
      long fingerprint = computeFingerprint(start, end);
      int slot = (int) fingerprint & (nameCache.length - 1);
      HashedName name = nameCache[slot];
      if (name == null || name.fingerprint != fingerprint) {
        String hash = hasher.hashName(parseScalar(start, end).stringValue());
        boolean isArrayIndex = JsonHasher.isArrayIndex(hash);
        name =
            new HashedName(
                fingerprint, isArrayIndex, isArrayIndex ? 0 : JsonHasher.decodePrefix(hash));
        nameCache[slot] = name;
      }
      return name;
    }

    /** A parser costs more than the whole pass, so the usual values avoid it. */
    private JsonNode parseScalar(int start, int end) {
      if (json[start] == '"') {
        String text = new String(json, start + 1, end - start - 2, UTF_8);
        if (text.indexOf('\\') < 0) {
          return StringNode.valueOf(text);
        }
      }
      return switch (json[start]) {
        case 't', 'f' -> BooleanNode.valueOf(json[start] == 't');
        case 'n' -> NullNode.getInstance();
        default ->
            isPlainInteger(start, end)
                ? LongNode.valueOf(Long.parseLong(new String(json, start, end - start, UTF_8)))
                : JsonTrees.parse(Arrays.copyOfRange(json, start, end));
      };
    }
  }
}
