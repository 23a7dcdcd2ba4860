package io.purgedb.erasure;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** The stored state of the {@link BatchJob} of one database. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "name")
sealed interface BatchState {
  /** No rule of the database is undecided. */
  record Idle() implements BatchState {}

  /** The rules of these orders may be blocked on some shards. */
  record Preparing(List<String> orderIds) implements BatchState {}

  /** The decisions are final, and some shards may lack them. */
  record Applying(List<Decision> decisions) implements BatchState {}
}
