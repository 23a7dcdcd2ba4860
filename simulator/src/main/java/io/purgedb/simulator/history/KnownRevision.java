package io.purgedb.simulator.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A revision that a client tried to store, with the times from which promises apply to it. */
public final class KnownRevision {
  public final Revision revision;
  public final @Nullable KnownRevision parent;
  public final int epoch;
  public final Content content;

  /** The first request that could store it. */
  public final EditRequest request;

  public final List<KnownRevision> children = new ArrayList<>();

  /** Whether any write of it got 201. */
  boolean isAcknowledged;

  /** When a write of it was saved, or a document read returned it. */
  public long savedTime = History.NEVER;

  /** The start of the latest document read that returned it, or 0. */
  public long lastReadTime;

  /** When a descendant was saved. */
  public long supersededTime = History.NEVER;

  /** When a purge of it was saved. */
  public long purgedTime = History.NEVER;

  /** When a purge that removed a descendant was saved. */
  public long descendantPurgedTime = History.NEVER;

  KnownRevision(
      Revision revision,
      @Nullable KnownRevision parent,
      int epoch,
      Content content,
      EditRequest request) {
    this.revision = revision;
    this.parent = parent;
    this.epoch = epoch;
    this.content = content;
    this.request = request;
    if (parent != null) {
      parent.children.add(this);
    }
  }

  /** Returns the word that occurs in this body only: the value of its first member. */
  public static String getMarker(Content content) {
    return new String(content.body(), UTF_8).split("\"", 5)[3];
  }

  /** Returns whether it came with {@code new_edits=false}. */
  public boolean isExternal() {
    return request.edit instanceof Edit.Replicate;
  }

  /** Returns this revision and all its ancestors, newest first. */
  public List<KnownRevision> getPath() {
    List<KnownRevision> path = new ArrayList<>();
    for (KnownRevision next = this; next != null; next = next.parent) {
      path.add(next);
    }
    return path;
  }

  /** Returns whether {@code other} is this revision or one of its ancestors. */
  public boolean descendsFrom(KnownRevision other) {
    KnownRevision next = this;
    while (next != null && next.revision.generation() > other.revision.generation()) {
      next = next.parent;
    }
    return next == other;
  }

  @Override
  public String toString() {
    return "%s (epoch %d, from %s)".formatted(revision, epoch, request);
  }
}
