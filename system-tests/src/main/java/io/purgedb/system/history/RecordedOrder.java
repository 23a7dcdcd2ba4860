package io.purgedb.system.history;

import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedExchange.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One erasure order with its receipts and releases, as docs/reference/erasure.md specifies them.
 * Methods named {@code may...} answer true when the history cannot exclude the possibility.
 */
public final class RecordedOrder {
  public static final Pattern ID_PATTERN = Pattern.compile("[0-9a-f]{28}");

  private final RecordedExchange submission;
  private final @Nullable String id;
  private final List<RecordedExchange> receipts;
  private final List<RecordedExchange> releases;
  private final Optional<RecordedExchange> savedReceipt;

  private RecordedOrder(
      RecordedExchange submission, @Nullable String id, List<RecordedExchange> requests) {
    this.submission = submission;
    this.id = id;
    receipts = requests.stream().filter(request -> request.status() == 200).toList();
    releases = requests.stream().filter(request -> request.kind() == Kind.ORDER_RELEASE).toList();
    savedReceipt = findReceipt("saved", "erased");
  }

  /** An order whose response was lost gets its id from a list, by its unique reference. */
  static List<RecordedOrder> collectOrders(List<RecordedExchange> exchanges) {
    List<RecordedExchange> submissions = new ArrayList<>();
    Map<String, List<RecordedExchange>> requestsById = new HashMap<>();
    Map<JsonNode, String> idByReference = new HashMap<>();
    for (RecordedExchange exchange : exchanges) {
      switch (exchange.kind()) {
        case ERASURE_ORDER, SELECTOR_ORDER -> submissions.add(exchange);
        case RECEIPT, ORDER_RELEASE ->
            requestsById
                .computeIfAbsent(
                    exchange.path().replaceAll(".*/_erasures/|/release$", ""),
                    _ -> new ArrayList<>())
                .add(exchange);
        case ORDER_LIST ->
            exchange
                .response()
                .path("erasures")
                .forEach(
                    receipt ->
                        idByReference.put(
                            receipt.required("reference"), receipt.required("id").stringValue()));
        default -> {}
      }
    }
    List<RecordedOrder> orders = new ArrayList<>();
    for (RecordedExchange submission : submissions) {
      String id =
          submission.status() == 202
              ? submission.response().required("id").stringValue()
              : idByReference.get(submission.request().path("reference"));
      orders.add(new RecordedOrder(submission, id, requestsById.getOrDefault(id, List.of())));
    }
    return orders;
  }

  public static String parseState(RecordedExchange receipt) {
    return receipt.response().path("state").asString();
  }

  public RecordedExchange getSubmission() {
    return submission;
  }

  /** Returns null unless a response has shown that the order exists. */
  public @Nullable String getId() {
    return id;
  }

  /** Returns the selected value of the member {@code subject}, or null for an order by ids. */
  public @Nullable String getSubject() {
    return submission.request().at("/selector/subject").stringValue(null);
  }

  /** Includes the responses to releases, in the order of their sending. */
  public List<RecordedExchange> getReceipts() {
    return receipts;
  }

  public List<RecordedExchange> getReleases() {
    return releases;
  }

  /** Returns the first receipt that has one of {@code states}. */
  public Optional<RecordedExchange> findReceipt(String... states) {
    Set<String> stateSet = Set.of(states);
    return receipts.stream().filter(receipt -> stateSet.contains(parseState(receipt))).findFirst();
  }

  /** Returns the first receipt with the state {@code saved} or {@code erased}. */
  public Optional<RecordedExchange> findSavedReceipt() {
    return savedReceipt;
  }

  /** An order that fails early gets 400, and has no receipt. */
  public boolean isFailed() {
    return submission.status() == 400 || findReceipt("failed").isPresent();
  }

  /** Returns false if the order was refused or has failed. */
  public boolean mayTakeEffect() {
    return submission.getOutcome() != Outcome.REFUSED && !isFailed();
  }

  public boolean matchesEdit(RecordedEdit edit) {
    return edit.subject() != null && edit.subject().equals(getSubject());
  }

  public boolean isSavedBefore(RecordedExchange other) {
    return savedReceipt.isPresent() && savedReceipt.get().precedes(other);
  }

  /** Returns whether a release was acknowledged before {@code other} started. */
  public boolean isReleasedBefore(RecordedExchange other) {
    return isSubmittedAsStanding()
        ? releases.stream().anyMatch(release -> release.status() == 200 && release.precedes(other))
        : isSavedBefore(other);
  }

  /** Returns whether a release may have taken effect before {@code other} ended. */
  public boolean mayBeReleasedBefore(RecordedExchange other) {
    return isSubmittedAsStanding()
        ? releases.stream()
            .anyMatch(
                release -> release.getOutcome() != Outcome.REFUSED && !other.precedes(release))
        : !other.precedes(submission);
  }

  /** Returns whether the order certainly stands from the start to the end of {@code other}. */
  public boolean isStandingDuring(RecordedExchange other) {
    return isSavedBefore(other) && !mayBeReleasedBefore(other);
  }

  public boolean isSubmittedAsStanding() {
    return submission.request().path("standing").asBoolean(true);
  }

  @Override
  public String toString() {
    return "order %s (%s)".formatted(id, submission);
  }
}
