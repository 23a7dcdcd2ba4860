package io.purgedb.rule;

import io.purgedb.model.DocumentKey;
import io.purgedb.model.RuleId;

/**
 * A document that a selector order purges.
 *
 * @param epoch the highest epoch of a matching leaf, which is the last one that the purge covers
 * @param generation the highest generation of the leaves that the purge covers
 */
public record RuleTarget(RuleId ruleId, DocumentKey key, int epoch, int generation) {}
