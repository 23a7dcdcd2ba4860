'use strict';

// A schema migration of RxDB changes the documents and the replication states, but copies the records with their former digests.
// It retains `_meta`, so the write time of a row shows whether a record has observed it.

const { promiseWait } = require('rxdb');

/**
 * @typedef {import('./rxdb-store').Entry} Entry
 * @typedef {{writeTimeMs: number, digest: string}} Observation
 */

const POLL_INTERVAL_MS = 100;

/** Until then, the storages of the current schema version lack documents and records. @param {any} collection */
async function waitForMigration(collection) {
  for (;;) {
    const isRunning = collection.migrationInProgress && !collection.closed;
    if (!await isMigrationNeeded(collection)) return;
    if (!isRunning) throw new Error(`The migration of ${collection.name} to schema version ${collection.schema.version} has stopped before its end.`);
    await promiseWait(POLL_INTERVAL_MS);
  }
}

/** @param {any} collection */
function isMigrationNeeded(collection) {
  try {
    return collection.schema.version > 0 && collection.migrationNeeded();
  } catch {
    // RxDB throws without its migration plugin.
    return false;
  }
}

/** Records the digests that the document and its replication state have under the current schema. @param {Entry} entry */
function recordObservations({ doc, digest, assumedState, assumedDigest, stored, record }) {
  const hasVersion = Boolean(record.base || record.uploads);
  record.observedDoc = hasVersion && doc ? { writeTimeMs: doc._meta.lwt, digest } : undefined;
  record.observedState = hasVersion && assumedState ? { writeTimeMs: stored.meta._meta.lwt, digest: assumedDigest } : undefined;
}

/** Replaces each digest of the record whose content the document or its state held before the migration. @param {Entry} entry */
function migrateDigests({ doc, digest, assumedState, assumedDigest, stored, record }) {
  const findDigest = (observation, row) => (observation?.writeTimeMs === row._meta.lwt ? observation.digest : undefined);
  const digestsByFormerDigest = new Map([
    // RxDB writes the state of a pull or a push after the record has made it the base.
    ...assumedState ? [[findDigest(record.observedState, stored.meta) ?? record.base?.digest, assumedDigest]] : [],
    ...doc ? [[findDigest(record.observedDoc, doc), digest]] : [],
  ]);
  for (const version of [record.base, record.denial, ...record.uploads ?? []].filter(Boolean)) {
    for (const name of ['digest', 'formerDigest']) version[name] &&= digestsByFormerDigest.get(version[name]) ?? version[name];
  }
}

module.exports = { migrateDigests, recordObservations, waitForMigration };
