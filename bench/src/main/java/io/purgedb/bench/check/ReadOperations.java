package io.purgedb.bench.check;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.bench.check.Operation.Context;
import io.purgedb.bench.data.DocumentGenerator;
import io.purgedb.bench.data.DocumentId;
import io.purgedb.bench.data.KeySpace;
import io.purgedb.bench.driver.DocumentRevision;
import io.purgedb.bench.driver.DriverRequest;
import io.purgedb.bench.driver.DriverResponse;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Creates checked reads, queries, change feed requests and listings. */
public final class ReadOperations {
  private static final int QUERY_LIMIT = 10;
  private static final int CHANGES_LIMIT = 100;
  private static final ThreadLocal<ByteBuf> EXPECTED_BODY =
      ThreadLocal.withInitial(Unpooled::buffer);

  private final ExpectedState state;
  private final KeySpace keySpace;
  private final DocumentGenerator generator;

  public ReadOperations(ExpectedState state, KeySpace keySpace, DocumentGenerator generator) {
    this.state = state;
    this.keySpace = keySpace;
    this.generator = generator;
  }

  public Operation createRead(DocumentId id) {
    int minGeneration = state.getMinGeneration(id);
    return new Operation(
        OperationKind.READ,
        new DriverRequest.Read(id),
        (response, context) -> {
          if (response instanceof DriverResponse.Found found) {
            report(context, id, state.checkPresent(id, found.revision(), minGeneration, true));
            report(context, id, checkBody(id, found));
          } else if (response instanceof DriverResponse.Missing) {
            report(context, id, state.checkAbsent(id, minGeneration));
          }
        });
  }

  /** Queries the unique term of {@code id}, which must find that document exactly if it exists. */
  public Operation createUniqueQuery(DocumentId id) {
    int minGeneration = state.getMinGeneration(id);
    return new Operation(
        OperationKind.QUERY,
        new DriverRequest.Query(List.of(keySpace.formatUniqueTerm(id)), QUERY_LIMIT, id.slot()),
        (response, context) -> {
          if (!(response instanceof DriverResponse.Hits hits)) {
            return;
          }
          if (hits.returnedCount() == 0 && hits.totalCount() == 0) {
            report(context, id, state.checkAbsent(id, minGeneration));
          } else if (hits.totalCount() == 1
              && hits.returnedCount() == 1
              && hits.rows().size() == 1
              && hits.rows().getFirst().id().equals(id)) {
            DocumentRevision hit = hits.rows().getFirst();
            report(context, id, state.checkPresent(id, hit.revision(), minGeneration, false));
          } else {
            report(context, id, "the query for its unique term returned " + hits);
          }
        });
  }

  /** Queries the conjunction of {@code terms}; every hit must be current and contain them. */
  public Operation createQuery(OperationKind kind, List<String> terms) {
    int slot = ThreadLocalRandom.current().nextInt(Math.max(1, state.getSlotCount()));
    int sentMillis = state.getNowMillis();
    return new Operation(
        kind,
        new DriverRequest.Query(terms, QUERY_LIMIT, slot),
        (response, context) -> {
          if (response instanceof DriverResponse.Hits hits) {
            checkHits(context, terms, hits, sentMillis);
          }
        });
  }

  /**
   * Queries a term of revision {@code generation} of {@code id}. While that revision is current, an
   * answer with fewer hits than the limit must include it.
   */
  public Operation createPhraseQuery(String term, DocumentId id, int generation) {
    int sentMillis = state.getNowMillis();
    return new Operation(
        OperationKind.PHRASE,
        new DriverRequest.Query(List.of(term), QUERY_LIMIT, id.slot()),
        (response, context) -> {
          if (!(response instanceof DriverResponse.Hits hits)) {
            return;
          }
          checkHits(context, List.of(term), hits, sentMillis);
          if (hits.returnedCount() < QUERY_LIMIT
              && hits.rows().stream().noneMatch(hit -> hit.id().equals(id))
              && state.isUnchanged(id, generation)) {
            report(context, id, "generation " + generation + " is not a hit of its term " + term);
          }
        });
  }

  private void checkHits(
      Context context, List<String> terms, DriverResponse.Hits hits, int sentMillis) {
    if (hits.returnedCount() != Math.min(hits.totalCount(), QUERY_LIMIT)
        || hits.rows().stream().map(DocumentRevision::id).distinct().count()
            != hits.rows().size()) {
      context.reportWrongAnswer("duplicate hits or wrong count for " + terms + ": " + hits);
    }
    checkRows(context, hits.rows(), sentMillis);
    for (DocumentRevision hit : hits.rows()) {
      Tokens tokens = new Tokens(generator.formatBody(hit.id(), hit.revision().generation()));
      for (String term : terms) {
        if (!tokens.containsPhrase(term)) {
          report(context, hit.id(), "hit " + hit.revision() + " lacks the term " + term);
        }
      }
    }
  }

  /** Reads one page of the change feed and passes the next cursor to {@code cursorConsumer}. */
  public Operation createChangesRead(@Nullable String cursor, Consumer<String> cursorConsumer) {
    int sentMillis = state.getNowMillis();
    return new Operation(
        OperationKind.CHANGES,
        new DriverRequest.ReadChanges(cursor, CHANGES_LIMIT),
        (response, context) -> {
          if (response instanceof DriverResponse.Changes changes) {
            checkRows(context, changes.rows(), sentMillis);
            cursorConsumer.accept(changes.cursor());
          }
        });
  }

  /** Lists a range of slots and adopts its documents as the expected state. */
  public Operation createScan(int startSlot, int endSlot) {
    return new Operation(
        OperationKind.LIST,
        new DriverRequest.ListRange(startSlot, endSlot),
        (response, context) -> {
          if (response instanceof DriverResponse.Rows listing) {
            listing.rows().forEach(row -> report(context, row.id(), state.adoptDocument(row)));
          }
        });
  }

  /** Lists a range of slots, which must hold exactly the expected documents. Writes have ended. */
  public Operation createListing(int startSlot, int endSlot) {
    return new Operation(
        OperationKind.LIST,
        new DriverRequest.ListRange(startSlot, endSlot),
        (response, context) -> {
          if (!(response instanceof DriverResponse.Rows listing)) {
            return;
          }
          checkRows(context, listing.rows(), Integer.MAX_VALUE);
          BitSet listedSlots = new BitSet();
          int previousSlot = startSlot - 1;
          for (DocumentRevision row : listing.rows()) {
            if (row.id().slot() <= previousSlot || row.id().slot() >= endSlot) {
              report(context, row.id(), "listed twice, out of order or out of range");
            } else {
              previousSlot = row.id().slot();
              listedSlots.set(previousSlot - startSlot);
            }
          }
          for (int slot = startSlot; slot < endSlot; slot++) {
            if (!listedSlots.get(slot - startSlot)) {
              DocumentId id = state.getCurrentId(slot);
              report(context, id, state.checkAbsent(id, state.getMinGeneration(id)));
            }
          }
        });
  }

  private void checkRows(Context context, List<DocumentRevision> rows, int sentMillis) {
    for (DocumentRevision row : rows) {
      int minGeneration = state.getMinGeneration(row.id(), sentMillis);
      report(context, row.id(), state.checkPresent(row.id(), row.revision(), minGeneration, false));
    }
  }

  private @Nullable String checkBody(DocumentId id, DriverResponse.Found found) {
    ByteBuf expected = EXPECTED_BODY.get().clear();
    generator.writeBody(expected, id, found.revision().generation());
    return expected.nioBuffer().equals(found.body().nioBuffer())
            || isSameJson(expected, found.body())
        ? null
        : "the body of revision " + found.revision() + " differs from the one written";
  }

  /** A server may reorder members and change white space or escapes. */
  private static boolean isSameJson(ByteBuf expected, ByteBuf actual) {
    try {
      JsonNode actualJson = JsonMapper.shared().readTree(ByteBufUtil.getBytes(actual));
      return JsonMapper.shared().readTree(ByteBufUtil.getBytes(expected)).equals(actualJson);
    } catch (JacksonException _) {
      return false;
    }
  }

  void report(Context context, DocumentId id, @Nullable String violation) {
    if (violation != null) {
      context.reportWrongAnswer(keySpace.formatId(id) + ": " + violation);
    }
  }
}
