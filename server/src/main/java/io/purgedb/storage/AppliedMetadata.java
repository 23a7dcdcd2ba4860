package io.purgedb.storage;

/**
 * The marker's record of the store that last applied metadata at this path. Both values are 0 after
 * a reboot.
 *
 * @param instanceId see {@link ReplacedDirectory#computeInstanceId}
 * @param version a metadata version such that neither this nor an earlier store had an active copy
 *     of a later database
 */
public record AppliedMetadata(long instanceId, long version) {}
