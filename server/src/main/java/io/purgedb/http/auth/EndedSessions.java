package io.purgedb.http.auth;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.purgedb.model.DatabaseException;
import java.time.Instant;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** One bucket of the sessions that logouts have ended, while their cookies may be unexpired. */
@JsonIgnoreProperties(ignoreUnknown = true)
record EndedSessions(SortedMap<Long, Long> expirySecondsById) {
  static final EndedSessions NONE = new EndedSessions(new TreeMap<>());

  /** The previous and the new value together must fit into one metadata command. */
  static final int MAX_ENTRY_COUNT = 900;

  static EndedSessions parseJson(@Nullable String json) {
    return json == null ? NONE : JsonMapper.shared().readValue(json, EndedSessions.class);
  }

  String formatJson() {
    return JsonMapper.shared().writeValueAsString(this);
  }

  boolean containsSession(long sessionId) {
    return expirySecondsById.containsKey(sessionId);
  }

  EndedSessions mergeSessions(EndedSessions other) {
    SortedMap<Long, Long> entries = new TreeMap<>(expirySecondsById);
    entries.putAll(other.expirySecondsById);
    return new EndedSessions(entries);
  }

  /** Keeps the entry for two cookie lifetimes, which covers the offsets of the nodes' clocks. */
  EndedSessions addSession(long sessionId, Instant now) {
    SortedMap<Long, Long> entries = new TreeMap<>(expirySecondsById);
    entries.values().removeIf(expirySeconds -> expirySeconds <= now.getEpochSecond());
    entries.put(sessionId, now.plus(SessionCookies.LIFETIME.multipliedBy(2)).getEpochSecond());
    if (entries.size() > MAX_ENTRY_COUNT) {
      throw DatabaseException.createUnavailable("The account has too many recent logouts.");
    }
    return new EndedSessions(entries);
  }
}
