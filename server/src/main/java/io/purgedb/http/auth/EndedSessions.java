package io.purgedb.http.auth;

import java.time.Instant;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * The sessions of one account that a logout has ended, while their cookies may be unexpired.
 *
 * @param watermarkId every session up to this id has ended, which bounds the number of entries
 */
record EndedSessions(long watermarkId, SortedMap<Long, Long> expirySecondsById) {
  static final EndedSessions NONE = new EndedSessions(0, new TreeMap<>());

  private static final int MAX_ENTRY_COUNT = 1000;

  static EndedSessions parseJson(@Nullable String json) {
    return json == null ? NONE : JsonMapper.shared().readValue(json, EndedSessions.class);
  }

  String formatJson() {
    return JsonMapper.shared().writeValueAsString(this);
  }

  boolean containsSession(long sessionId) {
    return sessionId <= watermarkId || expirySecondsById.containsKey(sessionId);
  }

  EndedSessions mergeSessions(EndedSessions other) {
    SortedMap<Long, Long> entries = new TreeMap<>(expirySecondsById);
    entries.putAll(other.expirySecondsById);
    return new EndedSessions(Math.max(watermarkId, other.watermarkId), entries);
  }

  /** Keeps the entry for two cookie lifetimes, which covers the offsets of the nodes' clocks. */
  EndedSessions addSession(long sessionId, Instant now) {
    SortedMap<Long, Long> entries = new TreeMap<>(expirySecondsById);
    entries.values().removeIf(expirySeconds -> expirySeconds <= now.getEpochSecond());
    entries.put(sessionId, now.plus(SessionCookies.LIFETIME.multipliedBy(2)).getEpochSecond());
    long newWatermarkId = watermarkId;
    while (entries.size() > MAX_ENTRY_COUNT) {
      newWatermarkId = Math.max(newWatermarkId, entries.pollFirstEntry().getKey());
    }
    return new EndedSessions(newWatermarkId, entries);
  }
}
