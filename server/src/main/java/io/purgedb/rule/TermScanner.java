package io.purgedb.rule;

import io.purgedb.model.Content;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.RevisionTrees;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.databind.JsonNode;

/**
 * Finds the {@link Term terms} that a revision has at the paths of some hashed selectors. It builds
 * no tree, skips the members that no selector names, and hashes only the values at those paths.
 */
final class TermScanner {
  private static final List<String> RESERVED_NAMES =
      List.of("_id", "_rev", "_deleted", "_attachments");

  private final JsonHasher hasher;
  private final LongSet namePrefixes = new LongOpenHashSet();
  private final LongSet pathHashes = new LongOpenHashSet();
  private boolean readsReservedMember;

  TermScanner(JsonHasher hasher) {
    this.hasher = hasher;
  }

  /** Adds the paths of {@code terms}, which are those of the hashed {@code selector}. */
  void addPaths(JsonNode selector, Set<Term> terms) {
    addNames(selector);
    terms.forEach(term -> pathHashes.add(term.pathHash()));
    readsReservedMember = RESERVED_NAMES.stream().map(hasher::hashName).anyMatch(this::isNamed);
  }

  private void addNames(JsonNode node) {
    for (String path : node.propertyNames()) {
      for (String name : path.split("\\.", -1)) {
        if (!name.startsWith("$") && !JsonHasher.isArrayIndex(name)) {
          namePrefixes.add(JsonHasher.decodePrefix(name));
        }
      }
    }
    node.forEach(this::addNames);
  }

  /** Also visits the terms of a member that a later one with the same name replaces. */
  void visitTerms(IncomingRevision revision, Consumer<Term> visitor) {
    Content content = revision.content();
    visitDocument(JsonTrees.createParser(content.body()), visitor);
    if (readsReservedMember) {
      Content withoutBody =
          new Content(content.isDeleted(), Content.TOMBSTONE.body(), content.attachments());
      visitDocument(
          RevisionTrees.createTree(revision.id(), revision.revision(), withoutBody, _ -> true)
              .traverse(ObjectReadContext.empty()),
          visitor);
    }
  }

  private void visitDocument(JsonParser parser, Consumer<Term> visitor) {
    try (parser) {
      parser.nextToken();
      visitValue(parser, 0, visitor);
    }
  }

  private void visitValue(JsonParser parser, long pathHash, Consumer<Term> visitor) {
    if (parser.currentToken() == JsonToken.START_OBJECT) {
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        String hashedName = hasher.hashName(name);
        parser.nextToken();
        if (isNamed(hashedName)) {
          visitValue(parser, Term.extendPath(pathHash, hashedName), visitor);
        } else {
          parser.skipChildren();
        }
      }
    } else if (parser.currentToken() == JsonToken.START_ARRAY) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        visitValue(parser, pathHash, visitor);
      }
    } else if (pathHashes.contains(pathHash)) {
      Term.visitTerms(pathHash, hasher.hashScalar(JsonTrees.readValue(parser)), visitor);
    }
  }

  private boolean isNamed(String hashedName) {
    return JsonHasher.isArrayIndex(hashedName)
        || namePrefixes.contains(JsonHasher.decodePrefix(hashedName));
  }
}
