package io.purgedb.runtime.scheduler;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a tenant as three 16-bit hashes, of its database, user and partition, so that no name
 * crosses the network. A hash of 0 stands for all values. Tenants that collide share an account.
 */
public final class TenantIds {
  /** The server's own work, and that of a node below feature level 7. It includes every tenant. */
  public static final long ALL = 0;

  /** Includes no tenant of a database. */
  public static final long NO_DATABASE = 1;

  private static final int FIELD_BITS = 16;
  private static final long FIELD_MASK = (1L << FIELD_BITS) - 1;

  private TenantIds() {}

  public static long encodeDatabase(long databaseId) {
    return computeField(databaseId);
  }

  public static long encodeTenant(long databaseId, Tenant tenant) {
    return encodeDatabase(databaseId)
        | computeField(hashName(tenant.userName())) << FIELD_BITS
        | (tenant.partition() == null ? 0 : computeField(hashName(tenant.partition())))
            << (2 * FIELD_BITS);
  }

  /** Returns whether the requests of {@code tenantId} are among those of {@code scopeId}. */
  static boolean includesTenant(long scopeId, long tenantId) {
    for (long mask = FIELD_MASK; mask != 0; mask <<= FIELD_BITS) {
      if ((scopeId & mask) != 0 && (scopeId & mask) != (tenantId & mask)) {
        return false;
      }
    }
    return true;
  }

  private static int hashName(@Nullable String name) {
    return name == null ? 0 : name.hashCode();
  }

  private static long computeField(long value) {
    return 2 + Math.floorMod(HashCommon.murmurHash3(value), FIELD_MASK - 1);
  }
}
