package io.purgedb.runtime.memory;

import io.purgedb.runtime.scheduler.WorkClass;
import java.util.Locale;

/**
 * The stages of work that reserve memory. The declaration order is a lock order: the holder of a
 * reservation may wait only for a later pool, on any node, so reservations cannot deadlock.
 */
public enum MemoryPool {
  /** Request bodies, their parsed form, and the buffers of attachment transfers. */
  REQUEST,
  /** As {@link #REQUEST}, for the purges and administration of a database's admins. */
  DATABASE_ADMIN_REQUEST,
  /** As {@link #REQUEST}, for the purges and administration of the server administrator. */
  SERVER_ADMIN_REQUEST,
  /**
   * The attachment buffers of a result with rows, the hits of a phrase, and the large JSON part of
   * an upload. Also the large results of a copy's workers, until they form a response.
   */
  TRANSFER,
  /** The positions and filters of waiting change feeds. */
  FEED_STATE,
  /** Results that a coordinator collects and renders, until the client has received them. */
  RESULT,
  /** As {@link #RESULT}, for backups, receipts and the other queries that need an admin. */
  ADMIN_RESULT,
  /** As {@link #RESULT}, for the queries of views, which may wait long for their functions. */
  VIEW_RESULT,
  /** As {@link #RESULT}, for waiting change feeds, thousands of which one write can wake. */
  FEED,
  /** The large answers of copies, while a coordinator collects them. */
  ANSWER,
  /** Batches that a copy holds while it evaluates, edits, analyzes or sends them. */
  BATCH,
  /** Large records that storage reads and decodes. */
  LOAD;

  /** Returns the value of a metric's {@code pool} label. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the share of the maximum heap. See journal/memory-budget.md. */
  int getHeapPercent(WorkClass workClass) {
    return switch (this) {
      case REQUEST ->
          switch (workClass) {
            case CONTROL -> 1;
            case READ, WRITE, QUERY, BULK -> 8;
            case BACKLOG, CATCH_UP, MAINTENANCE -> 0;
          };
      case DATABASE_ADMIN_REQUEST, SERVER_ADMIN_REQUEST ->
          switch (workClass) {
            case CONTROL -> 1;
            case WRITE -> 4;
            case QUERY -> 2;
            case READ, BULK, BACKLOG, CATCH_UP, MAINTENANCE -> 0;
          };
      case TRANSFER ->
          switch (workClass) {
            case WRITE, QUERY, BULK -> 8;
            case CONTROL, READ, BACKLOG, CATCH_UP, MAINTENANCE -> 0;
          };
      case FEED_STATE -> workClass == WorkClass.BULK ? 16 : 0;
      case RESULT ->
          switch (workClass) {
            case CONTROL, WRITE -> 1;
            case READ -> 8;
            case QUERY -> 6;
            case BULK -> 4;
            case BACKLOG, CATCH_UP, MAINTENANCE -> 0;
          };
      case ADMIN_RESULT -> workClass == WorkClass.QUERY ? 6 : 0;
      case VIEW_RESULT -> workClass == WorkClass.QUERY ? 5 : 0;
      case FEED -> workClass == WorkClass.BULK ? 4 : 0;
      case ANSWER -> workClass == WorkClass.QUERY ? 3 : workClass == WorkClass.BULK ? 2 : 0;
      case BATCH ->
          switch (workClass) {
            case READ, WRITE, MAINTENANCE -> 4;
            case QUERY, BULK -> 2;
            case CONTROL, BACKLOG, CATCH_UP -> 1;
          };
      case LOAD ->
          switch (workClass) {
            case READ, WRITE -> 3;
            case QUERY, BULK -> 2;
            case CONTROL, BACKLOG, CATCH_UP, MAINTENANCE -> 1;
          };
    };
  }
}
