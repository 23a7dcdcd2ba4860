package io.purgedb.storage;

/**
 * The marker's record of the store that last applied metadata at this path. Both values are 0 after
 * a reboot.
 *
 * @param instanceId see {@link ReplacedDirectory#computeInstanceId}
 * @param version the highest metadata version that this or an earlier store applied
 */
public record AppliedMetadata(long instanceId, long version) {}
